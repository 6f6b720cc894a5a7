#!/bin/bash
# No faults, true timers. The operator withdraws a club one volunteer at a time, whenever `baton network status` shows no repair,
# and pauses for five seconds before each look at the status.
# Right: a withdrawal is refused, or the delivery can still be received, as when the operator instead waits until its sender sees it safe again (CONTROL=1, with fast timers). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $mine; $B dev down --dir $N >/dev/null; wait; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
verdict() { as alice custody $id --json 2>/dev/null | jq -r 'select(.verdict).verdict'; }
shows() { $B network status --dir $N >status 2>&1; grep -q "$1" status; }
$B dev up --dir $N --relays 3 --time-scale $((${CONTROL:-0} ? 10 : 1)) >/dev/null || exit 2
$B network invite --dir $N --volunteers club --count 5 >club 2>/dev/null || exit 2
for i in 1 2 3 4 5; do
  $B relay init club --dir r$i --capacity 10GB --uplink 1Gbit --addr 127.0.0.1:710$i >/dev/null 2>&1 || exit 2
  $B relay run --dir r$i >log$i 2>&1 & mine+=" $!"
done
until shows '^Relays  *8 up'; do ((SECONDS < 60)) || exit 2; sleep 1; done
sleep 5; head -c 100000000 /dev/urandom >film
id=$(as alice send film --to bob --timeout 30s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
# From now on the relays have lines of 2 Mbit/s, so that a repair takes minutes, as a real one does.
pids=$(jq -r '.nodes[]|select(.role=="relay").pid' $N/cluster.json); kill $pids $mine
for p in $pids $mine; do while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; mine=
for r in $N/relay-? r?; do $B relay run --dir $r --upload-limit 2Mbit >>log 2>&1 & mine+=" $!"; [[ $r = r? ]] && club+=" $!"; done
sleep 30; [ "$(verdict)" = safe ] || exit 2
for i in 1 2 3 4 5; do
  until shows '^Repair  *0 lots short of copies, 0 endangered' && [ -z "$CONTROL" -o "$([ "$CONTROL" ] && verdict)" = safe ]; do
    grep -q '^Lost' status && break 2; ((SECONDS < 800)) || exit 2; sleep 2
  done
  echo "$SECONDS s: $(grep -E '^(Relays|Repair|At risk|Lost|Checked)' status | tr -s ' \n' ' ')"
  $B network withdraw --dir $N "club#$i" >said 2>&1 || { grep -q drain said && { echo "the withdrawal is refused"; exit 0; }; exit 2; }
  sleep 5
done
sleep 40; echo "while the withdrawn relays still run, the delivery is $(verdict)"; kill $club; sleep 15
left=$(find $N -name '*.lot' -printf '%f\n' | cut -d- -f2 | sort -u | wc -l); now=$(verdict); echo "the network has $left of 70 lots, and the delivery is $now"
case $now in safe | short | endangered) exit 0 ;; esac; ((left < 64)) || exit 2
echo "no withdrawal was refused, and the delivery is lost for good"; exit 1
