#!/bin/bash
# A receive runs out of descriptors half-way (prlimit lowers its limit, as when a program that embeds it opens many files). That passes by
# itself, and a rerun ends well, but `failed` is put on record, which is for what no waiting cures.
# Right: the record does not say `failed`. CONTROL=1 leaves the limit. Needs jq and prlimit.
. "${BUGS:?}/prelude.sh"
up --relays 3
mkdir reel; head -c 6000000 /dev/urandom | split -b 10000 -a 3 - reel/f
id=$(as alice send reel --to bob --json --timeout 60s 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
BATON_HOME=$N/users/bob $B receive $id --out got --limit 600kB --timeout 20s >/dev/null 2>said & receive=$!
await "grep -q ^receiving said || ended $receive"; sleep 3; [ -n "$CONTROL" ] || prlimit --pid $receive --nofile=8:8 || exit 2
wait $receive; rc=$?; state=$(as alice status $id --json | jq -r '.recipients[0].state')
echo "exit $rc: $(grep '^baton:' said | head -1 | cut -c1-200); on record: $state"
[ $rc != 0 ] || [ -n "$CONTROL" ] || exit 2
[ "$state" != failed ] && as bob receive $id --out got --timeout 60s >/dev/null 2>&1 && diff -r reel got/reel || exit 1
