#!/bin/bash
# Open, and no fix is possible: a query can't wait until a holder has read its part. Each opening of a file takes a relay 0.1 s here, which stands for a large delivery.
# One bit flips in seven lots, in all three copies, and `status` says `safe` (C6, C8). Right: it does not. A lot may be read by chance, hence three deliveries.
# CONTROL=1 leaves the disks quick. Needs jq, python3 and strace.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
ask() { BATON_HOME=$N/users/alice $B "$@" --json 2>/dev/null | tail -1; }
$B dev up --dir $N --relays 3 >/dev/null || exit 2
for i in 0 1 2; do head -c 5000000 /dev/urandom > f$i; ids+=($(ask send f$i --to bob --timeout 60s | jq -r 'select(.safe).delivery')); done; [ ${#ids[@]} = 3 ] || exit 2
[ -n "$CONTROL" ] || for pid in $(jq -r '.nodes[]|select(.name|startswith("relay")).pid' $N/cluster.json); do
	strace -fqq -o /dev/null -p $pid -e trace=openat -e inject=openat:delay_enter=100000 &
done; sleep 2
for id in ${ids[@]}; do
	python3 - $N/relay-*/store/lots/$id-{3,9,17,28,40,51,62}-*.lot <<'P' || exit 2
import sys
for name in sys.argv[1:]:
    with open(name, "r+b") as f: f.seek(32768); b = f.read(1); f.seek(32768); f.write(bytes([b[0] ^ 1]))
P
	said=$(ask status $id | jq -r .custody); echo "status: $said"; [ "$said" != safe ] || exit 1
done
