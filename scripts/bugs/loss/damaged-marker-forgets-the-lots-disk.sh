#!/bin/bash
# After a crash a relay's marker is damaged, and the drive on `store/lots` is not mounted. The hint says that `relay restore` "keeps all that is stored". It also gave up
# that drive, so the relay ran empty and `drain` said "safe to delete" of the only copy (O8, O3). Right: it reports the missing disk, as with CONTROL=1 (a sound marker). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $R/store/lots $R/store $D/drive*; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
relay() { for _ in $(seq ${2:-60}); do [ "$($B relay status --dir $R --json 2>/dev/null | jq "$1")" = true ] && return; sleep 1; done; false; }
$B dev up --dir $N --relays 2 --time-scale 20 >/dev/null || exit 2; stop relay-0 relay-1
mkdir -p drive $R/store/lots && mount -t tmpfs none drive && mount --bind drive $R/store/lots || exit 2
start relay-0; relay .reachable || exit 2; head -c 1000000 /dev/urandom > f
[ -n "$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery')" ] || exit 2
start relay-1 # another open port
stop relay-0; umount $R/store/lots || exit 2
[ -n "$CONTROL" ] || { echo damaged > $R/store/baton-store; $B relay restore --dir $R; }
start relay-0; sleep 5
$B relay status --dir $R >said 2>&1 || { grep 'lots has no marker' said && exit 0; exit 2; }
echo "with the only $(ls drive | grep -c '\.lot$') lots on the absent disk: $($B relay drain --dir $R --timeout 10s 2>&1 | tail -1)"; exit 1
