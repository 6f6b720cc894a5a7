#!/bin/bash
# docs/versions.md: --overwrite turns the earlier version in that folder into the new one.
# Bob copies version 1 to a second drive. Version 2 only cuts a scene, and he updates the first drive. Then he updates the untouched copy to version 3.
# Right: the cut scene is gone from the copy. CONTROL=1 skips the first drive's update. EDIT=swap mounts the copy where the first drive was, and updates it to version 2.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
rnd 2500000 film/scene1.mov; rnd 2500000 film/scene9.mov
V=$(send film --to bob) && as bob receive $V --out out >/dev/null 2>&1 || fail version 1
cp -a out copy; rm film/scene9.mov; V=$(send film --replaces $V) || fail version 2
control || as bob receive $V --out out --overwrite >/dev/null 2>&1 || fail "first drive"
if [ "${EDIT:-}" = swap ]; then mv out unplugged; mv copy out; dir=out
else rnd 2600000 film/scene1.mov; V=$(send film --replaces $V) || fail version 3; dir=copy; fi
as bob receive $V --out $dir --overwrite 2>&1 | tail -9; rc=${PIPESTATUS[0]}
[ $rc = 0 ] && diff -r film $dir/film && { echo "the copy is the new version"; exit 0; }
echo "FAULT: exit $rc, and the untouched copy keeps the cut scene"; exit 1
