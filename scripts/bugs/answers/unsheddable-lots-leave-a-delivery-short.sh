#!/bin/bash
# Four volunteers each lower their relay's capacity to a little below what it holds. Nobody can take anything, so all keep
# their lots, intact and for good. Right: the delivery stays safe, as when they only restart (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -rp); $B dev down --dir $N >/dev/null; wait; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
await() { for _ in $(seq 600); do eval "$1" && return; sleep .1; done; echo "never: $1"; exit 2; }
stop() { for i; do p=$(jq ".nodes[]|select(.name==\"relay-$i\").pid" $N/cluster.json); kill $p; done; for i; do p=$(jq ".nodes[]|select(.name==\"relay-$i\").pid" $N/cluster.json); await "[ ! -e /proc/$p/exe ]"; done; sleep .5; }
start() { for i; do $B relay run --dir $N/relay-$i >log$i 2>&1 & done; }
listed() { await "$B network status --dir $N 2>&1 | grep -q '^Relays  *$1 up'"; }
lots() { for i; do ls $N/relay-$i/store/lots; done | grep -c '\.lot$'; }
$B dev up --dir $N --relays 4 --time-scale 120 >/dev/null || exit 2
mkdir reel; head -c 30000000 /dev/urandom >reel/film
id=$(as alice send reel --to bob --timeout 30s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop 0 1 2 3; [ -n "$CONTROL" ] || for i in 0 1 2 3; do $B relay set --dir $N/relay-$i --capacity 20MB >/dev/null; done
start 0 1 2 3; listed 4; lots 0 1 2 3; sleep 30; lots 0 1 2 3
for _ in $(seq 6); do as alice custody $id --json | jq -e 'select(.verdict).verdict=="safe"' >/dev/null && { echo "the delivery is safe"; exit 0; }; sleep 3; done
as alice custody $id; as alice send reel --to bob --timeout 15s
echo "all $(lots 0 1 2 3) copies are on relays that stay, and the delivery is short with 0 copies"; exit 1
