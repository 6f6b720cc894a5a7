#!/bin/bash
# Every draft is called next.json. An organisation has approved the waiting draft, and runs `record approve` once more, on last time's file. It exits 0 with "This node
# has approved it ... what it still waits for", and overwrites the approval that stood. After the node's next restart the change lacks it (O11; "the draft took effect
# earlier" is said only of older ones). Right: the command says that this draft is in effect, and the approval stands, as with CONTROL=1.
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
"$B" network change --dir net --new-spare spare >/dev/null && cp net/next.json old.json || setup change
for i in 0 1 2 3 4; do "$B" record approve --dir net/record-$i old.json >/dev/null 2>&1; done; await '.epoch==1 and .records_up==5' || setup epoch
"$B" network change --dir net --new-key >/dev/null && "$B" record approve --dir net/record-0 net/next.json >/dev/null || setup change
[ -n "$CONTROL" ] || "$B" record approve --dir net/record-0 old.json
stop record-0; start record-0; await '.records_up==5' || setup restart
for i in 1 2; do "$B" record approve --dir net/record-$i net/next.json >/dev/null || setup approve; done
await '.epoch==2' 15 && { echo "right: three approvals made the epoch"; exit 0; }
"$B" network status --dir net | grep ^Next; echo "FAULT: three nodes approved the draft, and it has not taken effect"; exit 1
