#!/bin/bash
# The store of a relay is a bind mount of /mnt/drive/store, as by a line in fstab or a container volume. It was on the system disk at first, and was copied to a drive that is
# mounted there. At a boot without the drive the old folder is bound at the same point and passes, and `drain` says "safe to delete" (O8, O3).
# HOW=swap has the former drive come up at the mount point instead. Right: a missing disk is reported, as with CONTROL=1 (a link in place of the bind mount). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $R/store/lots $R/store $D/drive*; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
relay() { for _ in $(seq ${2:-60}); do [ "$($B relay status --dir $R --json 2>/dev/null | jq "$1")" = true ] && return; sleep 1; done; false; }
$B dev up --dir $N --relays 2 --time-scale 10 >/dev/null || exit 2; stop relay-0 relay-1; mkdir drive1 drive2 drivemnt; mount -t tmpfs none drive1 && mount -t tmpfs none drive2 || exit 2
[ "$HOW" != swap ] || mount --bind drive1 drivemnt || exit 2
mv $R/store drivemnt; if [ -n "$CONTROL" ]; then ln -s $D/drivemnt/store $R/store; else mkdir $R/store; fi
boot() { [ -n "$CONTROL" ] || mount --bind drivemnt/store $R/store || exit 2; start relay-0; }
halt() { stop relay-0; [ -n "$CONTROL" ] || umount $R/store || exit 2; }
boot; relay .reachable || exit 2; sleep 1; halt
cp -a drivemnt/store drive2 && mount --bind drive2 drivemnt || exit 2
boot; relay .reachable || exit 2
head -c 1000000 /dev/urandom > f; id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
start relay-1 # another open port
halt; umount drivemnt || exit 2; boot; sleep 5
$B relay status --dir $R >said 2>&1 || { grep -E 'marker|mounted' said && exit 0; exit 2; }
sleep 10; echo "custody: $(ask alice custody $id | jq -r .verdict)"
echo "with the only $(find drive2 -name '*.lot' | wc -l) lots on the absent disk: $($B relay drain --dir $R --timeout 20s 2>&1 | tail -1)"; exit 1
