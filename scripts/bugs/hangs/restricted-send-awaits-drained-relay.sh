#!/bin/bash
# A send is kept to three volunteers, of whom one is draining. It waits for admission, since that relay might only be about to rest. The relay then
# drains for good, and the send waits without end, though a rerun says at once that too few are left. Right: it exits 75 with those words.
# CONTROL=1 starts the send after the drain. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
$B dev up --dir $N --relays 6 --time-scale 20 >/dev/null || exit 2
export BATON_HOME=$N/users/alice; printf 'volunteer-%s\n' 0 1 2 > allowed; head -c 100000 /dev/urandom | tee first > film
id=$($B send first --to bob --volunteers allowed --json --timeout 60s 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
$B relay drain --dir $N/relay-0 --timeout 120s >/dev/null 2>&1 & drain=$! # it can't end while that delivery needs the relay
start() { timeout 70 $B send film --to bob --volunteers allowed >/dev/null 2>said & send=$!; }
sleep 4; [ -n "$CONTROL" ] || { start; sleep 3; kill -0 $send || exit 2; }
$B cancel $id >/dev/null 2>&1 && wait $drain || exit 2
[ -z "$CONTROL" ] || { sleep 15; start; }
wait $send; rc=$?; echo "exit $rc: $(grep -v hint said | tail -1 | cut -c1-200)"
[ $rc = 75 ] && grep -q '^baton: .*only 2 volunteers' said || exit 1
