#!/bin/bash
# A new record node is set up as a service (docs/operators.md): the draft is copied to identity/network.json. Then it gets the network's `--program-url`, as every node should.
# Promise: the change takes effect once it is approved and the node runs. Right: it does, as without `record set` (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$N/$1/node.log 2>&1 & echo $! >$1.pid; }
$B dev up --dir $N --relays 1 >/dev/null && $B record init --dir $N/record-new --addr 127.0.0.1:9100 >card 2>/dev/null || exit 2
$B network change --dir $N --remove $(jq -r '.nodes[] | select(.name == "record-0").addr' $N/cluster.json) --add card >/dev/null || exit 2
cp $N/next.json $N/record-new/identity/network.json
[ -n "$CONTROL" ] || $B record set --dir $N/record-new --program-url https://example.org/baton || exit 2
start record-new; for node in $N/record-?; do $B record approve --dir $node $N/next.json >/dev/null || exit 2; done
for _ in $(seq 25); do sleep 1; [ "$($B network status --dir $N --json 2>/dev/null | jq .epoch | head -1)" = 1 ] && { echo "the change is in effect"; exit 0; }; done
grep stage=retired $N/record-new/node.log || exit 2
echo "record set has deleted the draft: the new node takes itself for retired, and the change waits"; exit 1
