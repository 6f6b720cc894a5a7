#!/bin/bash
# A relay with --hours is stopped outside them, its lots are moved to a drive of their own at `store/lots`, and it is started again: it rests, and its status counts
# the lots. The drive is away when its hours begin. It works as an empty relay: the delivery is `lost`, and `drain` says "safe to delete" of the only copy (O8, O3).
# Right: it goes on resting, as with CONTROL=1, where it has worked for a moment with the drive. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $R/store/lots $R/store $D/drive*; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
relay() { for _ in $(seq ${2:-60}); do [ "$($B relay status --dir $R --json 2>/dev/null | jq "$1")" = true ] && return; sleep 1; done; false; }
export TZ=UTC
$B dev up --dir $N --relays 2 --time-scale 10 >/dev/null || exit 2; stop relay-1; head -c 1000000 /dev/urandom > f; relay .reachable || exit 2
id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
start relay-1 # another open port
stop relay-0; mkdir drive && mount -t tmpfs none drive && mv $R/store/lots/* drive && mount --bind drive $R/store/lots || exit 2
[ -z "$CONTROL" ] || { start relay-0; relay .reachable || exit 2; stop relay-0; }
opens=$(($(date +%s) + 20)); $B relay set --dir $R --hours $(date -d @$opens +%T)-$(date -d @$((opens + 36000)) +%T) >/dev/null || exit 2
start relay-0; relay '.resting != null and .resting != "" and .lots > 0' 8 && sleep 11 && umount $R/store/lots || exit 2
sleep $((opens + 5 - $(date +%s)))
$B relay status --dir $R >said 2>&1; grep -E 'marker|mounted' said && exit 0
grep ^Lots said; relay .reachable || exit 2; sleep 10; echo "custody: $(ask alice custody $id | jq -r .verdict)"
echo "with the only $(ls drive | grep -c '\.lot$') lots on the absent disk: $($B relay drain --dir $R --timeout 10s 2>&1 | tail -1)"; exit 1
