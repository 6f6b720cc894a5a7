#!/bin/bash
# All three holders, which is k and more than the promise bears, lose their lots. As keepers they report nothing, and they refuse the record nodes as relays do that
# are not upgraded. The operator then sees no trouble (C8). Right: `network status` counts the delivery as lost or unknown. CONTROL=1: they answer the record nodes. Needs jq and $BATONLAB.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
stop() { for n; do p=$(jq -r ".nodes[]|select(.name==\"$n\").pid" $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
$B dev up --dir $N --relays 3 --time-scale 20 >/dev/null || exit 2
head -c 100000 /dev/urandom > f
[ -n "$(ask alice send f --to bob | jq -r 'select(.safe).delivery')" ] || exit 2
lie=antique; [ -z "$CONTROL" ] || lie=idle
stop relay-{0,1,2}; rm $N/relay-*/store/lots/*.lot
for i in 0 1 2; do ${BATONLAB:?} lie node $lie --dir $N/relay-$i >liar$i 2>&1 & done; sleep 30 # ten minutes of the protocol's time
seen=$(ask alice network status | jq -c '{lost_deliveries, endangered_deliveries, unknown_deliveries}'); [[ $seen = *lost*:[0-9]* ]] || exit 2
echo "with every lot gone, the operator sees $seen"; [[ $seen = *[1-9]* ]]
