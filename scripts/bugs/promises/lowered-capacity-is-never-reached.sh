#!/bin/bash
# The manual's own step, `relay set --capacity` to less. The relay holds 12 MB, is given 2 MB, and five others have room. It never hands a lot on, so it stays six times
# over "the most that it stores" for as long as the delivery lives, as `set` warns (O1). An hour passes here. Right: it comes down to its capacity.
# CONTROL=1 gives it 20 MB. Needs jq.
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
$B dev up --dir $N --relays 6 --time-scale 60 >/dev/null || exit 2; head -c 20000000 /dev/urandom > f; [ -n "$(ask alice send f --to bob | jq -r 'select(.safe).delivery')" ] || exit 2
size=2MB; [ -z "$CONTROL" ] || size=20MB
stop relay-0; $B relay set --dir $R --capacity $size >said 2>&1 || exit 2; grep -q warning said || [ -n "$CONTROL" ] || exit 2
start relay-0; relay .reachable || exit 2; relay '.used <= .capacity' 60; rc=$?; $B relay status --dir $R | grep ^Space; exit $rc
