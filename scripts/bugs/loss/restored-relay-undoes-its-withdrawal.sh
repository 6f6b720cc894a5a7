#!/bin/bash
# A volunteer joins by a shared invite, and backs the relay up right after `init`. The operator withdraws that volunteer (club#N). The volunteer restores the backup:
# the same relay, with the same key, takes another free place, is listed again and is given new lots (O7, O13; "A withdrawal is final"). Nobody chose to use the
# invite again. Right: it stays out, as with CONTROL=1, where the backup is made after its first start.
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
"$B" network invite --dir net --volunteers club --count 5 >club || setup invite
"$B" relay init club --dir net/relay-c --addr 127.0.0.1:7101 --capacity 1GB --uplink 1Gbit >/dev/null 2>&1 || setup init
backup(){ "$B" relay backup --dir net/relay-c --out backup >/dev/null || setup backup; }
[ -n "$CONTROL" ] || backup
start relay-c; await '.relays_up==4' || setup join
[ -z "$CONTROL" ] || backup
club(){ "$B" network status --dir net --json | jq -r '.relays[]|select(.volunteer|startswith("club"))|"\(.volunteer) \(.id)"'; }
was=$(club); "$B" network withdraw --dir net "${was% *}" >/dev/null && await '.relays_up==3' || setup withdraw; echo "withdrawn: $was"
stop relay-c; rm -r net/relay-c; "$B" relay restore --dir net/relay-c --from backup >/dev/null 2>&1 || setup restore
start relay-c; await '.relays_up==4' 10 || { echo "right: it stays out"; exit 0; }
head -c 300000 /dev/urandom >film; send film --to bob --copies 4
echo "FAULT: the withdrawn relay is listed as $(club), and holds $(ls net/relay-c/store/lots | grep -c '\.lot$') new lots"; exit 1
