#!/bin/bash
# A relay's store is outside its folder (--store). A copy of the folder is started with another port. It exits, saying that it "deletes nothing", but has deleted all
# the lots that the first was filling; that one then reports a failing disk (O4). Right: they are all there, as with CONTROL=1.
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
stop relay-0; mv net/relay-0/store disk; "$B" relay set --dir net/relay-0 --store disk >/dev/null || setup set; start relay-0; sleep 3
cp -a net/relay-0 net/relay-twin; "$B" relay set --dir net/relay-twin --addr 127.0.0.1:7009 >/dev/null || setup set
head -c 60000000 /dev/urandom >film; BATON_HOME=$W/net/users/alice "$B" send film --to bob --limit 24Mbit >/dev/null 2>&1 & PIDS="$PIDS $!"; disown
sleep 5; ls disk/lots | grep '\.part$' >before || setup "no lot is filling"
[ -n "$CONTROL" ] || start relay-twin; sleep 2
gone=$(for f in $(cat before); do ls disk/lots/${f%.part}.* >/dev/null 2>&1 || echo $f; done | wc -l); grep -h ^baton: relay-twin.log 2>/dev/null | head -1
[ $gone = 0 ] && { echo "right: nothing is deleted"; exit 0; }
echo "FAULT: $gone of $(wc -l <before) partial lots are deleted"; exit 1
