#!/bin/bash
# A relay has its lots on a second drive at `store/lots`, and is backed up so. Its system disk is lost, and `relay restore --from` runs before the drive is
# mounted again. Restore marks a new store, and the relay runs as an empty one: the delivery is `lost`, and `drain` says "safe to delete" (O8, O3).
# Right: it reports a missing disk, as it does with the drive on `store` itself (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $R/store/lots $R/store $D/drive; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
relay() { for _ in $(seq ${2:-60}); do [ "$($B relay status --dir $R --json 2>/dev/null | jq "$1")" = true ] && return; sleep 1; done; false; }
$B dev up --dir $N --relays 2 --time-scale 20 >/dev/null || exit 2; stop relay-0 relay-1
at=$R/store/lots; [ -z "$CONTROL" ] || at=$R/store
mkdir -p drive $at && mount -t tmpfs none drive && cp -a $at/. drive && mount --bind drive $at || exit 2
start relay-0; relay .reachable || exit 2; head -c 1000000 /dev/urandom > f
id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
start relay-1 # another open port
$B relay backup --dir $R --out backup >/dev/null || exit 2
stop relay-0; umount $at && rm -r $R || exit 2
$B relay restore --dir $R --from backup 2>/dev/null || exit 2
start relay-0; sleep 5
$B relay status --dir $R >said 2>&1 || { grep 'no marker' said && exit 0; exit 2; }
grep ^Lots said; sleep 10; echo "custody: $(ask alice custody $id | jq -r .verdict)"
mkdir -p $at; mount --bind drive $at || exit 2; sleep 12 # the volunteer now mounts it, and nothing changes
$B relay drain --dir $R --timeout 10s >said 2>&1 || { tail -1 said; exit 1; }
echo "with the only $(ls $at | grep -c '\.lot$') lots in its folder: $(tail -1 said)"; exit 1
