#!/bin/bash
# 9f0f77b sends with --exclude private. After the upgrade Alice reruns with one more pattern, moves to a new computer by a backup, and corrects.
# Right: the correction stops, leaves the fees out, or says that it leaves nothing out. CONTROL=1 has no rerun.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
up --format 2 --relays 4 --users alice,bob,carol
rnd 100 film/reel; rnd 100 film/private/fees
V1=$(B=${BATON_9F0F77B:?}; send film --to bob --exclude private) || fail version 1
control || [ "$(send film --to bob --exclude private --exclude '*.tmp')" = $V1 ] || fail rerun
echo a-long-test-passphrase >pass; export BATON_PASSPHRASE_FILE=$W/pass
BATON_HOME=$W/net/users/alice "$B" key backup --out me.backup && rm -r net/users/alice && BATON_HOME=$W/net/users/alice "$B" key restore me.backup || fail backup
rnd 101 film/reel; : >send.log
V2=$(send film --replaces $V1) || { grep -q 'hint.*--no-exclude' send.log && exit 0; fail version 2; }
as bob receive $V2 --out out >/dev/null 2>&1 || fail receive
[ -f out/film/private/fees ] && grep 'as the earlier version did' send.log && { echo "FAULT: Bob has the fees, and Alice was told that the patterns held"; exit 1; }
echo "Alice is not misled"
