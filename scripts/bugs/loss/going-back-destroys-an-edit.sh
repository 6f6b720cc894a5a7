#!/bin/bash
# docs/promises.md: "An update replaces or deletes only files that have an earlier version's bytes, or that the user has named."
# Bob has version 2, saves his own work into a reel, and goes back to version 1 with --overwrite.
# Right: his work survives. CONTROL=1 goes back from version 3 to version 2 instead.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
# killed FOLDER ARGS... runs Bob's receive, and kills it at its first move in that folder.
rnd 300000 film/a/reel1.mov; rnd 300000 film/z/reel2.mov; rnd 200000 film/a/cut.mov
V1=$(send film --to bob,carol) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
cp -a out/film v1
rnd 310000 film/a/reel1.mov; rnd 310000 film/z/reel2.mov; rm film/a/cut.mov; V2=$(send film --replaces $V1) || fail version 2
back=$V1; latest=$V2
control && { rnd 320000 film/a/reel1.mov; back=$V2; latest=$(send film --replaces $V2) || fail version 3; }
as bob receive $latest --out out --overwrite >/dev/null 2>&1 || fail update
echo "a day of Bob's work" >>out/film/a/reel1.mov
as bob receive $back --out out --overwrite; rc=$?
grep -rqa "Bob's work" out && { echo "exit $rc, and Bob's work is still there"; exit 0; }
echo "FAULT: exit $rc; going back to version 1 destroyed an edited file"; exit 1
