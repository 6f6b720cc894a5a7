#!/bin/bash
# No faults. Promise (docs/scripting.md): something that happens again gets a new id, such as `arrived` after `ended`; a restart changes no event.
# Bob is revoked during his watch's download. He restarts the watch with another folder and the same hook, and is added again.
# Right: the second `arrived` has a new id, as with the same folder (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
unset HTTPS_PROXY https_proxy NO_PROXY no_proxy
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
$B dev up --dir $N --relays 3 >/dev/null || exit 2
printf '#!/bin/sh\necho $BATON_EVENT_ID >>taken\n' >hook; chmod +x hook; : >taken
head -c 3000000 /dev/urandom >film; id=$(send alice film --to bob) || exit 2
BATON_HOME=$N/users/bob $B watch --from alice --out one --exec ./hook --limit 50kB >/dev/null 2>&1 & pid=$!
until grep -q arrived taken; do ((SECONDS < 90)) || exit 2; sleep .2; done; sleep 1; kill $pid; wait $pid
look() { as bob watch --from alice --out $1 --exec ./hook --once >/dev/null 2>&1 || exit 2; }
as alice revoke $id --to bob >/dev/null 2>&1 && look one && grep -q ended taken || exit 2
mv taken before; as alice add $id --to bob >/dev/null && look $([ "$CONTROL" ] && echo one || echo two) && grep -q arrived taken || exit 2
grep -Fxf before taken || { echo "the second arrival has a new id"; exit 0; }
echo "arrived after ended has the first arrival's id, so a hook that drops repeats never sees it"; exit 1
