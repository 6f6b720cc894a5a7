#!/bin/bash
# A relay's store was copied to a drive, which is mounted over the first one. The relay is backed up. Later identity/ is lost, and is restored --from the backup
# while the drive is not mounted. `restore` says that the store is in place, the relay runs on the earlier store, and `drain` says "safe to delete" of the only copy.
# Right: it reports a missing disk, as with CONTROL=1 (identity/ is not lost). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $R/store/lots $R/store $D/drive*; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
relay() { for _ in $(seq ${2:-60}); do [ "$($B relay status --dir $R --json 2>/dev/null | jq "$1")" = true ] && return; sleep 1; done; false; }
work() { start relay-0; relay .reachable || exit 2; sleep 1; }
$B dev up --dir $N --relays 2 --time-scale 10 >/dev/null || exit 2; stop relay-0 relay-1; mkdir drive; mount -t tmpfs none drive || exit 2
cp -a $R/store/. drive && mount --bind drive $R/store || exit 2
work; head -c 1000000 /dev/urandom > f
id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
$B relay backup --dir $R --out backup >/dev/null || exit 2
stop relay-0; umount $R/store || exit 2; start relay-1 # another open port
[ -n "$CONTROL" ] || rm -r $R/identity
$B relay restore --dir $R --from backup 2>/dev/null || exit 2
start relay-0; relay .reachable 12 || { $B relay status --dir $R 2>&1 | grep -E 'marker|mounted' | head -1 | grep . && exit 0; exit 2; }
said=$($B relay drain --dir $R --timeout 30s 2>&1 | tail -1)
echo "it runs on the earlier store; with the only $(find drive -name '*.lot' | wc -l) lots on the absent drive: $said"; exit 1
