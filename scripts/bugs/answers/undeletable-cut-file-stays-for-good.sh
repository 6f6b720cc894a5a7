#!/bin/bash
# An update ends wholly old or wholly new; docs/versions.md: --overwrite deletes an unchanged file that the sender has removed.
# Version 2 cuts a scene from a folder that is read-only during Bob's update. He makes it writable, and runs the same command again.
# Right: the cut scene is gone in the end. CONTROL=1 leaves the folder writable.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
rnd 2500000 film/reel/scene1.mov; rnd 2500000 film/reel/scene9.mov
V1=$(send film --to bob) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
rm film/reel/scene9.mov; rnd 100 film/notes.txt; V2=$(send film --replaces $V1) || fail version 2
control || mount --bind -o ro out/film/reel out/film/reel || fail mount
as bob receive $V2 --out out --overwrite 2>&1 | tail -9
control || umount out/film/reel
as bob receive $V2 --out out --overwrite 2>&1 | tail -9; rc=${PIPESTATUS[0]}
[ $rc = 0 ] && diff -r film out/film && { echo "the folder is version 2"; exit 0; }
echo "FAULT: exit $rc; a cut scene that once could not be deleted is never tried again"; exit 1
