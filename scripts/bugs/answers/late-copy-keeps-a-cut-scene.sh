#!/bin/bash
# docs/versions.md: --overwrite turns the earlier version in that folder into the new one.
# Version 2 only cuts a scene. After it is sent, Bob copies version 1, and updates the original. Then he updates the copy to version 3.
# Right: the cut scene is gone from the copy. CONTROL=1 skips the first update.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
rnd 2500000 film/scene1.mov; rnd 2500000 film/scene9.mov
V=$(send film --to bob) && as bob receive $V --out out >/dev/null 2>&1 || fail version 1
rm film/scene9.mov; V=$(send film --replaces $V) || fail version 2
sleep 2; cp -a out copy
control || as bob receive $V --out out --overwrite >/dev/null 2>&1 || fail "first drive"
rnd 2600000 film/scene1.mov; V=$(send film --replaces $V) || fail version 3; dir=copy
as bob receive $V --out $dir --overwrite 2>&1 | tail -9; rc=${PIPESTATUS[0]}
[ $rc = 0 ] && diff -r film $dir/film && { echo "the copy is the new version"; exit 0; }
echo "FAULT: exit $rc, and the untouched copy keeps the cut scene"; exit 1
