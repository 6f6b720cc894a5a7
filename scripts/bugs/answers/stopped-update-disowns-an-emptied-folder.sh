#!/bin/bash
# docs/versions.md: after a kill, if you have removed a file that was already updated, the update is taken back.
# Version 2 changes the only reel and adds one. The update is killed between them, and Alice cancels it. Bob deletes the new reel, and receives again.
# Right: the folder is version 1. CONTROL=1 has the second reel in version 1 too.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
# killed FOLDER ARGS... runs Bob's receive, and kills it at its first move in that folder.
rnd 3000 film/a/reel1; mkdir film/z; control && rnd 3000 film/z/reel2
V1=$(send film --to bob) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
cp -a film v1; rnd 3100 film/a/reel1; rnd 3100 film/z/reel2; V2=$(send film --replaces $V1) || fail version 2
killed out/film/z $V2 --out out --overwrite
cmp film/a/reel1 out/film/a/reel1 && as alice cancel $V2 >/dev/null 2>&1 && rm out/film/a/reel1 || fail "cancel and delete"
as bob receive $V2 --out out --overwrite
diff -rq v1 out/film || { find out -type f; echo "FAULT: the update is not taken back; baton calls the folder gone, and advises deleting the hidden folder with the only copy of version 1's reel"; exit 1; }
echo "the folder is version 1"
