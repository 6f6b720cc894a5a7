#!/bin/bash
# The list of changes is what the update has done on the disk, in however many runs.
# Bob's update is killed among its moves. He then edits a file, so the rerun names it, and he gives it up with --replace.
# Right: the deleted scene is listed by one of the runs. CONTROL=1 leaves the edit out.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
# killed FOLDER ARGS... runs Bob's receive, and kills it at its first move in that folder.
rnd 300000 film/a/reel1.mov; rnd 300000 film/z/reel2.mov; rnd 200000 film/a/cut.mov
V1=$(send film --to bob,carol) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
cp -a out/film v1
rnd 310000 film/a/reel1.mov; rnd 310000 film/z/reel2.mov; rm film/a/cut.mov; V2=$(send film --replaces $V1) || fail version 2
killed out/film/z $V2 --out out --overwrite
control || echo tag >>out/film/z/reel2.mov
as bob receive $V2 --out out --overwrite >log 2>&1 || as bob receive $V2 --out out --overwrite --replace out/film/z/reel2.mov >>log 2>&1 || { cat log; fail rerun; }
cat log; diff -r film out/film || fail "not version 2"
grep -q 'removed.*cut.mov' log && { echo "the cut scene is listed"; exit 0; }
echo "FAULT: the update deleted a/cut.mov, and no run lists it"; exit 1
