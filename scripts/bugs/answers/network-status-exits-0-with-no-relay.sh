#!/bin/bash
# Every relay stops while a delivery is in custody. Promise (help of `network status`): it exits 75 if "no relay is left for the deliveries in custody".
# Right: it still exits 75 half an hour later (at a minute a second), as it does in the first minutes (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout ${T:-30s}; }
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || jq -r ".nodes[]|select(.name==\"$n\").pid" $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .3; }
$B dev up --dir $N --relays 4 --time-scale 60 >/dev/null || exit 2
head -c 300000 /dev/urandom >film; send alice film --to bob >/dev/null || exit 2
stop relay-{0,1,2,3}
for _ in $(seq 100); do $B network status --dir $N >said 2>&1; code=$?; [ $code = 75 ] && break; sleep .3; done; [ $code = 75 ] || exit 2
[ -n "$CONTROL" ] || { sleep 30; $B network status --dir $N >said 2>&1; code=$?; }
grep -q '^Relays *0 up' said || exit 2
echo "exit $code:" $(grep -E '^(Relays|Lost|Unknown)' said); [ $code = 75 ]
