#!/bin/bash
# A relay's store is on one drive, and `store/lots` is a link to the mount point of another, which has the only copy. With that second drive unmounted, the
# relay starts as if it were empty, and a drain says "safe to delete its folder" (A8).
# Right: the drain does not end. CONTROL=1 has the store on the system's disk, where the missing drive is noticed. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $R/store $D/mnt $D/drive; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
stop() { kill $pid; while [ -e /proc/$pid/exe ]; do sleep .1; done; sleep .5; }
start() { $B relay run --dir $R >>$R/node.log 2>&1 & pid=$!; sleep 4; }
$B dev up --dir $N --relays 1 --time-scale 20 >/dev/null || exit 2; pid=$(jq -r '.nodes[]|select(.name=="relay-0").pid' $N/cluster.json); stop
rm -rf $R/store/lots; [ -n "$CONTROL" ] || { cp -a $R/store was && mount -t tmpfs none $R/store && cp -a was/. $R/store; } || exit 2
mkdir drive mnt && mount -t tmpfs none drive && mount --bind drive mnt && ln -s $D/mnt $R/store/lots || exit 2
start; head -c 1000000 /dev/urandom > f
id=$(as alice send f --to bob --copies 1 --json --timeout 60s 2>/dev/null | tail -1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop; umount mnt || exit 2
start; echo "status: $(as alice status $id --json 2>/dev/null | jq -r .custody)"
timeout 8 $B relay drain --dir $R >said 2>&1 && { echo "with $(ls drive | grep -c '\.lot$') lots on the absent drive, the drain ends: $(tail -1 said)"; exit 1; }
echo "it waits for its drive: $(tail -1 said)"
