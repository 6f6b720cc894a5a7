#!/bin/bash
# An update ends wholly old or wholly new after any stop, and its list of changes is what happened on the disk, however many runs it took.
# Bob's working folder has version 1. He looks at version 2, which cuts a scene, in another folder. The update of the working folder to version 3 is killed while it moves files into place, and is run again.
# Right: the untouched cut scene is gone when he signs. CONTROL=1 does not kill the update.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
for f in scene1.mov scene9.mov; do rnd 2500000 film/$f; done
V1=$(send film --to bob) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
rm film/scene9.mov; for n in $(seq 2000); do echo $n >film/new$n.txt; done
V2=$(send film --replaces $V1) && as bob receive $V2 --out review >/dev/null 2>&1 || fail version 2
rnd 2600000 film/scene1.mov; V3=$(send film --replaces $V2) || fail version 3
if ! control; then
  BATON_HOME=$W/net/users/bob $(slow_renames 20ms) "$B" receive $V3 --out out --overwrite --timeout 60s >log 2>&1 & pid=$!
  await "[ -e out/film/new1.txt ] || ended $pid"; kill -KILL $pid; wait $pid 2>/dev/null
  [ ! -e out/film/new999.txt ] || fail "missed the moment"
fi
as bob receive $V3 --out out --overwrite >log 2>&1; rc=$?; grep -v '^  added' log | tail -12
[ $rc = 0 ] && diff -r film out/film && grep -qE '2,?000 added' log && { echo "the folder is version 3"; exit 0; }
echo "FAULT: exit $rc, scene9.mov is $([ -e out/film/scene9.mov ] && echo still there || echo gone), and the list says: $(grep Since log)"; exit 1
