#!/bin/bash
# People join by a shared invite while the operator closes it with `withdraw --unused`. Some joins exit 0, "Joined", and those members are withdrawn for good a moment later;
# the operator is not told (O13: with --unused, those who have joined stay). Right: each join either fails or stays, as with CONTROL=1, where they join first. It is a race.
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
for round in 1 2 3; do
  "$B" network invite --dir net --user school$round --count 250 >invite || setup invite; J=
  for i in $(seq 12); do { sleep 0.$(printf %02d $((i*3))); as u$round-$i join invite --timeout 20s >/dev/null 2>&1 && touch joined-u$round-$i; } & J="$J $!"; done
  [ -z "$CONTROL" ] || wait $J
  sleep .1; for _ in $(seq 2000); do compgen -G "joined-u$round-*" >/dev/null && break; sleep .01; done # a busy machine needs longer for the first join
  "$B" network withdraw --dir net school$round --unused || setup withdraw; wait $J 2>/dev/null
done
all=0 out=0; for f in joined-*; do [ -e $f ] || setup "nobody joined"; all=$((all+1)); as ${f#joined-} inbox 2>&1 | grep -q withdrawn && out=$((out+1)); done
[ $out = 0 ] && { echo "right: all $all who joined are members"; exit 0; }
echo "FAULT: $out of $all whose join exited 0 are withdrawn"; exit 1
