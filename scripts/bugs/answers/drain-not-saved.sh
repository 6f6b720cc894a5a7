#!/bin/bash
# A relay's disk has gone read-only, so its volunteer orders a drain. The command takes the order with no warning, but it is not saved: after the disk is
# mended and the relay restarted it is an ordinary one, and takes new lots (O3: a drain outlasts restarts until --cancel). Right: it drains on, or the command says so. Needs root.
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
head -c 300000 /dev/urandom >film; send film --to bob
stop relay-0; mv net/relay-0 old; mkdir net/relay-0; MOUNTS=net/relay-0; mkdir disk; cp -a old/. disk; mount --bind disk net/relay-0 || setup mount
start relay-0; sleep 2
[ -n "$CONTROL" ] || { cp -a disk/. ro; mount --bind ro net/relay-0; mount -o remount,bind,ro net/relay-0 || setup remount; }
"$B" relay drain --dir net/relay-0 --timeout 3s >said 2>&1; cat said
"$B" relay status --dir net/relay-0 | grep -q ^Drain || setup "no drain"
stop relay-0; [ -n "$CONTROL" ] || umount net/relay-0; start relay-0; sleep 2
"$B" relay status --dir net/relay-0 >now || setup status
grep -q ^Drain now || grep -qi 'restart' said && { echo right; exit 0; }
echo "FAULT: the drain is forgotten, and the command gave no warning"; exit 1
