#!/bin/bash
# A delivery has moved to three newer relays, which are switched off for a while with their disks whole. Two record nodes start, one at a time, from older copies
# of their stores, as the manual allows. A receive then no longer waits: it exits 4, "can't be recovered", and puts `failed` on record (V9, V10, R4).
# Right: it waits (75), as with CONTROL=1, where the two nodes only restart.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W"; PIDS=; CONTROL=${CONTROL:-}
cleanup(){ [ -n "$PIDS" ] && kill -9 $PIDS 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; for m in ${MOUNTS:-}; do umount -l "$W/$m" 2>/dev/null; done; rm -rf "$W"; }
trap cleanup EXIT
setup(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
node(){ jq -r --arg n "$1" ".nodes[]|select(.name==\$n).$2" net/cluster.json; }
stop(){ local n p; for n; do p=$(cat "$n.pid" 2>/dev/null || node "$n" pid); kill "$p"; while [ -e /proc/$p/exe ]; do sleep .05; done; done; sleep .2; }
start(){ "$B" "${1%%-*}" run --dir "net/$1" "${@:2}" >>"$1.log" 2>&1 & echo $! >"$1.pid"; PIDS="$PIDS $!"; disown; }
await(){ for _ in $(seq "${2:-60}"); do [ "$("$B" network status --dir net --json 2>/dev/null | head -1 | jq "$1")" = true ] && return; sleep 1; done; false; }
send(){ as alice send "$@" --timeout 60s --json >sent 2>err || setup "send: $(tail -2 err)"; D=$(tail -1 sent | jq -r .delivery); }
"$B" dev up --dir net --relays 3 --time-scale 10 >/dev/null 2>&1 || setup "dev up"
head -c 300000 /dev/urandom >film; send film --to bob
sleep 2; for n in record-0 record-1; do stop $n; cp -a net/$n/store $n.copy; start $n; await '.records_up==5' || setup copy; done
"$B" dev add --dir net --relays 3 >/dev/null 2>&1 || setup "dev add"
for n in relay-0 relay-1 relay-2; do "$B" relay drain --dir net/$n --timeout 60s >/dev/null 2>&1 || setup drain; done; sleep 2
stop relay-3 relay-4 relay-5 # they hold all of it now
for n in relay-0 relay-1 relay-2; do rm -r net/$n/store; "$B" relay restore --dir net/$n && "$B" relay drain --cancel --dir net/$n || setup restore; start $n; done >/dev/null
sleep 8; await '.relays_up==3' || setup roster
for n in record-0 record-1; do stop $n; [ -n "$CONTROL" ] || { rm -r net/$n/store; mv $n.copy net/$n/store; }; start $n; await '.records_up==5' || setup "catch up"; done
sleep 5; as bob receive $D --out got --timeout 40s >/dev/null 2>err; rc=$?; tail -2 err
echo "receive: exit $rc; the sender sees $(as alice status $D --json | jq -c '[.custody,.recipients[0].state]')"
for i in 3 4 5; do start relay-$i; done; await '.relays_up>=5'; sleep 3
as bob receive $D --out got --timeout 40s >/dev/null 2>&1 && cmp film got/film || setup "the data was not whole"
[ $rc = 75 ] && { echo "right: it waited"; exit 0; }; [ $rc = 4 ] && { echo "FAULT: it gave up on a whole delivery, with exit 4"; exit 1; }; exit 2
