#!/bin/bash
# An update changes only the folder of the earlier version. docs/versions.md lets a user rename the folder after a kill, and give it its name back later.
# The update is killed. Bob renames the folder, puts another "film" there, and receives an invoice.
# Right: the other folder is untouched. CONTROL=1 gives it another name.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
# killed FOLDER ARGS... runs Bob's receive, and kills it at its first move in that folder.
rnd 3000 film/a/reel1; rnd 3000 film/a/cut; rnd 3000 film/z/reel2
V1=$(send film --to bob,carol) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
cp -a film v1; rm film/a/cut; rnd 3100 film/a/reel1; rnd 3100 film/z/reel2; V2=$(send film --replaces $V1) || fail version 2
killed out/film/z $V2 --out out --overwrite
name=film; control && name=other
mv out/film out/film.old; rnd 100 hers/$name/notes
cp -a hers/$name out
rnd 100 invoice.pdf; X=$(send invoice.pdf --to bob) && as bob receive $X --out out >/dev/null || fail invoice
diff -rq hers/$name out/$name || { echo "FAULT: receiving an invoice put Alice's files into another project:" $(cd out; find $name -type f); exit 1; }
echo "the other folder is untouched"
