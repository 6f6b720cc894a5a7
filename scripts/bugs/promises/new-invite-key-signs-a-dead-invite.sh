#!/bin/bash
# Promise (docs/operators.md): once a change allows an invite key, "the holder can then invite", and "a later invite for the same group goes on with its numbers".
# The guild has admitted two volunteers of a club, and loses its key. The operator allows its new key under the same name, and the guild invites two more of the club.
# Right: a newcomer can join, or `invite` refuses. CONTROL=1 invites another group. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
await() { for _ in $(seq 60); do $B network status --dir $N --json 2>/dev/null | jq -es ".[0]|$1" >/dev/null && return; sleep .5; done; return 1; }
change() {
  $B network change --dir $N "$@" >/dev/null || exit 2
  for i in 0 1 2 3 4; do $B record approve --dir $N/record-$i $N/next.json >/dev/null 2>&1; done
  await ".epoch == $((++epoch)) and .records_up == 5" || exit 2; sleep 2
}
join() { $B relay init invite --dir r$1 --capacity 1GB --uplink 1Gbit --addr 127.0.0.1:900$1 >/dev/null 2>&1 || exit 2; $B relay run --dir r$1 >log$1 2>&1 & }
$B dev up --dir $N --relays 3 >/dev/null || exit 2
change --add-inviter guild=$($B network inviter --dir lost $N/network.json)
$B network invite --dir lost --volunteers club --count 2 >invite || exit 2
join 1; await '.relays_up == 4' && join 2 && await '.relays_up == 5' || exit 2
change --remove-inviter guild
change --add-inviter guild=$($B network inviter --dir new $N/network.json)
$B network invite --dir new --volunteers club$CONTROL --count 2 >invite || { echo "invite refuses"; exit 0; }
join 3; await '.relays_up == 6' && { echo "the newcomer has joined"; exit 0; }
$B network invites --dir new; grep -q 'refused' log3 || exit 2
echo "invite exits 0, and its first user is told: $(grep -m1 refused log3)"; exit 1
