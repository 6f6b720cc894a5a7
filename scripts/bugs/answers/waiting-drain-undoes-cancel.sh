#!/bin/bash
# `relay drain` waits in one terminal. In another the volunteer runs `drain --cancel`, is told that the relay "is an ordinary one" after a restart, and restarts
# it. The waiting command has put the order back within 250 ms, so the relay drains on, and exits once others have its lots (O3: "until --cancel"; operators.md:
# "To stay after all, run drain --cancel and restart"). Right: it is an ordinary one, as when the first command was interrupted (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $R/store/lots $R/store $D/drive; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
relay() { for _ in $(seq ${2:-60}); do [ "$($B relay status --dir $R --json 2>/dev/null | jq "$1")" = true ] && return; sleep 1; done; false; }
$B dev up --dir $N --relays 3 >/dev/null || exit 2; head -c 100000 /dev/urandom > f
[ -n "$(ask alice send f --to bob | jq -r 'select(.safe).delivery')" ] || exit 2
$B relay drain --dir $R >waiting 2>&1 & first=$!; relay .draining && sleep 3 || exit 2 # no fourth relay takes the lots yet
[ -z "$CONTROL" ] || { kill $first; wait $first; }
$B relay drain --dir $R --cancel || exit 2
sleep 2; stop relay-0; sleep 3; kill $first 2>/dev/null; start relay-0; relay .reachable || exit 2
relay '.draining | not' 1 && { echo "it is an ordinary one"; exit 0; }
echo "after the cancel and a restart: $($B relay status --dir $R | grep ^Drain)"; exit 1
