#!/bin/bash
# A relay holds nothing, and rests since its volunteer has lowered --monthly-limit below what it has moved this month. docs/operators.md: told to drain, "it comes
# back for that at once". It does, but its link lets no byte through: for 30 s its own commands fail ("TLS handshake fails"), and `drain` then waits, up to 31 days,
# blaming too few ports or the record nodes. Right: the drain ends, as at 8591c22, and as with CONTROL=1, where it rests for its hours. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $R/store/lots $R/store $D/drive*; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
relay() { for _ in $(seq ${2:-60}); do [ "$($B relay status --dir $R --json 2>/dev/null | jq "$1")" = true ] && return; sleep 1; done; false; }
export TZ=UTC
$B dev up --dir $N --relays 2 >/dev/null || exit 2; head -c 130000000 /dev/urandom > f
id=$(ask alice send f --to bob --copies 2 | jq -r 'select(.safe).delivery'); as alice cancel $id >/dev/null && relay '.lots == 0' || exit 2
terms="--monthly-limit 100MB"; [ -z "$CONTROL" ] || terms="--hours $(date -d '2 hours' +%T)-$(date -d '3 hours' +%T)"
stop relay-0; $B relay set --dir $R $terms >/dev/null || exit 2
start relay-0; relay '.resting != null and .resting != ""' 10 || exit 2
{ sleep 5; $B relay status --dir $R 2>&1 | grep TLS; } &
timeout 60 $B relay drain --dir $R && exit 0
$B relay status --dir $R | grep -E '^(Lots|Month|Drain)'; exit 1
