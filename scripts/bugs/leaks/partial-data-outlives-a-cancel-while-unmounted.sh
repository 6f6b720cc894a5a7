#!/bin/bash
# Promise U25: a watch deletes an unfinished download when its delivery is cancelled. Needs root and jq.
# The drive goes away mid-download, the sender cancels, and the drive comes back.
# Right: the partial plaintext is gone soon after the drive is back, or the watch warns of it. CONTROL=1 leaves the drive mounted.
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
send() { as "$1" send "${@:2}" --json 2>/dev/null | jq -r 'select(.safe).delivery' | grep .; }
up --relays 4
mkdir drive ingest; mount --bind drive ingest || exit 2
yes 'confidential film' | head -c 30000000 >reel; id=$(send alice reel --to bob) || exit 2
BATON_HOME=$N/users/bob $B watch --from alice --out ingest --every 1s --limit 16Mbit >log 2>&1 &
await "grep -q 'receiving [2-7][0-9]%' log"
[ -n "$CONTROL" ] || umount -l ingest || exit 2
as alice cancel $id >/dev/null || exit 2
await "grep -q ' ended:' log"
[ -n "$CONTROL" ] || mount --bind drive ingest
within 60 '! grep -rq confidential drive'; umount -l ingest; grep -v ^receiving log
left=$(grep -rl confidential drive); echo "plaintext that is left: ${left:-none}"
[ -z "$left" ] || grep -qE 'warning.*(left|partial|unfinished)' log
