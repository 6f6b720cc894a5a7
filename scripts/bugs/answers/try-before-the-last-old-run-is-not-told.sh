#!/bin/bash
# docs/scripting.md: a moved hook gets the events "of a try in the new DIR without these hooks".
# Bob tries a new folder by hand, his usual watch runs once more on the old one, and he then moves it.
# Right: the hook hears of the copy in the new folder. CONTROL=1 leaves out the run in between.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s; }
send() { as "$1" send "${@:2}" --json 2>/dev/null | jq -er 'select(.safe).delivery'; }
$B dev up --dir $N --relays 4 >/dev/null || exit 2
printf '#!/bin/sh\necho "$BATON_EVENT $BATON_EVENT_ID $BATON_PATH" >>%s/heard\n' $D >hook; chmod +x hook; touch heard
watch() { as bob watch --once --from alice "$@"; }
watch --out old --exec ./hook || exit 2
echo film >reel; send alice reel --to bob >/dev/null || exit 2
watch --out new || exit 2
[ -n "$CONTROL" ] || watch --out old --exec ./hook || exit 2
watch --out new --exec ./hook || exit 2
cat heard; grep -q "^received .*/new/" heard
