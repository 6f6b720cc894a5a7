#!/bin/bash
# docs/versions.md: after a killed update, "a folder that you have restored to the earlier version" stays.
# Version 2 also adds a file. The update is killed, and Alice cancels. Bob copies his backup over the folder, which leaves the added file, and receives an invoice.
# Right: both reels are of one version, as when version 2 adds no file (CONTROL=1).
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
# killed FOLDER ARGS... runs Bob's receive, and kills it at its first move in that folder.
rnd 300000 film/a/reel1.mov; rnd 300000 film/z/reel2.mov; rnd 200000 film/a/cut.mov
V1=$(send film --to bob,carol) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
cp -a out/film v1; control || rnd 1000 film/a/new.mov
rnd 310000 film/a/reel1.mov; rnd 310000 film/z/reel2.mov; rm film/a/cut.mov; V2=$(send film --replaces $V1) || fail version 2
killed out/film/z $V2 --out out --overwrite
as alice cancel $V2 >/dev/null 2>&1 || fail cancel
cp -a v1/. out/film
rnd 100 invoice.pdf; X=$(send invoice.pdf --to bob) && as bob receive $X --out out || fail invoice
diff -rq -x new.mov v1 out/film || diff -rq film out/film || { echo "FAULT: receiving an invoice turned the restored version 1 into a mixture"; exit 1; }
echo "the folder is one version"
