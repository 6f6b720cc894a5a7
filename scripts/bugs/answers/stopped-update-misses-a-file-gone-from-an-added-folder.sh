#!/bin/bash
# docs/versions.md: after a kill, if you have removed a file that was already updated, the update is taken back. An update ends wholly old or wholly new.
# Version 2 adds a folder. The update is killed, Alice cancels, and Bob moves one file out of the added folder. He runs the command again.
# Right: the folder is one version, or baton does not say that all files are in place. CONTROL=1 adds the files to a folder that version 1 has.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
# killed FOLDER ARGS... runs Bob's receive, and kills it at its first move in that folder.
rnd 3000 film/a/reel1; rnd 3000 film/z/reel2; control && mkdir film/new
V1=$(send film --to bob,carol) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
cp -a out/film v1; rnd 1000 film/new/n1; rnd 1000 film/new/n2; rnd 3100 film/a/reel1; rnd 3100 film/z/reel2; V2=$(send film --replaces $V1) || fail version 2
killed out/film/z $V2 --out out --overwrite
as alice cancel $V2 >/dev/null 2>&1 && mv out/film/new/n1 . || fail "cancel and move"
as bob receive $V2 --out out --overwrite 2>&1 | tee said
diff -rq v1 out/film || diff -rq film out/film || ! grep -q 'now all in place' said || { echo "FAULT: baton says that the files are now all in place, but new/n1 is gone, and version 1 is no longer there either"; exit 1; }
echo "the folder is one version"
