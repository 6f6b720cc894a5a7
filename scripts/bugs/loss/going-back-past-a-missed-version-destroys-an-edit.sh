#!/bin/bash
# No faults. docs/versions.md: "Going back with --overwrite is an update too, even to the first version, if this home has received a later one."
# Version 2 is only for Carol. Bob updates from version 1 to version 3, saves his own work into a reel, and goes back to version 1.
# Right: his work survives, as when version 2 names him too (CONTROL=1).
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>send.log | jq -er 'select(.safe).delivery'; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
rnd 300000 film/reel.mov; V1=$(send film --to bob,carol) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
to=carol; control && to=bob,carol
rnd 310000 film/reel.mov; V2=$(send film --replaces $V1 --to $to) || fail version 2
rnd 320000 film/reel.mov; V3=$(send film --replaces $V2 --to bob,carol) || fail version 3
as bob receive $V3 --out out --overwrite >/dev/null 2>&1 || fail update
echo "a day of Bob's work" >>out/film/reel.mov
as bob receive $V1 --out out --overwrite; rc=$?
grep -rqa "Bob's work" out && { echo "exit $rc, and Bob's work is still there"; exit 0; }
echo "FAULT: exit $rc; going back to version 1 destroyed an edited file"; exit 1
