#!/bin/bash
# A relay has the only copy of a delivery, and 2 MB of its monthly limit left. `relay drain` waits, as nobody can take the lots yet. The command's own polls on loopback,
# four TLS handshakes a second, count as traffic: about 3 GB a day. They use the limit up, the relay rests for 31 days, and the delivery can't be received
# (O1, O2, BR6). Right: it arrives, as when the command is interrupted and the drain goes on by itself (CONTROL=1). Needs jq.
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
$B dev up --dir $N --relays 1 >/dev/null || exit 2; head -c 60000000 /dev/urandom > big; head -c 10000 /dev/urandom > f
old=$(ask alice send big --to bob --copies 1 | jq -r .delivery); as bob receive $old --out old >/dev/null 2>&1 && as alice cancel $old >/dev/null 2>&1 && relay '.lots == 0' || exit 2
id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
month() { $B relay status --dir $R --json | jq .month_bytes; }
limit=$((($(month) + 2000000) * 100 / 99)); stop relay-0; $B relay set --dir $R --monthly-limit ${limit}B >/dev/null || exit 2; start relay-0; relay .reachable || exit 2
before=$(month); $B relay drain --dir $R >said 2>&1 & sleep 2; [ -z "$CONTROL" ] || kill $!
sleep 200; echo "200 s of waiting cost $(($(month) - before)) bytes"; $B relay status --dir $R | grep -E '^(Roster|Month|Carried)'
as bob receive $id --out out --timeout 30s >said 2>&1 && cmp f out/f && { echo "it arrives"; exit 0; }
echo "receive: $(tail -2 said | head -1 | cut -c1-150)"; exit 1
