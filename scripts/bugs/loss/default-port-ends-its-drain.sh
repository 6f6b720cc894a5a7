#!/bin/bash
# True timers. A relay has the default kind of --addr, with no host, which needs a real process. The third open port holds nothing, and its drain rightly waits for another.
# Its machine restarts, and for 10 s nobody can call it, as before a router forwards the port again. It falls back to outbound-only, and takes that for proof that its port is not needed:
# the drain ends for good. The loss of two holders, which is k-1, then prevents delivery (BR2, O3; custody.md: with fewer than k open ports "a drain does not end").
# Right: it goes on waiting. CONTROL=1 blocks nothing. Needs jq and nft.
. "${BUGS:?}/prelude.sh"
start() { for n; do $B ${n%-*} run --dir $N/$n >>$N/$n/node.log 2>&1 & disown; done; }
up --relays 6 --outbound-only 3
port=$(node relay-2 addr | cut -d: -f2)
crash relay-2; $B relay set --dir $N/relay-2 --capacity 1kB --addr :$port >/dev/null || exit 2; start relay-2; leaver=$!; sleep 8 # it has no room
head -c 10000 /dev/urandom > f
id=$(ask alice send f --to bob | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
$B relay drain --dir $N/relay-2 --timeout 4s >said 2>&1; rc=$?; [ $rc = 75 ] || { echo "the first drain exits $rc"; exit 2; }
kill $leaver; await "ended $leaver"
[ -n "$CONTROL" ] || nft "add table inet t; add chain inet t i { type filter hook input priority 0; }; add rule inet t i tcp dport $port reject with tcp reset" || exit 2
start relay-2; leaver=$!; sleep 10; nft flush ruleset; sleep 8
[ -e /proc/$leaver/exe ] && { echo "it still waits: $($B relay status --dir $N/relay-2 | grep ^Drain)"; exit 0; }
tail -4 $N/relay-2/node.log; after=$(ask alice custody $id | jq -c '{verdict,min_copies}')
crash relay-{0,1}
as bob receive $id --out out --timeout 15s >said 2>&1; rc=$?
echo "after the drain: $after; two holders then died; receive: exit $rc"
[ $rc = 0 ] && cmp f out/f || exit 1
