#!/bin/bash
# packaged-new-node-stalls-change, if the service is started before the draft is there, with the network's plain file in identity/. All five approve, and the
# change waits for ever. `network status` shows no step, and `doctor` says that the new node "has been removed from the network" and points to `network
# status` (O11, O15). Right: the epoch begins, or a step names the new node; so it is with the draft in identity/ from the start (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir n >/dev/null; cd /; rm -rf $D' EXIT
$B dev up --dir n --relays 3 >/dev/null && card=$($B record init --dir new --addr 127.0.0.1:7001 2>/dev/null) || exit 2
$B network change --dir n --remove "$(jq -r '.nodes[]|select(.name=="record-0").addr' n/cluster.json)" --add $card >/dev/null || exit 2
file=network; [ -z "$CONTROL" ] || file=next
cp n/$file.json new/identity/network.json; $B record run --dir new 2>log & sleep 2
kill -0 $! 2>/dev/null || { echo "right: $(grep -m1 '^baton:' log)"; exit 0; }
for i in 0 1 2 3 4; do $B record approve --dir n/record-$i n/next.json >/dev/null || exit 2; done
for _ in $(seq 20); do sleep 1; $B network status --dir n --json 2>/dev/null | jq -c '{epoch, next}' >seen; jq -e '.epoch == 1' seen >/dev/null && break; done
$B doctor --dir new 2>/dev/null | grep '^problem'; cat seen
jq -e --arg id ${card:0:12} '.epoch == 1 or any(.next[]; contains($id))' seen >/dev/null
