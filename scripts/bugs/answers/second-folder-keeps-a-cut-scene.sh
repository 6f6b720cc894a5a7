#!/bin/bash
# docs/versions.md: --overwrite turns the earlier version in that folder into the new one, and lists what was added, changed and removed.
# Bob's working folder has version 1. He looks at version 2, which cuts a scene, in another folder. He takes the sound of version 3 into the working folder, and then the rest.
# Right: the untouched cut scene is gone when he signs. CONTROL=1 takes all of version 3 at once.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>>send.log | jq -er 'select(.safe).delivery'; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
for f in scene1.mov scene9.mov sound.wav; do rnd 2500000 film/$f; done
V1=$(send film --to bob) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
rm film/scene9.mov; rnd 2400000 film/sound.wav
V2=$(send film --replaces $V1) && as bob receive $V2 --out review >/dev/null 2>&1 || fail version 2
rnd 2600000 film/scene1.mov; V3=$(send film --replaces $V2) || fail version 3
control || as bob receive $V3 --out out --only sound.wav --overwrite >/dev/null 2>&1 || fail part
as bob receive $V3 --out out --overwrite 2>&1 | tail -12; rc=${PIPESTATUS[0]}
[ $rc = 0 ] && [ -e out/film/scene9.mov ] || { echo "exit $rc, and no cut scene is signed for"; exit 0; }
echo "FAULT: exit 0 and signed, but the cut scene, which no update ever removed from this folder, is still in it"; exit 1
