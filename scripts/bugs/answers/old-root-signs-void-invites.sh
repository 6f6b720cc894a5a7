#!/bin/bash
# The root key is replaced from the spare's folder (or a restored copy). The first folder, online, goes on signing invites with exit 0. They are void (O12, A10).
# Right: `invite` fails, or the invite works, as with CONTROL=1.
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
approve(){ for i in 0 1 2 3 4; do "$B" record approve --dir net/record-$i $1/next.json >/dev/null 2>&1; done; }
"$B" network change --dir net --new-spare spare >/dev/null || setup spare; approve net; await '.epoch==1' || setup epoch
[ -n "$CONTROL" ] || { "$B" network change --dir spare --new-key >/dev/null || setup key; approve spare; sleep 5; }
"$B" network invite --dir net --user carol >invite || { echo "right: refused"; exit 0; }
as carol join invite --timeout 20s >/dev/null 2>err && { echo "right: it works"; exit 0; }
tail -2 err; grep -q replaced err || setup join; echo "FAULT: invite exited 0 with a void invite"; exit 1
