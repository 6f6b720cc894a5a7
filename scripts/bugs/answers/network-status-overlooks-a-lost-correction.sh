#!/bin/bash
# The relays lose the lots of version 1, from which version 2 borrows. Promise: `lost_deliveries` counts the deliveries whose custody is `lost`.
# Right: it is 2, since `custody` calls both lost, as when the lots of both are gone (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout ${T:-30s}; }
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
$B dev up --dir $N --relays 4 --time-scale 60 >/dev/null || exit 2
mkdir reel; head -c 8000000 /dev/urandom >reel/film; d=$(send alice reel --to bob) || exit 2
echo more >reel/note; e=$(send alice reel --replaces $d) || exit 2
find $N/relay-?/store/lots -name "$d*.lot" -delete; [ -z "$CONTROL" ] || find $N/relay-?/store/lots -name "$e*.lot" -delete
lost() { for id in $d $e; do as alice custody $id 2>&1 | grep -qi '^lost' || return; done; }
for _ in $(seq 30); do lost && break; sleep 2; done; lost || exit 2
for _ in $(seq 30); do counted=$($B network status --dir $N --json | jq .lost_deliveries); [ "$counted" = 2 ] && break; sleep 2; done
echo "two deliveries are lost, and network status counts $counted"; [ "$counted" != 0 ] || exit 2; [ "$counted" = 2 ]
