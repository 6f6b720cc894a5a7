#!/bin/bash
# A recipient behind a "router" (nft) that carries 32 connections, with 24 relays: too few dials are shut out for the download to notice the router, so it keeps it full and goes on dialling.
# The record nodes are away for 8 s. The download takes their connections' places and never gives them back, so no progress gets on record. Past --expires the data is then deleted
# under a download that advances (C13, U5). --time-scale 60 makes the patience 30 s. Right: it ends with the files, as with CONTROL=1, which has the outage and no router. Needs root, nft and setpriv.
. "${BUGS:?}/prelude.sh"
send(){ D=$(as alice send "$@" --timeout 60s --json | tee "$W/sent" | tail -1 | jq -r .delivery); [ ${#D} = 64 ] || fail "the send"; }
up --relays ${RELAYS:-24} --time-scale ${SCALE:-60}
head -c ${BYTES:-40000000} /dev/urandom > film; send film --to bob --expires ${EXPIRES:-10s} 2>/dev/null
[ -n "$CONTROL" ] || nft "add table ip home; add chain ip home out { type filter hook output priority 0; }; add rule ip home out meta skgid 4242 ct state new ct count over 32 drop" || fail nft
BATON_HOME=$W/net/users/bob setpriv --regid 4242 --clear-groups "$B" receive $D --out got --limit ${LIMIT:-500kB} --timeout 60s >said 2>&1 & P=$!
await "as alice status $D --json | jq '.recipients[0].state == \"receiving\"' | grep -qx true || ended $P"
! grep -q ^receiving said && grep -q 'has expired' said && fail "the receive began too late"
sleep 12; for n in 0 1 2 3 4; do stop record-$n; done; sleep 8
for n in 0 1 2 3 4; do "$B" record run --dir net/record-$n >r$n.log 2>&1 & disown; done
nodes=$(jq -r '[.nodes[]|select(.name|startswith("record")).addr]|join("|")' net/cluster.json)
while sleep 5; kill -0 $P 2>/dev/null; do
  open=$(ss -Htnp state established | grep "pid=$P,"); state=$(as alice status $D --json 2>/dev/null | jq -c '[.state,.recipients[0].percent]')
  echo "$SECONDS s: $(grep -c . <<<"$open") connections, $(grep -cE "$nodes" <<<"$open") to record nodes; on record $state; $(tail -1 said | cut -c1-60)"
  [[ $state != *expired* ]] || { echo "FAULT: it was released under a download that advanced"; exit 1; }
done
wait $P; rc=$?; P=; tail -3 said; [ $rc = 0 ] && cmp film got/film && { echo "it arrived"; exit 0; }
echo "FAULT: the receive exits $rc"; exit 1
