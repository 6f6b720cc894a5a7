#!/bin/bash
# True timers. A relay has the default kind of --addr, with no host, which needs a real process. The third open port holds nothing, and its drain rightly waits for another.
# Its machine restarts, and for 10 s nobody can call it, as before a router forwards the port again. It falls back to outbound-only, and takes that for proof that its port is not needed:
# the drain ends for good. The loss of two holders, which is k-1, then prevents delivery (BR2, O3; custody.md: with fewer than k open ports "a drain does not end").
# Right: it goes on waiting. CONTROL=1 blocks nothing. Needs jq and nft.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp; jobs -sp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(node $n pid); kill -9 $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { for n; do $B ${n%-*} run --dir $N/$n >>$N/$n/node.log 2>&1 & disown; done; }
$B dev up --dir $N --relays 6 --outbound-only 3 >/dev/null || exit 2
port=$(node relay-2 addr | cut -d: -f2)
stop relay-2; $B relay set --dir $N/relay-2 --capacity 1kB --addr :$port >/dev/null || exit 2; start relay-2; leaver=$!; sleep 8 # it has no room
head -c 10000 /dev/urandom > f
id=$(ask alice send f --to bob | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
$B relay drain --dir $N/relay-2 --timeout 4s >said 2>&1; rc=$?; [ $rc = 75 ] || { echo "the first drain exits $rc"; exit 2; }
kill $leaver; while [ -e /proc/$leaver/exe ]; do sleep .1; done
[ -n "$CONTROL" ] || nft "add table inet t; add chain inet t i { type filter hook input priority 0; }; add rule inet t i tcp dport $port reject with tcp reset" || exit 2
start relay-2; leaver=$!; sleep 10; nft flush ruleset; sleep 8
[ -e /proc/$leaver/exe ] && { echo "it still waits: $($B relay status --dir $N/relay-2 | grep ^Drain)"; exit 0; }
tail -4 $N/relay-2/node.log; after=$(ask alice custody $id | jq -c '{verdict,min_copies}')
stop relay-{0,1}
as bob receive $id --out out --timeout 15s >said 2>&1; rc=$?
echo "after the drain: $after; two holders then died; receive: exit $rc"
[ $rc = 0 ] && cmp f out/f || exit 1
