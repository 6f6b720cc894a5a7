#!/bin/bash
# A record node is backed up when it is set up, as the manual says. Over time the other four are replaced. It then loses its disk, and is restored by the manual.
# It stays in epoch 0 for ever, "catching up", although all four present nodes and every relay call it; `network status` has no next step (O8: "a record node then
# fetches every record from its peers"; O11). Right: it is up again, as when one of the first five is left (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $R/store/lots $R/store $D/drive; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
relay() { for _ in $(seq ${2:-60}); do [ "$($B relay status --dir $R --json 2>/dev/null | jq "$1")" = true ] && return; sleep 1; done; false; }
add() { $B network invite --dir $N --relay $2 >$1.invite 2>/dev/null && $B relay init $1.invite --dir $N/$1 --addr 127.0.0.1:$3 --capacity 10GB --uplink 1Gbit "${@:4}" >/dev/null 2>&1 && start $1; }
lots() { find $N/$1/ -name '*.lot' | wc -l; }
$B dev up --dir $N --relays 3 --time-scale 10 >/dev/null && $B record backup --dir $N/record-0 --out backup >/dev/null || exit 2
for i in 1 2 3 $([ -n "$CONTROL" ] || echo 4); do $B dev replace --dir $N record-$i >/dev/null || exit 2; done; sleep 3
stop record-0; rm -r $N/record-0; $B record restore --dir $N/record-0 --from backup >/dev/null 2>&1 || exit 2; start record-0
for _ in {1..45}; do sleep 2; [ "$($B network status --dir $N --json | jq .records_up)" = 5 ] && { echo "it is up again"; exit 0; }; done
$B doctor --dir $N/record-0 2>&1 | grep -A1 ^problem | cut -c1-200; $B network status --dir $N | grep -E '^Next|down:'; exit 1
