#!/bin/bash
# Promise (docs/volunteers.md): before its hours or its monthly limit run out, a relay copies its lots to others; "near its monthly limit it serves
# only those relays". Three relays have hours and a limit. They have begun to hand on for the end of their hours, with ten minutes to spare,
# when eight recipients download. Right: the delivery stays readable, as when the hours end much later (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2; export TZ=UTC
trap 'exec 2>/dev/null; kill $(jobs -rp); $B dev down --dir $N >/dev/null; wait; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
await() { for _ in $(seq 600); do eval "$1" && return; sleep .5; done; echo "never: $1"; exit 2; }
logged() { [ $(grep -l "$1" log[012] | wc -l) = 3 ]; }
$B dev up --dir $N --relays 6 --time-scale 10 --users alice,late,u1,u2,u3,u4,u5,u6,u7,u8 >/dev/null || exit 2
stop() { for i; do p=$(jq ".nodes[]|select(.name==\"relay-$i\").pid" $N/cluster.json); kill $p; await "[ ! -e /proc/$p/exe ]"; done; sleep .5; }
listed() { await "$B network status --dir $N 2>&1 | grep -q '^Relays  *$1 up'"; }
stop 3 4 5; listed 3; head -c 30000000 /dev/urandom >film
id=$(as alice send film --to late,u1,u2,u3,u4,u5,u6,u7,u8 --timeout 30s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop 0 1 2; end=$(($(date +%s) + (${CONTROL:-0} ? 7200 : 610)))
for i in 0 1 2; do $B relay run --dir $N/relay-$i --monthly-limit 160MB --upload-limit 40Mbit --hours $(date -d '-2 hours' +%T)-$(date -d @$end +%T) >log$i 2>&1 & done
for i in 3 4 5; do $B relay run --dir $N/relay-$i --uplink 8Mbit --download-limit 8Mbit >log$i 2>&1 & done
listed 6; [ -n "$CONTROL" ] || await 'logged "handing its lots on"'
for i in 0 1 2; do $B relay status --dir $N/relay-$i --json | jq -c '{used,month_bytes}'; done
for u in 1 2 3 4 5 6 7 8; do BATON_HOME=$N/users/u$u $B receive $id --out got$u >said$u 2>&1 & done
await 'logged msg=resting'
for i in 0 1 2; do $B relay status --dir $N/relay-$i | grep -E '^(Roster|Month|Carried)'; done; listed 3
echo "$(find $N/relay-[345] -name '*.lot' -printf '%f\n' | cut -d- -f2 | sort -u | wc -l) of $(ls $N/relay-0/store/lots | grep -c '\.lot$') lots were handed on"
verdict=$(as alice custody $id --json | jq -r 'select(.verdict).verdict')
case $verdict in safe | short | endangered) echo "the delivery is $verdict while the three rest"; exit 0 ;; esac
as late receive $id --out got --timeout 10s >said 2>&1 && exit 2
echo "the relays spent their reserve on recipients; the delivery is $verdict until their month is over"; exit 1
