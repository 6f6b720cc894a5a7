#!/bin/bash
# A relay of a dev network is given --hours that are not now. After `dev down`, `dev up` waits for it to be listed until those hours, and says nothing; when it is
# interrupted it stops the whole network (O18: "restarts a stopped network as it was"). Right: it returns, as it does within the hours (CONTROL=1).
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
$B dev up --dir $N --relays 4 >/dev/null || exit 2; from='+2 hours'; [ -z "$CONTROL" ] || from='-2 hours'
$B relay set --dir $R --hours $(date -d "$from" +%R)-$(date -d '+9 hours' +%R) >/dev/null && $B dev down --dir $N >/dev/null || exit 2
timeout 60 $B dev up --dir $N >/dev/null && { echo "it is up"; exit 0; }; echo "dev up has not returned in 60 s: $(grep -o 'msg=resting.*' $R/node.log | tail -1)"; exit 1
