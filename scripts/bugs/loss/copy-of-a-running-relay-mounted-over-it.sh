#!/bin/bash
# Open. A relay's store on the system disk is copied to a drive while the relay runs, and a delivery comes. The relay is stopped, and the drive mounted over the store.
# It runs without the later lots (O8, O3). Right: it refuses the copy, as with CONTROL=1, where the store begins on a drive. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $R/store/lots $R/store $D/drive*; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
relay() { for _ in $(seq ${2:-60}); do [ "$($B relay status --dir $R --json 2>/dev/null | jq "$1")" = true ] && return; sleep 1; done; false; }
$B dev up --dir $N --relays 2 --time-scale 10 >/dev/null || exit 2; stop relay-0 relay-1; mkdir drive1 drive2; mount -t tmpfs none drive1 && mount -t tmpfs none drive2 || exit 2
[ -z "$CONTROL" ] || { cp -a $R/store/. drive1 && mount --bind drive1 $R/store; } || exit 2
start relay-0; relay .reachable || exit 2; sleep 1; cp -a $R/store drive2/store || exit 2
head -c 1000000 /dev/urandom > f; id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop relay-0; mount --bind drive2/store $R/store || exit 2; start relay-0; sleep 5
$B relay status --dir $R >said 2>&1 || { grep 'not as the relay left it' said && exit 0; exit 2; }
grep '^Lots' said; exit 1
