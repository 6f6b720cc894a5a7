#!/bin/bash
# Promise (help: relay drain): "The drain goes on if this command is interrupted"; its hint says "run the same command later". The drain then ends unwatched.
# Right: the rerun says that the folder may go, as the first run would have (CONTROL=1). Instead it exits 1 with "start it", just as for a relay that was
# stopped halfway, and the two logs end alike. Following the hint changes nothing, since the relay exits again after a second. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
await() { for _ in $(seq 200); do eval "$1" && return; sleep .3; done; echo "never: $1"; exit 2; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; await "[ ! -e /proc/$p/exe ]"; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
send() { id=$(as alice send "$@" --to bob --timeout 60s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2; }
$B dev up --dir $N --relays 4 --time-scale 20 >/dev/null || exit 2
stop relay-3; await "$B network status --dir $N 2>&1 | grep -q '^Relays  *3 up'"; head -c 3000000 /dev/urandom >film; send film
[ -z "$CONTROL" ] || { start relay-3; $B relay drain --dir $R --timeout 60s; exit; }
$B relay drain --dir $R --timeout 2s; (($? == 75)) || exit 2
start relay-3; await "[ ! -e /proc/$(node relay-0 pid)/exe ]"; sleep .5; tail -n 2 $R/node.log
$B relay drain --dir $R --timeout 20s && exit 0
timeout 30 $B relay run --dir $R; $B relay drain --dir $R --timeout 20s; code=$?
$B network withdraw --dir $N volunteer-0 || exit 2
echo "the record nodes knew that the drain had ended, but its rerun fails, and exits $code after following its hint"; exit 1
