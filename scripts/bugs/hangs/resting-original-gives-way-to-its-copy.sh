#!/bin/bash
# A relay with --hours rests, and has the only copy of a delivery. Its backup is then tried out on another machine, and left running. When the hours begin it is the
# original that exits, as "the later", and the empty copy stays: the delivery is `lost` (O4: "the one that started later exits").
# Right: the copy exits, as it does when the original was at work (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $R/store/lots $R/store $D/drive; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
relay() { for _ in $(seq ${2:-60}); do [ "$($B relay status --dir $R --json 2>/dev/null | jq "$1")" = true ] && return; sleep 1; done; false; }
add() { $B network invite --dir $N --relay $2 >$1.invite 2>/dev/null && $B relay init $1.invite --dir $N/$1 --addr 127.0.0.1:$3 --capacity 10GB --uplink 1Gbit "${@:4}" >/dev/null 2>&1 && start $1; }
lots() { find $N/$1/ -name '*.lot' | wc -l; }
export TZ=UTC
$B dev up --dir $N --relays 1 >/dev/null && $B relay backup --dir $R --out backup >/dev/null || exit 2; head -c 100000 /dev/urandom > f
id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop relay-0; opens=$(($(date +%s) + 100)); from=$opens; [ -z "$CONTROL" ] || from=$((opens - 3600))
$B relay set --dir $R --hours $(date -d @$from +%T)-$(date -d @$((opens + 36000)) +%T) >/dev/null || exit 2
start relay-0; relay '.reachable or .resting != null' || exit 2; sleep 5
$B relay restore --dir $N/relay-copy --from backup >/dev/null 2>&1 && $B relay set --dir $N/relay-copy --addr 127.0.0.1:7001 >/dev/null || exit 2
start relay-copy; (($(date +%s) < opens - 20)) || exit 2; sleep $((opens + 20 - $(date +%s)))
runs() { [ -e /proc/$(cat $1.pid)/exe ] && echo runs || echo "has exited: $(grep ^baton: $1.log | head -1 | cut -c1-110)"; }
echo "the original $(runs relay-0); the later copy $(runs relay-copy); custody: $(ask alice custody $id | jq -r .verdict)"; [ "$(runs relay-0)" = runs ]
