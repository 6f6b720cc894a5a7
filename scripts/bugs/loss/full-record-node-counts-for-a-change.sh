#!/bin/bash
# One record node's disk is full, which five bear. Then a change is approved: first by that node and two others, and then, in a new network, by all, with a slip in another
# node's address. The full node is counted, and the network is left without a working quorum (O11). Right: sends go on, and each change takes effect once the disk
# has room. CONTROL=1 leaves the disk alone. Needs jq.
. "${BUGS:?}/prelude.sh"
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" n/cluster.json; }
status() { for _ in $(seq 120); do $B network status --dir n --json 2>/dev/null | jq "$1" | grep -qx true && return; sleep .5; done; false; }
approve() { $B record approve --dir $1 n/next.json >/dev/null 2>&1 || exit 2; }
play() (
	D=$(mktemp -d); cd $D || exit 2
	trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir n >/dev/null' EXIT
	$B dev up --dir n --relays 3 >/dev/null || exit 2
	p=$(node record-0 pid); kill $p; await "ended $p"
	mkdir disk && mount -t tmpfs -o size=40m disk disk && cp -a n/record-0 disk/ || exit 2
	$B record run --dir disk/record-0 >node.log 2>&1 &
	status '.records_up == 5' || exit 2
	if [ $1 = approval ]; then others="1 2"; change="--new-spare spare"; else others="1 2 3 4"; change="--add $(node record-1 id)@127.0.0.1:9001"; fi
	$B network change --dir n $change >/dev/null 2>&1 || exit 2; approve disk/record-0
	[ -n "$CONTROL" ] || { cat /dev/zero >disk/fill 2>/dev/null; status '.records_up == 4'; } || exit 2
	for i in $others; do approve n/record-$i; done; sleep 5
	$B network status --dir n 2>&1 | grep -A2 ^Next | cut -c1-150
	echo a >f; BATON_HOME=n/users/alice $B send f --to bob --timeout 30s >/dev/null 2>&1 || { echo "$1: the send exits $?"; exit 1; }
	rm -f disk/fill; status '.epoch == 1 and .records_up >= 4' || { echo "$1: the change never takes effect"; exit 1; }
	echo "$1: the send is done, and then the change"
)
play approval; first=$?; play address; second=$?
[ $first != 1 ] && [ $second != 1 ] && exit $((first | second)); exit 1
