#!/bin/bash
# A relay has its store on a drive, and is backed up. The store later moves to a second drive. Then the system disk is lost. The manual: "If you moved it after the backup,
# name it again with `set --store`". That is refused: the backup brings back the old store-mount, and the only store is called "an earlier store".
# Right: it is taken, and Bob gets the file. CONTROL=1 makes the backup after the move. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $R/store/lots $R/store $D/drive*; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
relay() { for _ in $(seq ${2:-60}); do [ "$($B relay status --dir $R --json 2>/dev/null | jq "$1")" = true ] && return; sleep 1; done; false; }
work() { start relay-0; relay .reachable || exit 2; sleep 1; }
$B dev up --dir $N --relays 1 --time-scale 10 >/dev/null || exit 2; stop relay-0; mkdir drive1 drive2; mount -t tmpfs none drive1 && mount -t tmpfs none drive2 || exit 2
mv $R/store drive1 && $B relay set --dir $R --store drive1/store >/dev/null || exit 2
work; [ -n "$CONTROL" ] || $B relay backup --dir $R --out backup >/dev/null || exit 2
stop relay-0; mv drive1/store drive2 && $B relay set --dir $R --store drive2/store >/dev/null || exit 2
work; [ -z "$CONTROL" ] || $B relay backup --dir $R --out backup >/dev/null || exit 2
head -c 1000000 /dev/urandom > f; id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop relay-0; rm -r $R; $B relay restore --dir $R --from backup 2>/dev/null || exit 2
$B relay set --dir $R --store drive2/store || { echo "FAULT: the only store, with $(find drive2 -name '*.lot' | wc -l) lots, is refused"; exit 1; }
work; as bob receive $id --out in --timeout 30s >/dev/null 2>&1; cmp f in/f && echo "right: Bob has the file"
