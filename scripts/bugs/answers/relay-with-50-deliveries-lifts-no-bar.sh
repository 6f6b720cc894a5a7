#!/bin/bash
# Alice revokes Bob. The relays then come to hold 60 more deliveries, and she adds him again. All nodes are up, but the relays can no longer decode who may read,
# so they never lift the bar, and Bob can't get a delivery that is `safe` (R8, BR2). Right: he gets it, as with CONTROL=1 (20 deliveries). Needs jq.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W"; own=
trap 'kill -9 $own 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
up(){ "$B" dev up --dir net --relays 3 --time-scale 60 >/dev/null 2>&1 || { echo "setup failed"; exit 2; }; }; up
alice(){ BATON_HOME=$W/net/users/alice "$B" "$@" --timeout 30s; }
pid(){ jq -r ".nodes[] | select(.name == \"$1\").pid" net/cluster.json; }
send(){ alice send "$@" --to bob --json 2>/dev/null | jq -r 'select(.safe).delivery'; }
head -c 1000000 /dev/urandom > reel; id=$(send reel); [ ${#id} = 64 ] && alice revoke $id --to bob >/dev/null 2>&1 || exit 2; sleep 5
each=12; [ -z "${CONTROL:-}" ] || each=4
jobs=; for j in $(seq 5); do for i in $(seq $each); do echo $j $i > f$j-$i; send f$j-$i; done >> ids & jobs="$jobs $!"; done; wait $jobs
[ $(wc -l < ids) = $((5 * each)) ] || exit 2; sleep 20
alice add $id --to bob 2>&1 | grep '^bob' || exit 2; sleep 10
BATON_HOME=$W/net/users/bob "$B" receive "$id" --out in --timeout 30s >log 2>&1; code=$?; tail -3 log | cut -c1-300
cmp -s reel in/reel && { echo "ok: Bob has the file"; exit 0; }
echo "FAULT: the receive exits $code; Alice's custody says $(alice custody $id --json 2>/dev/null | tail -1 | jq -r .verdict)"; exit 1
