#!/bin/bash
# Promises U14 and U25 (docs/scripting.md, Events): "A run without some hook ... does not use up that hook's events."
# Bob moves his watch to a new folder, tries that once by hand without the hook, and then runs it there with the hook.
# Right: the hook hears of the delivery that the try received, as it does in the old folder (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s; }
send() { as "$1" send "${@:2}" --json 2>/dev/null | jq -er 'select(.safe).delivery'; }
$B dev up --dir $N --relays 4 >/dev/null || exit 2
printf '#!/bin/sh\necho "$BATON_EVENT $BATON_EVENT_ID $BATON_PATH" >>%s/heard\n' $D >hook; chmod +x hook; touch heard
watch() { as bob watch --once --from alice "$@"; }
watch --out old --exec ./hook || exit 2
echo film >reel; send alice reel --to bob >/dev/null || exit 2
out=new; [ -z "$CONTROL" ] || out=old
watch --out $out || exit 2
watch --out $out --exec ./hook; code=$?
echo "the run with the hook exits with $code, and the hook has heard $(wc -l <heard) events"; grep -q ^received heard
