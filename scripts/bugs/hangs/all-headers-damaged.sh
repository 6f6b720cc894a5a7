#!/bin/bash
# The header of every lot is zeroed on all three relays, which then restart. A repeated send has the files, and yet waits until it exits 75 (S7).
# Right: it exits 0, and the package arrives. CONTROL=1 damages nothing. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(node $n pid); kill -9 $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { for n; do $B ${n%-*} run --dir $N/$n >>$N/$n/node.log 2>&1 & disown; done; }
$B dev up --dir $N --relays 3 >/dev/null || exit 2
head -c 3000000 /dev/urandom > f
id=$(as alice send f --to bob --json --timeout 60s 2>/dev/null | tail -1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop relay-{0,1,2}
[ -n "$CONTROL" ] || for lot in $N/relay-*/store/lots/*.lot; do dd if=/dev/zero of=$lot bs=4096 count=1 conv=notrunc status=none; done
start relay-{0,1,2}; sleep 3
as alice send f --to bob --timeout 30s --verbose >said 2>&1 || { cut -c1-250 said | tail -20; echo "the repeated send exits with: $(grep ^baton: said | tail -1)"; exit 1; }
as bob receive $id --out out --timeout 30s >said 2>&1 && cmp f out/f || { echo "receive: $(tail -1 said)"; exit 1; }
echo "it is sent again, and received"
