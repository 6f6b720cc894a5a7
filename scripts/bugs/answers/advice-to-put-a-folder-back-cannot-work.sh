#!/bin/bash
# After a kill, baton advises: "put it back and receive again".
# Bob has signed for version 2 elsewhere. His update of a second folder is killed, and the delivery ends. He renames that folder, receives, and follows the advice.
# Right: the folder is one version. CONTROL=1 has not signed.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
# killed FOLDER ARGS... runs Bob's receive, and kills it at its first move in that folder.
rnd 3000 film/a/reel1; rnd 3000 film/z/reel2; rnd 10 film/same
V1=$(send film --to bob) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
cp -a film v1; rnd 3100 film/a/reel1; rnd 3100 film/z/reel2; V2=$(send film --replaces $V1) || fail version 2
control || as bob receive $V2 --out other >/dev/null 2>&1 || fail other
killed out/film/z $V2 --out out --overwrite
as alice cancel $V2 >/dev/null 2>&1; mv out/film out/renamed
as bob receive $V2 --out out --overwrite; mv -T out/renamed out/film || fail back
as bob receive $V2 --out out --overwrite; find out -type f
diff -rq film out/film || diff -rq v1 out/film || { echo "FAULT: the folder stays mixed"; exit 1; }
