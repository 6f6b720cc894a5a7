#!/bin/bash
# Each invite and each link carries the whole chain of epochs, and each epoch repeats every invite key. 64 keys are allowed, one change each, and then renewed. Far below
# 1,000 epochs `network invite` exits 0 with an invite that `join` calls damaged, so nobody can join again (O11, A10). Right: it joins, as with CONTROL=1 (ten changes). Takes four minutes.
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
for e in $(seq $([ -n "$CONTROL" ] && echo 10 || echo 140)); do
  k=$((e%64)); [ -e key$k ] || "$B" network inviter --dir guild$k net/network.json >key$k || setup inviter
  until "$B" network change --dir net --add-inviter volunteers-guild-$k=$(cat key$k) --roles relay,user >/dev/null 2>err; do [ $SECONDS -lt 800 ] || setup "$(cat err)"; sleep .1; done
  J=; for i in 0 1 2 3 4; do "$B" record approve --dir net/record-$i net/next.json >/dev/null 2>&1 & J="$J $!"; done; wait $J
  [ $((e%10)) = 0 ] || continue
  await ".epoch==$e and .records_up==5" || setup "epoch $e"
  "$B" network invite --dir net --user u$e >invite || { echo "right: refused"; exit 0; }
  as u$e join invite --timeout 30s >/dev/null 2>err; rc=$?; echo "epoch $e, $SECONDS s: the invite has $(wc -c <invite) bytes, and join exits $rc"
  [ $rc = 0 ] || { [ $rc = 75 ] && setup join; echo "FAULT: $(head -1 err)"; exit 1; }
done
echo "right: every invite works"; exit 0
