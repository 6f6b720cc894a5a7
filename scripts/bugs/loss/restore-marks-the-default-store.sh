#!/bin/bash
# restore-marks-the-mount-point, with the second disk mounted at DIR/store, which needs no --store. `relay restore --from` runs before that disk
# is mounted again, and leaves a marker under the mount point. At a later boot without the disk the relay starts empty, and `drain` says that it
# is safe to delete (O8: an unmounted store is never taken for an empty one; O3). Right: it reports a missing disk, as with CONTROL=1 (mount first).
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
stop relay-0; mv net/relay-0/store disk; MOUNTS=net/relay-0/store; attach(){ mkdir -p $MOUNTS && mount --bind disk $MOUNTS || setup mount; }; attach
"$B" relay backup --dir net/relay-0 --out backup >/dev/null || setup backup
start relay-0; sleep 2; head -c 300000 /dev/urandom >film; send film --to bob
stop relay-0; umount $MOUNTS; rm -r net/relay-0; [ -z "$CONTROL" ] || attach
"$B" relay restore --dir net/relay-0 --from backup 2>&1 || setup restore
[ -n "$CONTROL" ] || attach
start relay-0; sleep 2; "$B" relay status --dir net/relay-0 | grep '^Lots *[1-9]' || setup "no lots"
stop relay-0; umount $MOUNTS; start relay-0; sleep 2
"$B" relay status --dir net/relay-0 >now 2>&1 || { grep -q 'no marker' now && { echo "right: it reports the missing disk"; exit 0; }; setup "$(cat now)"; }
grep ^Lots now; "$B" relay drain --dir net/relay-0 --timeout 10s 2>&1 | tail -1
echo "FAULT: with its disk unmounted the relay runs as an empty one"; exit 1
