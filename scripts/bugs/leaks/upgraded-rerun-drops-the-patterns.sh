#!/bin/bash
# docs/versions.md: a correction leaves out what the earlier version left out.
# 9f0f77b sends version 1 with --exclude private. After the upgrade, while private is elsewhere, Alice repeats the send with no pattern, which makes no new delivery.
# She moves private back, and corrects. Right: the correction stops, or leaves the fees out. CONTROL=1 has no rerun.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --format 2 --relays 4 --users alice,bob,carol
rnd 100 film/reel; rnd 100 film/private/fees
V1=$(B=${BATON_9F0F77B:?}; send film --to bob --exclude private) || fail version 1
mv film/private .
control || [ "$(send film --to bob)" = $V1 ] || fail rerun
mv private film; rnd 101 film/reel
V2=$(send film --replaces $V1) || { grep -- --no-exclude send.log | grep -q hint && { echo "the send asks for the patterns"; exit 0; }; fail version 2; }
as bob receive $V2 --out out >/dev/null 2>&1 || fail receive
[ -z "$(find out -name fees)" ] || { grep -i warn send.log; echo "FAULT: Bob has the fees"; exit 1; }
echo "the fees are left out"
