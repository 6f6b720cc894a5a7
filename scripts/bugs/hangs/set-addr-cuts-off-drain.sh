#!/bin/bash
# `relay set --addr` with another port "holds from its next start". But from that moment `relay drain` calls the new port, and waits for ever without ordering the drain;
# `status` exits 75 and `doctor` 1, of a healthy relay (O3, O15). Right: they reach the relay that runs, as with CONTROL=1, or say at once to restart it.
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
"$B" dev up --dir net --relays 4 >/dev/null 2>&1 || setup "dev up"
if [ -n "$CONTROL" ]; then set -- --capacity 5GB; else set -- --addr 127.0.0.1:7100; fi
"$B" relay set --dir net/relay-3 "$@" >/dev/null || setup set
"$B" relay drain --dir net/relay-3 --timeout 15s >said 2>&1; rc=$?; tail -2 said
[ $rc = 0 ] || grep -qi 'restart' said && { echo right; exit 0; }
echo "FAULT: drain exits $rc, and the relay was never told"; exit 1
