#!/bin/bash
# Promise U25: a watch deletes an unfinished download when its delivery is cancelled. Needs root and jq.
# The drive goes away mid-download, the sender cancels, and the drive comes back.
# Right: the partial plaintext is gone soon after the drive is back, or the watch warns of it. CONTROL=1 leaves the drive mounted.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s; }
send() { as "$1" send "${@:2}" --json 2>/dev/null | jq -er 'select(.safe).delivery'; }
$B dev up --dir $N --relays 4 >/dev/null || exit 2
await() { for _ in $(seq 300); do grep -q "$1" log && return; sleep .1; done; cat log; exit 2; }
mkdir drive ingest; mount --bind drive ingest || exit 2
yes 'confidential film' | head -c 30000000 >reel; id=$(send alice reel --to bob) || exit 2
BATON_HOME=$N/users/bob $B watch --from alice --out ingest --every 1s --limit 16Mbit >log 2>&1 &
await 'receiving [2-7][0-9]%'
[ -n "$CONTROL" ] || umount -l ingest || exit 2
as alice cancel $id >/dev/null || exit 2
for _ in $(seq 90); do grep -q ' ended:' log && break; sleep 1; done; await ' ended:'
[ -n "$CONTROL" ] || mount --bind drive ingest
sleep 15; umount -l ingest; grep -v ^receiving log
left=$(grep -rl confidential drive); echo "plaintext that is left: ${left:-none}"
[ -z "$left" ] || grep -qE 'warning.*(left|partial|unfinished)' log
