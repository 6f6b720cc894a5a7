#!/bin/bash
# A relay has the only copy on a drive that is mounted on `store/lots`. With that drive unmounted it starts as if it were empty, `status` says `lost`, and a
# drain says "safe to delete its folder" (A8; "a missing disk is not an empty one"). Right: the drain does not end, and with the drive back the package
# arrives. A relay whose drive is gone for good starts after `relay restore`. CONTROL=1 leaves the drive mounted. Needs jq.
. "${BUGS:?}/prelude.sh"
stop() { kill $pid; await "ended $pid"; }
start() { $B relay run --dir $R >>$R/node.log 2>&1 & pid=$!; echo $pid >relay-0.pid; settle relay-0; sleep 3; }
up --relays 1 --time-scale 20; pid=$(jq -r '.nodes[]|select(.name=="relay-0").pid' $N/cluster.json); stop
mkdir -p drive $R/store/lots && mount -t tmpfs none drive && mount --bind drive $R/store/lots || exit 2
start; head -c 1000000 /dev/urandom > f
id=$(as alice send f --to bob --copies 1 --json --timeout 60s 2>/dev/null | tail -1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop; [ -n "$CONTROL" ] || umount $R/store/lots || exit 2
start; timeout 6 $B relay drain --dir $R >said 2>&1 && { echo "the drain ends: $(tail -1 said)"; exit 1; }
stop 2>/dev/null; [ -n "$CONTROL" ] || mount --bind drive $R/store/lots || exit 2
$B relay drain --dir $R --cancel >/dev/null 2>&1; start
as bob receive $id --out out --timeout 60s >said 2>&1 && cmp f out/f || { echo "with the drive back: $(tail -1 said)"; exit 1; }
stop; umount $R/store/lots && $B relay restore --dir $R >/dev/null || exit 1
start; for try in {1..30}; do $B relay status --dir $R >said 2>&1 && { echo "it waited for its drive"; exit 0; }; sleep 1; done
echo "after a restore: $(tail -1 said)"; exit 1
