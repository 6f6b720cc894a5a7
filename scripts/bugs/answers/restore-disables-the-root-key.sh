#!/bin/bash
# `network restore` of an invite key's backup into the root key's folder (one operator has both, and slips with --dir) exits 0, "The network is restored". The folder is
# an invite key's from then on: it signs no change, and invites under the wrong key or not at all (O8, O9). Right: "holds another key", and nothing is written.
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
"$B" network inviter --dir guild net/network.json >/dev/null || setup inviter
FROM=guild; [ -z "$CONTROL" ] || FROM=net; "$B" network backup --dir $FROM --out backup >/dev/null || setup backup
"$B" network restore --dir net --from backup 2>&1 | tail -1
"$B" network change --dir net --new-key >/dev/null 2>err && { echo "right: the root key still signs"; exit 0; }
head -1 err; echo "FAULT: the root key's folder no longer works"; exit 1
