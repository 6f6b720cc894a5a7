#!/bin/bash
# No faults. `network status --relays` prints the start of each relay's serial. For one volunteer of a group, `withdraw` says that this "names 0 invites" (O13).
# Right: it withdraws that seat alone, as it does a relay with an invite of its own (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir n >/dev/null; cd /; rm -rf $D' EXIT
$B dev up --dir n --relays 1 >/dev/null || exit 2
who="--volunteers club --count 3"; [ -z "$CONTROL" ] || who="--relay club"
$B network invite --dir n $who >invite && $B relay init invite --dir r --addr 127.0.0.1:7999 --capacity 1GB --uplink 1Gbit >/dev/null 2>&1 || exit 2
$B relay run --dir r >log 2>&1 &
for _ in $(seq 60); do serial=$($B network status --dir n --relays | grep club | grep -owE '[0-9a-f]{12}' | tail -1); [ -n "$serial" ] && break; sleep .5; done; [ -n "$serial" ] || exit 2
$B network withdraw --dir n $serial --json 2>&1 | tail -1 | tee said
jq -e --arg start $serial '.withdrawn and (.serial | startswith($start)) and (.count // 1) == 1' said >/dev/null || exit 1
