#!/bin/bash
# A receipt means that every file has the sender's bytes. The drive has no change times (exFAT, here bindfs).
# After baton's last read, while the first file gets its final name, another program writes to the second and sets its time back.
# Right: the receive fails or mends the file, as on a drive with change times (CONTROL=1). Needs bindfs and strace.
. "${BUGS:?}/prelude.sh"
up --relays 3
mkdir -p disk/film card film; head -c 100000 /dev/urandom >film/reel; echo first >film/notes
if [ "${CONTROL:-}" = 1 ]; then mount --bind disk card; else bindfs --ctime-from-mtime disk card; fi || fail mount
id=$(BATON_HOME=net/users/alice "$B" send film --to bob --json 2>/dev/null | jq -r 'select(.safe).delivery' | grep .) || fail send
BATON_HOME=net/users/bob strace -f -o trace -P "$W/card/film" -e trace=renameat,renameat2 -e inject=renameat,renameat2:delay_enter=5s \
  "$B" receive $id --out card --timeout 60s >log 2>&1 & receive=$!
until grep -qs rename trace; do kill -0 $receive || fail "no move: $(tail -2 log)"; sleep .05; done
staged=$(echo card/.baton-*/tree/film/reel)
printf TAG | dd of="$staged" conv=notrunc,nocreat status=none && touch -c -r film/reel "$staged" || fail "the write came too late"
wait $receive; rc=$?
[ $rc = 0 ] && ! cmp -s film/reel card/film/reel && { echo "FAULT: the receipt is signed for a changed file"; exit 1; }
echo "exit $rc, and no receipt is signed for a changed file"
