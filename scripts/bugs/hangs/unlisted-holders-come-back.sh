#!/bin/bash
# Three of five relays each can't call one record node, a different one each. All nodes run, and the sender reaches them all. The other two relays
# and any one of these three would do for a quorum. But the sender takes back the holders that it has just replaced, and never hands off (S13, U5).
# Right: each of four sends ends within 200 s. CONTROL=1 has the three relays miss the same record node. Needs nft, setpriv and jq.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2
trap 'kill $(jobs -p) 2>/dev/null; wait; nft delete table inet t; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
port(){ jq -r --arg n "$1" '.nodes[] | select(.name == $n).addr | sub(".*:"; "")' net/cluster.json; }
N=${RELAYS:-5} CUTS=${CUTS:-3} nodes=5; [ -n "${CONTROL:-}" ] && nodes=1
"$B" dev up --dir net --relays $N --users alice,bob --time-scale ${SCALE:-10} >/dev/null 2>&1 && "$B" dev down --dir net >/dev/null 2>&1 || bad "no network"
nft add table inet t && nft add chain inet t out '{ type filter hook output priority 0; }' || bad "no nft"
for i in $(seq 0 $((CUTS - 1))); do nft add rule inet t out meta skgid $((5000 + i)) tcp dport $(port record-$((i % nodes))) drop; done
for i in 0 1 2 3 4; do "$B" record run --dir net/record-$i >> log 2>&1 & done
for i in $(seq 0 $((N - 1))); do setpriv --regid $((5000 + i)) --clear-groups "$B" relay run --dir net/relay-$i >> log 2>&1 & done
for i in $(seq 120); do
  sleep 1; "$B" network status --dir net --json 2>/dev/null > status
  jq -e ".relays_up == $N and ([.records[].relays] | add) == 5 * $N - $CUTS" status >/dev/null && break; [ $i = 120 ] && bad "the views did not settle"
done
sleep $((${SCALE:-10} > 1 ? 35 : 65)) # a record node still counts a relay that it has just dropped
sends=; for i in 1 2 3 4; do
  head -c 2000000 /dev/urandom > f$i
  (s=$SECONDS; BATON_HOME=$W/net/users/alice timeout ${LONGEST:-200} "$B" send f$i --to bob >/dev/null 2> e$i; echo "exit $? after $((SECONDS - s)) s" > r$i) & sends+=" $!"
done; wait $sends
grep -h waiting e? | tail -n 2 | cut -c1-300; cat r? | paste -sd,; [ "$(cat r? | grep -c '^exit 0')" = 4 ]
