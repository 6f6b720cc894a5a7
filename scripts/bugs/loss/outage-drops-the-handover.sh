#!/bin/bash
# True timers, one home. Bob runs two receives, and --expires has passed, so the slow one holds off the release. His way to the record nodes is down for half a minute just as the quick one ends.
# That one gives up after 10 s on the statement that hands the overtime on, yet retries its receipt until it lands. The data is deleted at once, under a download that advances (C13; record.md:
# "holds off the release ... for the others in its own home"). Right: the slow download ends with the files, as with CONTROL=1, which has no outage. Needs root, nft and setpriv.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=; CONTROL=${CONTROL:-}
trap '[ -n "$P" ] && kill -9 $P 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ D=$(as alice send "$@" --timeout 60s --json | tee "$W/sent" | tail -1 | jq -r .delivery); [ ${#D} = 64 ] || bad "the send"; }
"$B" dev up --dir net --relays 3 >/dev/null 2>&1 || bad "no network"
head -c 12000000 /dev/urandom > film; send film --to bob --expires 8s
bob(){ BATON_HOME=$W/net/users/bob exec setpriv --regid 4242 --clear-groups "$B" receive $D "$@"; }
bob --out slow --limit 170kB >slow.log 2>&1 & slow=$!
bob --out quick --limit 1MB >quick.log 2>&1 & quick=$!; P="$slow $quick"
sleep 7; kill -0 $quick || bad "too quick"
ports=$(jq -r '[.nodes[]|select(.name|startswith("record")).addr|split(":")[-1]]|join(",")' net/cluster.json)
[ -n "$CONTROL" ] || nft "add table ip cut; add chain ip cut out { type filter hook output priority 0; }; add rule ip cut out meta skgid 4242 tcp dport { $ports } reject with tcp reset" || bad nft
sleep 35; nft flush ruleset; kill -0 $slow || bad "the slow one has ended early"
wait $quick || bad "the quick one"; wait $slow; rc=$?; P=; grep '^baton:' slow.log | tail -3
[ $rc = 0 ] && cmp film slow/film && { echo "the slow download arrived"; exit 0; }
[ $rc = 3 ] || bad "exit $rc"; echo "FAULT: the data was deleted under a download that advanced"; exit 1
