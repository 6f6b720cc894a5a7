#!/bin/bash
# A relay offers 10 GB, and has its lots on a drive at `store/lots` with 3 MB free. `doctor` says "ok disk, ... GB free": it measures the disk of
# `store`. Right: it gives the lots' disk and warns, as with the drive on `store` itself (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $R/store/lots $R/store $D/drive; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
relay() { for _ in $(seq ${2:-60}); do [ "$($B relay status --dir $R --json 2>/dev/null | jq "$1")" = true ] && return; sleep 1; done; false; }
$B dev up --dir $N --relays 1 --capacity 1GB >/dev/null || exit 2; stop relay-0
at=$R/store/lots; [ -z "$CONTROL" ] || at=$R/store
mkdir -p drive $at && mount -t tmpfs -o size=3m none drive && cp -a $at/. drive && mount --bind drive $at || exit 2
start relay-0; relay .reachable || exit 2; $B relay status --dir $R | grep ^Space
$B doctor --dir $R 2>&1 | grep ' disk ' | tee said; ! grep -q ^ok said
