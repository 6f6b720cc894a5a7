#!/bin/bash
# Version 2 cuts a scene and adds a file. Bob updates, moves the folder, goes back to version 1, and updates again.
# Right: the scene goes, since baton itself had brought it back. CONTROL=1 does not move the folder.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
get(){ as bob receive $1 --out "${@:2}" || fail receive; }
rnd 3000 film/reel; rnd 3000 film/scene; V1=$(send film --to bob,carol) || fail version 1
rm film/scene; rnd 100 film/new; V2=$(send film --replaces $V1) || fail version 2
first=first; control && first=out
get $V1 $first; get $V2 $first --overwrite; control || mv first out
get $V1 out --overwrite; get $V2 out --overwrite
[ ! -f out/film/scene ] || { echo "FAULT: exit 0, and the cut scene stays"; exit 1; }
echo "the scene is gone"
