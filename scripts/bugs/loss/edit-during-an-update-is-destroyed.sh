#!/bin/bash
# docs/promises.md: "An update replaces or deletes only files that have an earlier version's bytes, or that the user has named."
# Version 2 changes a small edit list and a reel. Bob saves his own work into the list while the update is still reading the old reel.
# strace slows the reads of that reel, which stands for the hours that a real one takes.
# Right: his work survives. CONTROL=1 saves it before the update begins.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
rnd 2000 film/cut.edl; rnd 3000000 film/reel.mov
V1=$(send film --to bob) && as bob receive $V1 --out out >/dev/null 2>&1 || fail version 1
rnd 2100 film/cut.edl; rnd 3100000 film/reel.mov; V2=$(send film --replaces $V1) || fail version 2
save(){ echo "a day of Bob's work" >>out/film/cut.edl; }
control && save
BATON_HOME=$W/net/users/bob strace -f -o trace -P "$W/out/film/reel.mov" -e trace=read,pread64 -e inject=read,pread64:delay_enter=3s \
  "$B" receive $V2 --out out --overwrite --timeout 60s >log 2>&1 & pid=$!
if ! control; then
  until grep -qs 'read' trace; do kill -0 $pid || fail "the old reel was never read"; sleep 0.05; done
  sleep 1; [ $(stat -c %s out/film/cut.edl) = 2000 ] || fail "too late"; save
fi
wait $pid; rc=$?; tail -8 log
grep -rqa "Bob's work" out && { echo "exit $rc, and Bob's work is still there"; exit 0; }
echo "FAULT: exit $rc; work that was saved while the update read another file is destroyed"; exit 1
