#!/bin/bash
# A receipt means that every file has the sender's bytes. To free space, someone empties the deleted files that are still open, by their paths in /proc.
# baton writes a large file through such a name. Right: the receive fails or mends the file. CONTROL=1 truncates nothing. Needs python3.
. "${BUGS:?}/prelude.sh"
up --relays 3
head -c 30000000 /dev/urandom >film
id=$(BATON_HOME=net/users/alice "$B" send film --to bob --json 2>/dev/null | jq -r 'select(.safe).delivery' | grep .) || fail send
BATON_HOME=net/users/bob "$B" receive $id --out out --limit 4MB --timeout 60s >log 2>&1 & receive=$!
until cmp -s -n 1000000 film out/.baton-*/tree/film; do kill -0 $receive || fail "no download: $(tail -2 log)"; sleep .05; done
open=$(find /proc/$receive/fd -lname "$W/out/*(deleted)" | head -1); [ -n "$open" ] || { echo "this file system has no guard, so the file is read back"; exit 0; }
[ "${CONTROL:-}" = 1 ] || python3 -c 'import os, sys; os.truncate(sys.argv[1], 0)' "$open" || fail truncate
wait $receive; rc=$?; tail -5 log
[ $rc = 0 ] && ! cmp -s film out/film && { echo "FAULT: the receipt is signed for a changed file"; exit 1; }
echo "exit $rc, and no receipt is signed for a changed file"
