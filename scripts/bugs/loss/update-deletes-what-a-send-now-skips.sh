#!/bin/bash
# docs/versions.md: skipped names that an earlier release sent stay in an update.
# Each release sends a folder with names that a send now skips, and Bob receives it with that release. Today's program then sends a correction.
# Right: Bob's update deletes only the scene that Alice has cut. CONTROL=1 puts no such names in the folder.
. "${BUGS:?}/prelude.sh"
fail(){ echo "setup failed: $*: $(tail -2 log)"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}" --timeout 60s 2>>log; }
list(){ (cd out/film && find . -type f | sort); }
for old in "$BATON_DA7122E" "$BATON_B613C1B" "$BATON_9F0F77B"; do
  "$old" dev up --dir net --relays 3 >log 2>&1 || fail network
  rnd 30000 film/reel.mov; rnd 20000 film/cut/scene.mov
  [ "${CONTROL:-}" = 1 ] || for name in .DS_Store ._reel.mov Thumbs.db ehthumbs.db Desktop.ini .directory .apdisk reel.mov@SynoResource .fuse_hidden01 .smbdeleteA \
    cut/.directory {.streams,.fcpcache,.AppleDouble,.Trash,.Trash-1000,.snapshot,'#recycle',@eaDir,@Recycle,.@__thumb,.wdmc,.local/share/Trash,.baton-00.partial}/deep/take.wav; do
    rnd 100 "film/$name"
  done
  V1=$(B=$old send film --to bob) && B=$old as bob receive $V1 --out out >/dev/null || fail version 1
  "$old" dev down --dir net >>log 2>&1 && "$B" dev up --dir net >>log 2>&1 || fail upgrade
  list | grep -v scene.mov >want; echo "$old sent $(wc -l <want) files that must stay"
  rnd 31000 film/reel.mov; rm film/cut/scene.mov
  V2=$(send film --replaces $V1) && as bob receive $V2 --out out --overwrite >/dev/null || fail version 2
  list | diff want - || { echo "FAULT: the update did not delete just the cut scene"; exit 1; }
  "$B" dev down --dir net >>log 2>&1; rm -rf net film out
done
echo "all that the earlier releases sent is still there"
