#!/bin/bash
# A relay has the only copy on a drive at `store/lots`, which is unmounted when its `--hours` begin, and mounted soon after. It took the bare mount point for an empty
# store, served nothing, and a drain said "safe to delete its folder" (O8, O3). WAY=store: the whole store is away, and it exited. Right: it waits for the drive,
# and then serves. CONTROL=1: the drive stays. Needs jq.
. "${BUGS:?}/prelude.sh"
start() { for n; do $B relay run --dir $N/$n >>$N/$n/node.log 2>&1 & echo $! >$n.pid; done; }
up --relays 3 --time-scale 20; stop relay-{0,1,2}; S=$N/relay-0/store
mkdir drive0 && mount -t tmpfs none drive0 && mount --bind drive0 $S/lots || exit 2
start relay-0; settle relay-0; sleep 6; head -c 1000000 /dev/urandom > f
id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop relay-0; rm $R/traffic.json # so that the hours are not new to it, and it rests at once
$B relay set --dir $N/relay-0 --hours $(date -d '+8 seconds' +%T)-$(date -d '+4 hours' +%T) >/dev/null || exit 2; start relay-0; settle relay-0; sleep 3
$B relay status --dir $N/relay-0 | grep -q resting || exit 2
if [ -n "$CONTROL" ]; then sleep 8; elif [ "$WAY" = store ]; then mv $S $S.away; sleep 8; mv $S.away $S; else umount $S/lots || exit 2; sleep 8; mount --bind drive0 $S/lots; fi
as bob receive $id --out out --timeout 20s >said 2>&1; rc=$?
echo "receive: exit $rc;" $($B relay status --dir $N/relay-0 2>&1 | grep -E '^(Lots|baton)')
[ $rc = 0 ] && cmp f out/f || exit 1
