#!/bin/bash
# Promise: a record node whose record.db is replaced by an older copy writes its own back.
# The stores lie on a pool that works by path (bindfs). A job beneath the pool renames old copies over them, from before the databases grew.
# The kernel then takes the open file for that short too. Right: Bob can sign. CONTROL=1 pads the copies. Needs jq and bindfs.
. "${BUGS:?}/prelude.sh"
send() { head -c 100000 /dev/urandom >$1; as alice send $1 --to bob --json --timeout 60s 2>/dev/null | tail -1 | jq -r 'select(.safe).delivery'; }
$B dev up --dir $N --relays 3 >/dev/null && $B dev down --dir $N >/dev/null || exit 2
for node in $N/record-?; do mv $node/store $node/disk && mkdir $node/store && bindfs $node/disk $node/store || exit 2; done
up
film=$(send film); [ -n "$film" ] || exit 2
for node in $N/record-?; do cp -a $node/disk/record.db $node/copy || exit 2; done
grown() { for node in $N/record-?; do (($(stat -c %s $node/disk/record.db) > 2 * $(stat -c %s $node/copy))) || return; done; }
until grown; do [ -n "$(send more$((++n)))" ] || exit 2; done
for node in $N/record-?; do [ -z "$CONTROL" ] || truncate -s ">8M" $node/copy; mv $node/copy $node/disk/record.db || exit 2; done
as bob receive $film --out out --timeout 30s >said 2>&1 || { tail -qn 2 $N/record-?/node.log; echo "Bob can't sign: $(tail -1 said)"; exit 1; }
echo "Bob has signed"
