#!/bin/bash
# Promise (operators.md): an invite key may admit --count members. "It must reach the record nodes to invite, and exits with 75 otherwise."
# Two record nodes can't write for a while, so an invite for 15 of the key's 20 places exits 75, and prints nothing.
# Right: the same command works once they can, as when the two were stopped instead (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
await() { for _ in $(seq 200); do eval "$1" && return; sleep .3; done; echo "never: $1"; exit 2; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; await "[ ! -e /proc/$p/exe ]"; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
net() { await "$B network status --dir $N --json 2>/dev/null | jq -es '.[0] | .epoch == 1 and .records_up == 5' >/dev/null"; }
$B dev up --dir $N --relays 1 --time-scale 20 >/dev/null || exit 2
key=$($B network inviter --dir guild $N/network.json | grep -o 'id[a-z0-9]\{40,\}' | head -n 1)
$B network change --dir $N --add-inviter guild=$key --count 20 >/dev/null && cp $N/next.json . || exit 2
for i in 0 1 2 3 4; do $B record approve --dir $N/record-$i next.json >/dev/null; done; net
await "$B network invites --dir guild 2>&1 | grep -c warning | grep -qx 0"
for n in record-{0,1}; do if [ -z "$CONTROL" ]; then mv $N/$n/store $n.away; else stop $n; fi; done
$B network invite --dir guild --volunteers club --count 15 >first; code=$?; ((code != 0)) && [ ! -s first ] || exit 2
for n in record-{0,1}; do if [ -z "$CONTROL" ]; then mv $n.away $N/$n/store; else start $n; fi; done; net
$B network invite --dir guild --volunteers club --count 15 >second 2>said && { echo "the rerun gives the invite"; exit 0; }
grep -q 'places left' said || exit 2
echo "after exit $code, with $($B network invites --dir guild | grep -c club) invites listed: $(tail -n 1 said)"; exit 1
