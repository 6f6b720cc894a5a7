#!/bin/bash
# docs/promises.md: "An update replaces or deletes only files that have an earlier version's bytes, or that the user has named."
# Bob received version 1 with commit 9f0f77b, copied it with cp -r, and painted a frame in the copy. Version 2 cuts that scene.
# The update of the copy, by this program, is killed while it moves files into place, and is run again.
# Right: the painted frame stays. CONTROL=1 does not kill the update. EDIT=tag makes no copy, and edits with a tool that keeps the file's time.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --format 2 --relays 4 --users alice,bob,carol
old(){ BATON_HOME=$W/net/users/$1 "$BATON_9F0F77B" "${@:2}" --timeout 60s; }
for n in 1 2 3; do rnd 2500000 film/scene9/frame$n.dpx; done; rnd 2500000 film/a.wav
V1=$(send film --to bob) && old bob receive $V1 --out in >/dev/null 2>&1 || fail version 1
frame=out/film/scene9/frame3.dpx; if [ "${EDIT:-}" = tag ]; then mv in out; else sleep 3; cp -r in out; fi
touch -r $frame stamp; echo "painted by Bob" | dd of=$frame bs=1 seek=2000000 conv=notrunc status=none; [ "${EDIT:-}" = tag ] && touch -r stamp $frame
rm -r film/scene9; for n in $(seq 2000); do echo $n >film/new$n.txt; done; V2=$(send film --replaces $V1 --again) || fail version 2
if ! control; then
  BATON_HOME=$W/net/users/bob $(slow_renames 20ms) "$B" receive $V2 --out out --overwrite --timeout 60s >log 2>&1 & pid=$!
  await "[ -e out/film/new1.txt ] || ended $pid"; kill -KILL $pid; wait $pid 2>/dev/null
  [ ! -e out/film/new999.txt ] || fail "missed the moment"
fi
as bob receive $V2 --out out --overwrite >log 2>&1; rc=$?; grep -v '^  added' log | tail -12
grep -rqa "painted by Bob" out/film out/baton-old-files-* && { echo "exit $rc, and the painted frame is still there"; exit 0; }
echo "FAULT: exit $rc; the rerun has deleted a frame that Bob had painted"; exit 1
