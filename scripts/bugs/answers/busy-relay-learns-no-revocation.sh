#!/bin/bash
# As three-nodes-tell-no-revocation, on relays that hold more than 128 deliveries. With less than a quorum a relay only ever asks about the first 128 by id,
# so revoked Bob gets the whole file (A3), though three record nodes know. Right: they refuse him, as with CONTROL=1, where his delivery's id is among the first.
# Half of the other deliveries have a revocation too, which keeps relay-with-50-deliveries-bars-nobody out of it. Needs jq.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W"; own=
trap 'kill -9 $own 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
"$B" dev up --dir net --relays 3 >/dev/null 2>&1 || { echo "setup failed"; exit 2; }
alice(){ BATON_HOME=$W/net/users/alice "$B" "$@" --timeout 30s; }
pid(){ jq -r ".nodes[] | select(.name == \"$1\").pid" net/cluster.json; }
send(){ alice send "$@" --to bob --json 2>/dev/null | jq -r 'select(.safe).delivery'; }
jobs=; for j in $(seq 10); do for i in $(seq 20); do echo $j $i > f$j-$i; d=$(send f$j-$i); echo $d; ((i % 2)) || alice revoke $d --to bob >/dev/null 2>&1; done >> ids & jobs="$jobs $!"; done; wait $jobs
for i in $(seq 20); do
  head -c 40000000 /dev/urandom > reel; id=$(send reel --again); [ ${#id} = 64 ] || exit 2
  echo $id >> ids; rank=$(LC_ALL=C sort ids | grep -n $id | cut -d: -f1)
  if [ -n "${CONTROL:-}" ]; then ((rank < 120)); else ((rank > 128)); fi && break; id=
done; [ -n "$id" ] || exit 2; echo "Bob's delivery is number $rank of $(wc -l < ids)"
BATON_HOME=$W/net/users/bob "$B" receive "$id" --out in --limit 3MB >log 2>&1 & bob=$!; own=$bob; disown
sleep 2; kill -STOP $bob; [ -e in/reel ] && exit 2
for i in 0 1 2; do kill "$(pid relay-$i)"; done; sleep 2
alice revoke "$id" --to bob 2>&1 | grep '^bob' || exit 2
down() { kill "$(pid record-0)" "$(pid record-1)"; sleep 1; }
down
for i in 0 1 2; do "$B" relay run --dir net/relay-$i >/dev/null 2>&1 & own="$own $!"; disown; done; sleep 15
kill -CONT $bob
for _ in $(seq 45); do [ -e in/reel ] && break; sleep 1; done
grep -o 'forbidden: [^)]*' log | tail -1
cmp -s reel in/reel && { echo "FAULT: Bob, revoked early in his download, has all 40 MB"; exit 1; }
echo "ok: the relays refuse Bob"
