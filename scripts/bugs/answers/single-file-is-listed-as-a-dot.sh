#!/bin/bash
# docs/versions.md: an update "lists the files that were added, changed and removed".
# The delivery is one file, master.mov, and version 2 changes it.
# Right: the list names master.mov. CONTROL=1 sends the folder around it.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
rnd 2500000 film/master.mov; what=film/master.mov; control && what=film
V1=$(send $what --to bob) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
echo credits >>film/master.mov; V2=$(send $what --replaces $V1) || fail version 2
changed=$(as bob receive $V2 --out out --overwrite --json 2>log | jq -ec 'select(.changes).changes.changed') || fail update
[ "$changed" = '["master.mov"]' ] && { echo "the file is named"; exit 0; }
echo "FAULT: the changed files are given as $changed"; exit 1
