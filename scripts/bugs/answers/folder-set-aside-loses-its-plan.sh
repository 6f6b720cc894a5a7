#!/bin/bash
# An update ends wholly old or wholly new, after any stop; docs/versions.md: "you may move, copy or rename the folder".
# Bob's update is killed among its moves, and Alice cancels. While he has renamed the folder, he receives another package
# into the same destination. He gives the folder its name back, and runs the update again.
# Right: the folder is wholly one version. CONTROL=1 leaves the other package out.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
# killed FOLDER ARGS... runs Bob's receive, and kills it at its first move in that folder.
rnd 300000 film/a/reel1.mov; rnd 300000 film/z/reel2.mov; rnd 200000 film/a/cut.mov
V1=$(send film --to bob,carol) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
cp -a out/film v1
rnd 310000 film/a/reel1.mov; rnd 310000 film/z/reel2.mov; rm film/a/cut.mov; V2=$(send film --replaces $V1) || fail version 2
killed out/film/z $V2 --out out --overwrite
as alice cancel $V2 --yes >cancel.log 2>&1 || as alice cancel $V2 >cancel.log 2>&1 || fail "cancel: $(cat cancel.log)"
mv out/film out/film-unfinished
rnd 100 invoice.pdf; X=$(send invoice.pdf --to bob) || fail invoice
control || as bob receive $X --out out
mv out/film-unfinished out/film; as bob receive $V2 --out out --overwrite; rc=$?
diff -rq v1 out/film || diff -rq film out/film || { echo "FAULT: exit $rc; the plan was dropped, and the folder stays mixed"; exit 1; }
echo "the folder is one version"
