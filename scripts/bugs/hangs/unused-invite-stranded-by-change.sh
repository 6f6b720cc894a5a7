#!/bin/bash
# An invite is signed. Within its 30 days all five record nodes get replaced. `join` waits for ever, and `network update FILE`, the manual's remedy, exits 2 for one who has
# not joined (O11, A10, U5). A link of the same age works, through the relays that it names. Right: it joins, at the latest after `network update`. CONTROL=1 replaces four.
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
"$B" network invite --dir net --user carol >invite || setup invite
"$B" network invite --dir net --relay late >relay.invite || setup invite; mkdir bare; cp net/network.json bare
for i in $(seq $([ -n "$CONTROL" ] && echo 1 || echo 0) 4); do "$B" dev replace --dir net record-$i >/dev/null 2>&1 || setup replace; done
as carol join invite --timeout 8s >/dev/null 2>&1 || { as carol network update net/network.json; as carol join invite --timeout 60s >/dev/null 2>&1; } || { echo "FAULT: a good invite can't be used"; exit 1; }
"$B" relay init relay.invite --dir net/relay-late --capacity 1GB --uplink 1Gbit --outbound-only >/dev/null && "$B" network update net/network.json --dir net/relay-late || setup "relay init"
start relay-late; await '.relays_up==4' 90 || { echo "FAULT: a relay's good invite can't be used"; exit 1; }
"$B" network update net/network.json --dir bare >/dev/null && cmp -s net/network.json bare/network.json || { echo "FAULT: network update exits 0, and stores nothing"; exit 1; }
echo right
