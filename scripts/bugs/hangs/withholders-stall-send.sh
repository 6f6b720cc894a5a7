#!/bin/bash
# Two relays of five give no piece to anyone. For the first 7 s of some sends the other three can't call each other either (nft). Those waits are taken
# for a jam, whose patience then lets the withholders stop a send of 4 MB for 30 to 70 s at a time (U5; fault runs, seed 51015).
# Right: none goes 25 s without progress. CONTROL=1 has no withholders. Needs root, nft, setpriv, jq and $BATONLAB.
. "${BUGS:?}/prelude.sh"
[ -z "$(ip -o link | grep -v ' lo:')" ] || exit 2 # it needs a network of its own
node() { jq -r ".nodes[]|select(.name==\"relay-$1\").$2" $N/cluster.json; }
setpriv --regid 4242 --clear-groups $B dev up --dir $N --relays 5 >/dev/null || exit 2 # the group marks the nodes' calls
[ -n "$CONTROL" ] || for n in 3 4; do
	p=$(node $n pid); kill -9 $p; await "ended $p"
	${BATONLAB:?} lie node deny --dir $N/relay-$n >liar$n 2>&1 &
done; sleep 4
ports=$(for n in 0 1 2; do node $n addr | cut -d: -f2; done | paste -sd,)
nft "add table inet t; add chain inet t c { type filter hook output priority 0; }; add rule inet t c meta skgid 4242 tcp dport { $ports } drop" || exit 2
for i in 1 2 3; do
	head -c 4000000 /dev/urandom > f$i
	{ began=$SECONDS; BATON_HOME=$N/users/alice $B send f$i --to bob --timeout 25s >/dev/null 2>said$i; echo "exit $? after $((SECONDS - began)) s: $(grep -v hint said$i | tail -1)" >>ends; } & sends+=" $!"
done
sleep 7; nft delete table inet t
wait $sends; sort ends | cut -c1-160
! grep -qv '^exit 0' ends
