#!/bin/bash
# No faults. The first `network invites` in a folder after any change of the record nodes takes "the network has gone on to its next epoch" for being offline: it exits 0
# with a warning and its own old notes, and shows a withdrawn user as a member (operators.md: it asks the record nodes, so it is "right in a restored folder or the
# spare's too"; U5). Right: it shows the withdrawal, as a second run does, or the first with no change (CONTROL=1).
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
$B dev up --dir $N --relays 1 --time-scale 10 >/dev/null && $B network backup --dir $N --out backup >/dev/null || exit 2
$B network restore --dir copy --from backup >/dev/null 2>&1 && $B network withdraw --dir $N bob >/dev/null || exit 2
[ -n "$CONTROL" ] || $B dev replace --dir $N record-0 >/dev/null || exit 2
sleep 5; $B network invites --dir copy >said; grep bob said; grep -q 'bob.*withdrawn' said
