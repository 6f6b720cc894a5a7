#!/bin/bash
# No faults; --time-scale 20 only shortens the waits. On da7122e, Bob has used Alice's link, Alice is withdrawn, and Bob can receive. The record
# nodes are then upgraded, as the first step says. Every relay now refuses Bob, with either program; the old one hears that his key is revoked or
# withdrawn (A9 "its handed-off deliveries go on", G2 "transfers go on"). Right: he receives, as with no upgrade (CONTROL=1). Needs jq.
NEW=${BATON:?}; OLD=${BATON_DA7122E:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $OLD dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$2 $1 "${@:3}"; }
$OLD dev up --dir $N --relays 3 --time-scale 20 --users alice,bob,carol >/dev/null || exit 2
mkdir d; head -c 1000000 /dev/urandom > d/film; echo a > d/notes
as $OLD alice send d --to carol --to-link Post --json --timeout 60s 2>/dev/null | tail -1 > sent; id=$(jq -r 'select(.safe).delivery' sent); [ -n "$id" ] || exit 2
as $OLD bob receive "$(jq -r '.links[0].link' sent)" --only notes --out part --timeout 30s >/dev/null 2>&1 || exit 2
$OLD network withdraw --dir $N alice >/dev/null 2>&1 || exit 2
next=$NEW; [ -z "$CONTROL" ] || next=$OLD
for i in 0 1 2 3 4; do
	p=$(jq -r ".nodes[]|select(.name==\"record-$i\").pid" $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; sleep .3
	$next record run --dir $N/record-$i >>$N/record-$i/node.log 2>&1 & sleep 1
done
sleep 30 # until the relays have asked whom to serve
as $OLD bob receive $id --out out --timeout 10s >said 2>&1; rc=$?
echo "receive: exit $rc; $(grep -o -m1 '(forbidden[^)]*)' said | head -1)"
[ $rc = 0 ] && cmp d/film out/d/film || exit 1
