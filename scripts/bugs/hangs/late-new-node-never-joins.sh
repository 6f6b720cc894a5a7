#!/bin/bash
# A change replaces all five record nodes. One new node, which has copied the record, is down when the epoch begins. `network status` says to switch the old ones off.
# Started again with the manual's command, the new node calls only the old nodes, for good, though its draft names the new ones and they call it (O11, U5).
# Right: it serves within seconds, as with CONTROL=1, where one old node is still running.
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
"$B" dev up --dir net --relays 3 >/dev/null 2>&1 || setup "dev up"
ARGS=; for i in 0 1 2 3 4; do "$B" record init --dir net/record-n$i --addr 127.0.0.1:700$i >$i.card 2>/dev/null; ARGS="$ARGS --add $i.card --remove $(node record-$i addr)"; done
"$B" network change --dir net $ARGS >/dev/null || setup change; cp net/next.json next.json
for i in 0 1 2 4; do start record-n$i --network next.json; done
for i in 0 1 2 3 4; do "$B" record approve --dir net/record-$i next.json >/dev/null 2>&1; done; sleep 5
kill -STOP $(cat record-n4.pid); start record-n3 --network next.json # n4's machine hangs just as the last new node starts
await '.epoch==1 and .records_up==4' 8 || setup "the race was missed"; kill -9 $(cat record-n4.pid)
"$B" network status --dir net | grep '^Next: switch off' || setup "no such advice"
stop record-0 record-1 record-2 record-3; [ -n "$CONTROL" ] || stop record-4
start record-n4 --network next.json
await '.records_up==5' 30 && { echo "right: it serves"; exit 0; }
"$B" network status --dir net | grep -e ^Next -e down:; echo "FAULT: the new node never takes up the epoch"; exit 1
