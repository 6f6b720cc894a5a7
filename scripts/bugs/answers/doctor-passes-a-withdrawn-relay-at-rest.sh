#!/bin/bash
# A relay that works at night is withdrawn, and its volunteer runs `doctor` by day. Promise (O15): `doctor` exits 1 on a problem.
# Right: it exits 1, as it does within the relay's hours (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
stop() { for n; do p=$(cat $n.pid 2>/dev/null || jq -r ".nodes[]|select(.name==\"$n\").pid" $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .3; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$N/$1/node.log 2>&1 & echo $! >$1.pid; }
$B dev up --dir $N --relays 3 >/dev/null || exit 2; stop relay-0
from='+2 hours'; [ -n "$CONTROL" ] && from='-2 hours'
$B relay set --dir $N/relay-0 --hours $(date -d "$from" +%T)-$(date -d '+8 hours' +%T) >/dev/null || exit 2
start relay-0; sleep 3; $B network withdraw --dir $N volunteer-0 --undrained >/dev/null || exit 2; sleep 3
$B doctor --dir $N/relay-0 >said 2>&1; code=$?; grep -v ^ok said; grep -q '^ok *process' said || exit 2
echo "the relay is withdrawn for good, and doctor exits $code"; [ $code = 1 ]
