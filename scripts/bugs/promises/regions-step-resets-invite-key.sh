#!/bin/bash
# No faults. On da7122e an invite key may bring in 500 relays and users, and has given a club 30 places in europe. After the upgrade the operator
# types the changelog's step, `network change --add-inviter NAME=ID --regions`. That also resets the key to 20 places, relays only, 16 TB and a year.
# The unused invites stay refused, "since the key has been replaced", and the key can neither invite nor withdraw its later members (G1, G2, O13).
# Right: they join, as the changelog says. CONTROL=1 repeats all the key's limits in the step. Needs jq.
. "${BUGS:?}/prelude.sh"
NEW=${BATON:?}; OLD=${BATON_DA7122E:?}
change() { # PROGRAM EPOCH FLAGS...
	$1 network change --dir $N "${@:3}" | sed -n 2p; for i in 0 1 2 3 4; do $1 record approve --dir $N/record-$i $N/next.json >/dev/null; done
	for _ in $(seq 60); do $1 network status --dir $N --json 2>/dev/null | jq ".epoch == $2 and .records_up == 5" | grep -qx true && return; sleep .5; done; exit 2
}
$OLD dev up --dir $N --relays 3 >/dev/null || exit 2
key=$($OLD network inviter --dir guild $N/network.json) || exit 2
limits="--roles relay,user --count 500 --quota 2TB --expires 180d" # the manual's example
change $OLD 1 --add-inviter guild=$key $limits
$OLD network invite --dir guild --volunteers club --count 30 --region europe >club.invite 2>/dev/null || exit 2
$OLD network invite --dir guild --user dana >dana.invite 2>/dev/null && $OLD network invite --dir guild --user eli >eli.invite 2>/dev/null || exit 2
BATON_HOME=$W/eli $OLD join eli.invite >/dev/null 2>&1 || exit 2
$OLD dev down --dir $N >/dev/null && $NEW dev up --dir $N >/dev/null || exit 2
change $NEW 2 --add-inviter guild=$key --regions europe ${CONTROL:+$limits}
bad=0; try() { "${@:2}" >said 2>&1; rc=$?; echo "$1: exit $rc $(grep '^baton:' said | grep -m1 -v warning: | cut -c1-200)"; [ $rc = 0 ] || bad=$((bad + 1)); }
club() {
	$NEW relay init club.invite --dir relay --capacity 1GB --uplink 1Gbit --addr 127.0.0.1:7431 || return
	$NEW relay run --dir relay & for _ in $(seq 30); do sleep .5; $NEW relay status --dir relay 2>/dev/null | grep -q '^Roster *listed' && return; kill -0 $! 2>/dev/null || break; done; return 1
}
try "a relay joins by the club's invite" club
try "dana joins" env BATON_HOME=$W/dana $NEW join dana.invite --timeout 10s
try "the key invites" $NEW network invite --dir guild --relay fay
try "the key withdraws eli" $NEW network withdraw --dir guild eli --timeout 10s
echo "$bad of 4 fail"; [ $bad = 0 ]
