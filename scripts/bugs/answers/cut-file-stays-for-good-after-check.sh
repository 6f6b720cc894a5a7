#!/bin/bash
# In a home that did not receive the earlier version, `check` of that version lets --overwrite turn the folder into the new one.
# Bob moves to a new computer. Version 2 only cuts a scene. His update signs and leaves the scene, so he checks version 1, and updates again.
# Right: the cut scene is gone in the end. CONTROL=1 checks before the first update.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap 'exec 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null; cd /; rm -rf "$W"' EXIT
fail(){ echo "setup failed: $*"; exit 2; }
"$B" dev up --dir net --relays 4 --users alice,bob,carol >/dev/null 2>&1 || fail network
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s; }
send(){ as alice send "$@" --json 2>>send.log | jq -er 'select(.safe).delivery'; }
rnd(){ mkdir -p "$(dirname "$2")"; head -c "$1" /dev/urandom >"$2"; }
control(){ [ "${CONTROL:-}" = 1 ]; }
echo "correct horse battery staple" >pass; export BATON_PASSPHRASE_FILE=$W/pass; as bob key backup --out key.bak >log 2>&1 || fail backup
rnd 2500000 film/scene1.mov; rnd 2500000 film/scene9.mov
V1=$(send film --to bob) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
as bob-new key restore key.bak >log 2>&1 || fail restore
rm film/scene9.mov; V2=$(send film --replaces $V1) || fail version 2
control || as bob-new receive $V2 --out out --overwrite 2>&1 | tail -6
as bob-new check $V1 out/film || fail check
as bob-new receive $V2 --out out --overwrite 2>&1 | tail -8; rc=${PIPESTATUS[0]}
[ $rc = 0 ] && diff -r film out/film && { echo "the folder is version 2"; exit 0; }
echo "FAULT: exit $rc; check has just shown that the folder is version 1, and the update still leaves the cut scene"; exit 1
