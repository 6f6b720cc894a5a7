#!/bin/bash
# docs/versions.md: after a kill, if you have removed a file that was already updated, the update is taken back.
# Version 2 carries only changes: it patches one reel and adds one. The update is killed between them. Bob deletes the patched reel, and runs it again.
# Right: the folder is version 2. CONTROL=1 has the second reel in version 1 too.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
# killed FOLDER ARGS... runs Bob's receive, and kills it at its first move in that folder.
rnd 12000000 film/a/reel1; rnd 3000 film/a/sound; rnd 3000 film/z/credits; control && rnd 3000 film/z/reel2
V1=$(send film --to bob) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
cp -a film v1; echo more >>film/a/reel1; rnd 3100 film/z/reel2; V2=$(send film --replaces $V1 --changes-only) || fail version 2
killed out/film/z $V2 --out out --overwrite
cmp film/a/reel1 out/film/a/reel1 && rm out/film/a/reel1 || fail delete
as bob receive $V2 --out out --overwrite && diff -r film out/film && { echo "the folder is version 2"; exit 0; }
echo "FAULT: the update can't be had; copies of version 1's reel that are left: $(find out -type f -exec cmp -s v1/a/reel1 {} \; -print | wc -l)"; exit 1
