#!/bin/bash
# True timers. Two copies lie on an open port and behind none, beside those of a relay that drains. The only other open port has just died, and is still listed.
# The drain says "safe to delete its folder", though the loss of one holder would then cut off the other (BR2; custody.md: "k copies need k volunteers with one").
# Right: the drain goes on. CONTROL=1: that port stays up, and the drain must end. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
stop() { for n; do p=$(jq -r ".nodes[]|select(.name==\"$n\").pid" $N/cluster.json); kill -9 $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { $B relay run --dir $N/$1 >>$N/$1/node.log 2>&1 & pid=$!; }
$B dev up --dir $N --relays 4 --outbound-only 1 >/dev/null || exit 2
stop relay-{0,2}; $B relay set --dir $N/relay-2 --capacity 1kB >/dev/null || exit 2; start relay-2; third=$pid; sleep 3
head -c 300000 /dev/urandom > f
id=$(as alice send f --to bob --copies 2 --json --timeout 60s 2>/dev/null | tail -1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
cp -r $N/relay-1/store/lots $N/relay-0/store/ || exit 2; start relay-0; sleep 8
[ -n "$CONTROL" ] || kill -9 $third
timeout 15 $B relay drain --dir $N/relay-0 >said 2>&1; rc=$?; echo "drain: exit $rc; $(tail -1 said)"
if [ -n "$CONTROL" ]; then [ $rc = 0 ]; else [ $rc != 0 ] || exit 1; [ $rc = 124 ] || exit 2; fi
