#!/bin/bash
# Promise (`network withdraw --help`): several volunteers must drain before they are withdrawn; only --undrained risks a delivery.
# A club's nine relays are off for a moment, as in a power cut or an upgrade, when the operator withdraws the club without --undrained. They then return.
# Right: `withdraw` refuses, as it does while they are up (CONTROL=1), and the delivery can be received. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $mine; $B dev down --dir $N >/dev/null; wait; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
start() { mine=; for i in 1 2 3 4 5 6 7 8 9; do $B relay run --dir r$i >>log$i 2>&1 & mine+=" $!"; done; }
listed() { for _ in $(seq 120); do $B network status --dir $N 2>&1 | grep -q "^Relays  *$1 up" && return; sleep .5; done; exit 2; }
$B dev up --dir $N --relays 3 --time-scale 30 >/dev/null || exit 2
$B network invite --dir $N --volunteers club --count 9 >club 2>/dev/null || exit 2
for i in 1 2 3 4 5 6 7 8 9; do $B relay init club --dir r$i --capacity 10GB --uplink 1Gbit --addr 127.0.0.1:710$i >/dev/null 2>&1 || exit 2; done
start; listed 12; sleep 8; head -c 8000000 /dev/urandom >film
id=$(as alice send film --to bob --timeout 30s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
echo "$(find $N -name '*.lot' -printf '%f\n' | cut -d- -f2 | sort -u | wc -l) lots have a holder outside the club"
[ -n "$CONTROL" ] || { kill $mine; wait $mine; listed 3; }
$B network withdraw --dir $N club; code=$?
[ -n "$CONTROL" ] || start
sleep 15; as alice custody $id 2>&1 | tail -2
[ $code != 0 ] || { kill $mine; wait $mine; } # withdrawn volunteers switch off
as bob receive $id --out got --timeout 15s 2>&1 | tail -2 | cut -c1-250
cmp -s film got/film && { echo "withdraw exits $code, and the delivery is received"; exit 0; }
[ $code = 0 ] || exit 2
echo "withdraw exits 0 with no warning; the delivery is $(as alice custody $id --json | jq -r 'select(.verdict).verdict')"; exit 1
