#!/bin/bash
# docs/versions.md: a correction leaves out what the earlier version left out.
# A send with two patterns is killed. While private is elsewhere, Alice resumes it with only the other pattern. She moves private back, and corrects.
# Right: the correction stops, or leaves the fees out. CONTROL=1 lets the first send finish before the same rerun.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --relays 4 --users alice,bob,carol
rnd 3000000 film/reel; rnd 100 film/private/fees; rnd 10 film/a.tmp
BATON_HOME=$W/net/users/alice "$B" send film --to bob --exclude private --exclude '*.tmp' --limit 2MB >first.log 2>&1 & pid=$!
for _ in $(seq 100); do grep -q '^delivery' first.log && break; sleep .1; done
control || { sleep 1; kill -9 $pid || fail "no kill: $(cat first.log)"; }; wait $pid
mv film/private .
V1=$(send film --to bob --exclude '*.tmp') && grep -q $V1 first.log || fail "rerun: $(cat first.log)"
mv private film; rnd 101 film/reel
V2=$(send film --replaces $V1) || { grep -q 'hint.*--no-exclude' send.log && { echo "the send asks for the patterns"; exit 0; }; fail version 2; }
as bob receive $V2 --out out >/dev/null 2>&1 || fail receive
[ -z "$(find out -name fees)" ] || { grep -i warn send.log; echo "FAULT: Bob has the fees"; exit 1; }
