#!/bin/bash
# A `receive --only` is killed while it prepares the destination. The whole package then arrives there, which "deletes them all" (files.md), but that part's
# hidden folder stays, with its empty folders, and nothing names it. Right: it is deleted, as after a kill during the download (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=120s
up --relays 3
mkdir -p film/frames; echo notes > film/notes; mkdir film/frames/{1000..3999}; head -c 5000000 /dev/urandom > film/frames/f
id=$(as alice send film --to bob --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
BATON_HOME=$N/users/bob $B receive $id --out in --only frames --limit 500kB >said 2>&1 & part=$!
until [ -e in/.baton-*.partial/*/film/frames/1010 ]; do [ $SECONDS -lt 200 ] || exit 2; done
[ -z "$CONTROL" ] || until grep -q '^receiving' said; do [ $SECONDS -lt 200 ] || exit 2; sleep .1; done
kill -9 $part; wait $part 2>/dev/null
[ -n "$CONTROL" ] || ! grep -q '^receiving' said || { echo "the kill came too late"; exit 2; }
as bob receive $id --out in >said 2>&1 && diff -r film in/film || exit 2
[ "$(ls -A in)" = film ] && { echo "right: only the package is there"; exit 0; }
echo "the whole package has arrived, and a hidden folder of $(find in/.baton-* | wc -l) entries stays, which the receive names $(grep -c partial said) times"; exit 1
