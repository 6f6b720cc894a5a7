#!/bin/bash
# A relay's store is on one drive, and `store/lots` is a link to the mount point of another, which has the only copy. With that second drive unmounted, the
# relay starts as if it were empty, and a drain says "safe to delete its folder" (A8).
# Right: the drain does not end. CONTROL=1 has the store on the system's disk, where the missing drive is noticed. Needs jq.
. "${BUGS:?}/prelude.sh"
stop() { kill $pid; await "ended $pid"; }
start() { $B relay run --dir $R >>$R/node.log 2>&1 & pid=$!; echo $pid >relay-0.pid; settle relay-0; sleep 4; }
up --relays 1 --time-scale 20; pid=$(jq -r '.nodes[]|select(.name=="relay-0").pid' $N/cluster.json); stop
rm -rf $R/store/lots; [ -n "$CONTROL" ] || { cp -a $R/store was && mount -t tmpfs none $R/store && cp -a was/. $R/store; } || exit 2
mkdir drive mnt && mount -t tmpfs none drive && mount --bind drive mnt && ln -s $W/mnt $R/store/lots || exit 2
start; head -c 1000000 /dev/urandom > f
id=$(as alice send f --to bob --copies 1 --json --timeout 60s 2>/dev/null | tail -1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop; umount mnt || exit 2
start; echo "status: $(as alice status $id --json 2>/dev/null | jq -r .custody)"
timeout 8 $B relay drain --dir $R >said 2>&1 && { echo "with $(ls drive | grep -c '\.lot$') lots on the absent drive, the drain ends: $(tail -1 said)"; exit 1; }
echo "it waits for its drive: $(tail -1 said)"
