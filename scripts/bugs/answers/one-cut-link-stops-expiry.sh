#!/bin/bash
# One record node is down, and one of the other four can't dial one other (all else works: sends, receives and edits have their quorum, and the two merge through the rest).
# That node's clock now stands, so no term ends for as long as the fault lasts: long after `--expires` the data is still there, and a recipient starts and ends a download (C13).
# The release da7122e deleted it on time. Right: it expires, and the receive exits 3. CONTROL=1 cuts no link. Needs root, nft and setpriv.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d) && cd "$W" || exit 2; P=; CONTROL=${CONTROL:-}
trap '[ -n "$P" ] && kill -9 $P 2>/dev/null; "$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
bad(){ echo "setup failed: $1"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
send(){ D=$(as alice send "$@" --timeout 60s --json | tee "$W/sent" | tail -1 | jq -r .delivery); [ ${#D} = 64 ] || bad "the send"; }
node(){ jq -r --arg n "$1" ".nodes[]|select(.name==\$n).$2" net/cluster.json; }
stop(){ local p=$(node "$1" pid); kill "$p"; while [ -e /proc/$p/exe ]; do sleep .05; done; sleep .3; }
"$B" dev up --dir net --relays 3 >/dev/null 2>&1 || bad "no network"
stop record-0; setpriv --regid 4242 --clear-groups "$B" record run --dir net/record-0 >r0.log 2>&1 & P=$!; disown
for _ in $(seq 40); do [ "$("$B" network status --dir net --json 2>/dev/null | head -1 | jq .records_up)" = 5 ] && break; sleep .5; done
stop record-4; to=$(node record-1 addr)
[ -n "$CONTROL" ] || nft "add table ip cut; add chain ip cut out { type filter hook output priority 0; }; add rule ip cut out meta skgid 4242 tcp dport ${to##*:} reject with tcp reset" || bad nft
sleep 25; echo film > f; send f --to bob --expires 5s
for i in $(seq ${WAIT:-60}); do [ "$(as alice status $D --json | jq .released)" = true ] && break; sleep 1; done
as alice status $D --json | jq -c '{standing,released,expires}'; date -u +%FT%TZ; "$B" network status --dir net 2>&1 | head -12
as bob receive $D --out got --timeout 30s >/dev/null 2>&1; rc=$?
[ $rc = 3 ] && { echo "it expired within $i s"; exit 0; }
[ $rc = 0 ] || bad "the receive exits $rc"; echo "FAULT: over $i s into a term of 5 s it has not expired, and Bob has begun and ended a download"; exit 1
