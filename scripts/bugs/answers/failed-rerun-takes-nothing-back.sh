#!/bin/bash
# docs/versions.md: if a move fails, "baton takes the moves back, and exits with 5".
# One folder is read-only. Bob's update is killed among its moves, and in the rerun a move into that folder fails.
# Right: the folder is wholly one version. CONTROL=1 leaves the kill out.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
# killed FOLDER ARGS... runs Bob's receive, and kills it at its first move in that folder.
rnd 300000 film/a/reel1.mov; rnd 300000 film/z/reel2.mov; rnd 200000 film/a/cut.mov
V1=$(send film --to bob,carol) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
cp -a out/film v1
rnd 310000 film/a/reel1.mov; rnd 310000 film/z/reel2.mov; rm film/a/cut.mov; V2=$(send film --replaces $V1) || fail version 2
mount --bind -o ro out/film/z out/film/z || fail mount
control || killed out/film/z $V2 --out out --overwrite
as bob receive $V2 --out out --overwrite; rc=$?; umount out/film/z
diff -rq v1 out/film || diff -rq film out/film || { echo "FAULT: exit $rc; a move failed, and the folder stays mixed"; exit 1; }
echo "exit $rc, and the folder is one version"
