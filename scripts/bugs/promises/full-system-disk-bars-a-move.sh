#!/bin/bash
# The store of a relay is on a drive, and the disk with its folder fills up (HOW=ro: turns read-only). The relay renews the stamp among the lots, and cannot note it.
# The volunteer stops it, makes room, and mounts the same drive at another path. The only store is refused as an earlier copy, and no new copy helps.
# Right: it starts with its lots, as with CONTROL=1 (the disk does not fill). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $R/store/lots $R/store $D/drive*; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
relay() { for _ in $(seq ${2:-60}); do [ "$($B relay status --dir $R --json 2>/dev/null | jq "$1")" = true ] && return; sleep 1; done; false; }
$B dev up --dir $N --relays 2 --time-scale 10 >/dev/null || exit 2; stop relay-0 relay-1; mkdir drive1 drive2 drivesys; mount -t tmpfs none drive1 && mount -t tmpfs -o size=4m none drivesys || exit 2
mv $R/store drive1 && $B relay set --dir $R --store drive1/store >/dev/null && cp -a $R/. drivesys && mount --bind drivesys $R || exit 2
start relay-0; relay .reachable || exit 2; sleep 1
[ -n "$CONTROL" ] || if [ "$HOW" = ro ]; then mount -o remount,bind,ro $R || exit 2; else cat /dev/zero > drivesys/log 2>/dev/null; fi
head -c 1000000 /dev/urandom > f; id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
sleep 12; stop relay-0; rm -f drivesys/log; mount -o remount,bind,rw $R
mount --bind drive1 drive2 && umount drive1 || exit 2
$B relay set --dir $R --store drive2/store >said 2>&1 || { cat said; grep -q 'not as the relay left it' said || exit 2; echo "the only store, with $(find drive2 -name '*.lot' | wc -l) lots, is refused as an earlier copy"; exit 1; }
start relay-0; relay '.lots > 0' || exit 2; echo "it starts with its lots"
