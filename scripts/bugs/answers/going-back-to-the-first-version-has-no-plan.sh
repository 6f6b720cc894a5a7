#!/bin/bash
# An update ends wholly old or wholly new, after any stop, and its rerun needs no relay for that.
# Bob goes back from version 2 to version 1 with --overwrite, and is killed among the moves. Version 1 then ends.
# Right: after the rerun the folder is wholly one version. CONTROL=1 leaves the kill out.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
# killed FOLDER ARGS... runs Bob's receive, and kills it at its first move in that folder.
rnd 300000 film/a/reel1.mov; rnd 300000 film/z/reel2.mov; rnd 200000 film/a/cut.mov
V1=$(send film --to bob,carol) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
cp -a out/film v1
rnd 310000 film/a/reel1.mov; rnd 310000 film/z/reel2.mov; rm film/a/cut.mov; V2=$(send film --replaces $V1) || fail version 2
as bob receive $V2 --out out --overwrite >/dev/null 2>&1 || fail update
if control; then as bob receive $V1 --out out --overwrite || fail back; else killed out/film/z $V1 --out out --overwrite; fi
as alice cancel $V1 --yes >cancel.log 2>&1 || as alice cancel $V1 >cancel.log 2>&1 || fail "cancel: $(cat cancel.log)"
as bob receive $V1 --out out --overwrite; rc=$?
diff -rq v1 out/film || diff -rq film out/film || { echo "FAULT: exit $rc; the folder is a mixture of both versions"; exit 1; }
echo "the folder is one version"
