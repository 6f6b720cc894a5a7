#!/bin/bash
# Two relays each have a drive on `store/lots`. The second's is mounted in the first one's place, whose error says to run `relay restore`. That took the drive over,
# and the second relay then refused its own lots (O8). Right: `restore` refuses, and the marker stays. CONTROL=1 mounts a blank drive, which it takes. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $N/relay-?/store/lots $D/drive?; rm -rf $D' EXIT
stop() { for n; do p=$(cat $n.pid 2>/dev/null || jq -r ".nodes[]|select(.name==\"$n\").pid" $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { for n; do $B relay run --dir $N/$n >>$N/$n/node.log 2>&1 & echo $! >$n.pid; done; }
$B dev up --dir $N --relays 3 --time-scale 20 >/dev/null || exit 2; stop relay-{0,1}
for i in 0 1 2; do mkdir drive$i && mount -t tmpfs none drive$i || exit 2; done
for i in 0 1; do mount --bind drive$i $N/relay-$i/store/lots || exit 2; done
start relay-{0,1}; sleep 4; stop relay-{0,1}; cp drive1/baton-store marker && umount $N/relay-{0,1}/store/lots || exit 2
wrong=drive1; [ -z "$CONTROL" ] || wrong=drive2; mount --bind $wrong $N/relay-0/store/lots || exit 2
$B relay restore --dir $N/relay-0 >said 2>&1; rc=$?; start relay-0; sleep 4
echo "restore: exit $rc: $(head -1 said)"
cmp marker drive1/baton-store && if [ -n "$CONTROL" ]; then [ $rc = 0 ]; else [ $rc != 0 ]; fi
