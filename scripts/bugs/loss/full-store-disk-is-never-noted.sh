#!/bin/bash
# A relay of da7122e was set up on the system disk; its store was then copied to a drive, which is mounted over it. The drive is full (RO=1: read-only) since before the
# upgrade. At a boot without it the relay takes the folder beneath for its store, and `drain` says "safe to delete" of the only copy (O8, O3).
# Right: it reports a missing disk, as with CONTROL=1 (the drive has room), and as it does for a full drive at `store/lots`. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $R/store/lots $R/store $D/drive*; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
relay() { for _ in $(seq ${2:-60}); do [ "$($B relay status --dir $R --json 2>/dev/null | jq "$1")" = true ] && return; sleep 1; done; false; }
$B dev up --dir $N --relays 2 --time-scale 10 >/dev/null || exit 2; stop relay-0 relay-1
mkdir drive && mount -t tmpfs -o size=100m none drive && cp -a $R/store/. drive && mount --bind drive $R/store || exit 2
B=${BATON_DA7122E:?} start relay-0; relay .reachable || exit 2; head -c 1000000 /dev/urandom > f
id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
start relay-1 # another open port
stop relay-0; if [ -n "$CONTROL" ]; then :; elif [ -n "$RO" ]; then mount -o remount,ro drive; else cat /dev/zero > drive/other 2>/dev/null; fi
start relay-0; relay '.reachable and .lots > 0' || exit 2; sleep 11
stop relay-0; umount $R/store || exit 2; start relay-0; sleep 5
$B relay status --dir $R >said 2>&1 || { grep -E 'marker|mounted' said && exit 0; exit 2; }
grep ^Lots said; sleep 10; echo "custody: $(ask alice custody $id | jq -r .verdict)"
echo "with the only $(find drive -name '*.lot' | wc -l) lots on the absent disk: $($B relay drain --dir $R --timeout 10s 2>&1 | tail -1)"; exit 1
