#!/bin/bash
# An invite key brings in Carol. A change ends it as "guild" and allows the same key as "union" (at once, or after a pause). It brings in Dave. `network withdraw union`
# exits 0 and withdraws only Dave (O13: withdrawing an invite key withdraws all whom it brought in). Right: Carol is withdrawn too, or the command names what it leaves.
# CONTROL=1 renames it with --add-inviter alone.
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
E=0; change(){ "$B" network change --dir net "$@" --roles user >/dev/null || setup change; E=$((E+1))
  for i in 0 1 2 3 4; do "$B" record approve --dir net/record-$i net/next.json >/dev/null 2>&1; done; await ".epoch==$E and .records_up==5" || setup epoch; }
bring(){ "$B" network invite --dir guild --user $1 >$1 && as $1 join $1 --timeout 30s >/dev/null 2>&1 || setup "join $1"; }
KEY=$("$B" network inviter --dir guild net/network.json); change --add-inviter guild=$KEY; bring carol
if [ -n "$CONTROL" ]; then change --add-inviter union=$KEY; else change --remove-inviter guild --add-inviter union=$KEY; fi; bring dave
"$B" network withdraw --dir net union >said 2>&1; rc=$?; cat said
[ $rc != 0 ] || grep -q guild said && { echo "right: it says so"; exit 0; }
as dave inbox >/dev/null 2>&1 && setup "Dave stays"
echo film >film; as carol send film --to $(as bob id --json | jq -r .id) --timeout 30s >/dev/null 2>err || { grep -q withdrawn err || setup "$(tail -1 err)"; echo "right: Carol is withdrawn"; exit 0; }
echo "FAULT: the key is withdrawn, and Carol, whom it brought in, still sends"; exit 1
