#!/bin/bash
# A download is in overtime (--expires has passed) and advances. The disks of the record nodes take no writes for longer than their patience (30 minutes;
# here 10 s), while the recipient goes on showing progress. The moment they are back the nodes release the delivery, and it is deleted under the download
# (C13, C12, U5). Right: the download ends with exit 0, as with CONTROL=1. SICK=n: how many nodes. Needs root.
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
"$B" dev up --dir net --relays 3 --time-scale ${SCALE:-200} >/dev/null 2>&1 || setup "dev up"
SICK=$(seq 0 $((${SICK:-5}-1))); MOUNTS=
for i in $SICK; do stop record-$i; mv net/record-$i/store disk-$i; mkdir net/record-$i/store; mount --bind disk-$i net/record-$i/store || setup mount
  MOUNTS="$MOUNTS net/record-$i/store"; start record-$i; await '.records_up==5' || setup restart; done
head -c 12000000 /dev/urandom >film; send film --to bob --expires ${TERM_:-8s}
as bob receive $D --out got --limit 2Mbit >/dev/null 2>err & R=$!
sleep 12; as alice status $D --json | jq -c '[.state,.released,.recipients[0].state,.recipients[0].percent]'
[ -n "$CONTROL" ] || for i in $SICK; do umount -l net/record-$i/store; done
sleep 15
[ -n "$CONTROL" ] || for i in $SICK; do mount --bind disk-$i net/record-$i/store; done
wait $R; rc=$?; tail -3 err; as alice status $D --json | jq -c '[.state,.released,.recipients[0].state,.recipients[0].percent]'
[ $rc = 0 ] && cmp film got/film && { echo "right: it arrived"; exit 0; }
[ $rc = 3 ] && { echo "FAULT: the data was deleted under a download that advanced"; exit 1; }; exit 2
