#!/bin/bash
# Promise (docs/versions.md): a cut file that you have put back stays. Bob updates to version 2, puts the cut scene back, moves the folder,
# and receives version 2 there again. Right: the scene stays, as when the folder has not moved (CONTROL=1). Needs jq.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>>send.log | jq -r 'select(.safe).delivery' | grep .; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
rnd 3000 film/reel; rnd 3000 film/scene
V1=$(send film --to bob) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
cp -a out/film/scene .; rm film/scene; rnd 3100 film/reel
V2=$(send film --replaces $V1) && as bob receive $V2 --out out --overwrite >/dev/null 2>&1 && [ ! -e out/film/scene ] || fail version 2
mv scene out/film; place=out; control || { mv out desk; place=desk; }
as bob receive $V2 --out $place --overwrite || fail again
[ -f $place/film/scene ] || { echo "FAULT: the scene that Bob put back is deleted"; exit 1; }
echo "the scene stays"
