#!/bin/bash
# A join by a shared invite fails (75) while two record nodes can't write. They are mended. The operator runs `withdraw --unused`: "Nobody else can join". The one whose
# join had failed runs it again, and is a member (O13, A10). Right: the join is refused, as with CONTROL=1, where there was no first try.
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
"$B" network invite --dir net --user school --count 5 >invite || setup invite
for i in 0 1; do mv net/record-$i/store/baton-store marker-$i; done # as if their disks were unmounted
[ -n "$CONTROL" ] || { as eve join invite --timeout 5s >/dev/null 2>&1; [ $? = 75 ] || setup "the first join"; }
for i in 0 1; do mv marker-$i net/record-$i/store/baton-store; done; await '.records_up==5' || setup mend
"$B" network withdraw --dir net school --unused || setup withdraw
as eve join invite --timeout 20s >/dev/null 2>err || { grep -q withdrawn err || setup "$(tail -1 err)"; echo "right: refused"; exit 0; }
echo film >film; as eve send film --to $(as bob id --json | jq -r .id) --timeout 30s >/dev/null 2>&1 || setup send
echo "FAULT: a new member joined by the closed invite, and sends"; exit 1
