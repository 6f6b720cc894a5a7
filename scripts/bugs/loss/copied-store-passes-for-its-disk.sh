#!/bin/bash
# A relay's drive is to be replaced. The volunteer copies the store to the system disk at the same path and runs it there; when the new drive comes, he copies it
# there and mounts it. At a boot without that drive the relay takes the folder beneath for its store, and `drain` says "safe to delete" of the only copy (O8, O3).
# AT=store/lots does the same with a drive for the lots alone. Right: it reports a missing disk, as with CONTROL=1 (no first drive). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $R/store/lots $R/store $D/drive*; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
relay() { for _ in $(seq ${2:-60}); do [ "$($B relay status --dir $R --json 2>/dev/null | jq "$1")" = true ] && return; sleep 1; done; false; }
at=$R/${AT:-store}; work() { start relay-0; relay .reachable || exit 2; sleep 1; }
$B dev up --dir $N --relays 2 --time-scale 10 >/dev/null || exit 2; stop relay-0 relay-1; mkdir -p drive1 drive2 $at; mount -t tmpfs none drive1 && mount -t tmpfs none drive2 || exit 2
if [ -z "$CONTROL" ]; then
  cp -a $at/. drive1 && mount --bind drive1 $at || exit 2; work; stop relay-0
  umount $at && cp -a drive1/. $at || exit 2
fi
work; stop relay-0; cp -a $at/. drive2 && mount --bind drive2 $at || exit 2
work; head -c 1000000 /dev/urandom > f
id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
start relay-1 # another open port
stop relay-0; umount $at || exit 2; start relay-0; sleep 5
$B relay status --dir $R >said 2>&1 || { grep -E 'marker|mounted' said && exit 0; exit 2; }
grep ^Lots said; sleep 10; echo "custody: $(ask alice custody $id | jq -r .verdict)"
echo "with the only $(find drive2 -name '*.lot' | wc -l) lots on the absent disk: $($B relay drain --dir $R --timeout 10s 2>&1 | tail -1)"; exit 1
