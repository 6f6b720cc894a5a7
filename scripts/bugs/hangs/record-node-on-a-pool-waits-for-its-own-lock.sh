#!/bin/bash
# Promise: a record node whose record.db is replaced by an older copy writes its own back.
# The stores lie on a pool that works by path (bindfs), and so shows the node's own lock on the copy. A job beneath the pool renames old copies over them.
# Right: Bob can sign, and both his receipts are there after a restart. CONTROL=1 runs no such job. Needs jq and bindfs.
# A database doubles its length at chance moments, so the copies are padded. record-node-on-a-pool-stops-at-a-shorter-copy has the other case.
. "${BUGS:?}/prelude.sh"
send() { head -c 100000 /dev/urandom >$1; as alice send $1 --to bob --json --timeout 60s 2>/dev/null | tail -1 | jq -r 'select(.safe).delivery'; }
$B dev up --dir $N --relays 3 >/dev/null && $B dev down --dir $N >/dev/null || exit 2
for node in $N/record-?; do mv $node/store $node/disk && mkdir $node/store && bindfs $node/disk $node/store || exit 2; done
up
first=$(send first); second=$(send second); [ -n "$first" -a -n "$second" ] || exit 2
sleep 2
for node in $N/record-?; do cp -a $node/disk/record.db $node/copy && truncate -s ">8M" $node/copy || exit 2; done
as bob receive $first --out out >/dev/null 2>&1 || exit 2
[ -n "$CONTROL" ] || for node in $N/record-?; do mv $node/copy $node/disk/record.db || exit 2; done
as bob receive $second --out out --timeout 30s >said 2>&1 || { as alice network status | grep -m1 down:; echo "Bob can't sign: $(tail -1 said)"; exit 1; }
for _ in $(seq 300); do [ -z "$CONTROL" ] && grep -L 'has written it back' $N/record-?/node.log | grep -q . || break; sleep .2; done # a node that the quorum has left out looks at its file
$B dev down --dir $N >/dev/null && $B dev up --dir $N >/dev/null || exit 2
for id in $first $second; do
  state=$(as alice status $id --json --timeout 30s | tail -1 | jq -r '.state // empty'); [ -n "$state" ] || exit 2
  [ $state = delivered ] || { echo "Bob was told complete, but after a clean restart the delivery is $state"; exit 1; }
done
echo "both receipts are on record after the restart"
