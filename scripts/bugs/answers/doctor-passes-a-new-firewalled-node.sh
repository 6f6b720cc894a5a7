#!/bin/bash
# A record node is started behind a firewall that lets nothing in from other machines, and its operator runs `doctor` at once. It says "ok reachability" and exits 0 (O15).
# Right: it exits 1, or 0 without the firewall (CONTROL=1). The node runs as another user, whose calls stand for those of its own machine. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
node() { jq -r ".nodes[]|select(.name==\"record-0\").$1" $N/cluster.json; }
$B dev up --dir $N --relays 3 --time-scale 20 >/dev/null || exit 2; chmod 755 $D $N
p=$(node pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; chown -R 1234:1234 $N/record-0; addr=$(node addr)
[ -n "$CONTROL" ] || nft "add table inet cut; add chain inet cut out { type filter hook output priority 0; }; add rule inet cut out meta skuid != 1234 tcp dport ${addr##*:} drop" || exit 2
$B record run --dir $N/record-0 >node.log 2>&1 &
until grep -q 'caught up' node.log; do [ $SECONDS -lt 120 ] || exit 2; sleep .1; done
$B doctor --dir $N/record-0 >said 2>&1; rc=$?; echo "doctor: exit $rc; $(grep -E 'reachability|service' said | head -1 | cut -c1-120)"
[ $rc = $((${CONTROL:-0} ? 0 : 1)) ]
