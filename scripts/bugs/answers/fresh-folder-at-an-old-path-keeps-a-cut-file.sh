#!/bin/bash
# Version 2 only cuts a scene. Bob updates, deletes the folder, receives version 1 at the same path, and updates again.
# Right: the scene goes. CONTROL=1 has the first folder at another path.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
get(){ as bob receive $1 --out "${@:2}" || fail receive; }
rnd 3000 film/reel; rnd 3000 film/scene; V1=$(send film --to bob,carol) || fail version 1
rm film/scene; V2=$(send film --replaces $V1) || fail version 2
first=out; control && first=first
get $V1 $first; get $V2 $first --overwrite; rm -r $first
get $V1 out; get $V2 out --overwrite
[ ! -f out/film/scene ] || { echo "FAULT: exit 0, and the cut scene stays"; exit 1; }
echo "the scene is gone"
