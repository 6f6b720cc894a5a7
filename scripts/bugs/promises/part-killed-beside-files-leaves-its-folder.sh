#!/bin/bash
# A folder has had one part. A second `receive --only` is killed while it looks at the files that are there. The whole package then arrives, which "deletes them all" (files.md),
# but the hidden folder of that part stays, and nothing names it. CONTROL=1 kills it during its download.
. "${BUGS:?}/prelude.sh"
up --relays 3 --users alice,bob,carol,dave
mkdir -p film/frames; touch film/frames/{10000..17999}; head -c 3000000 /dev/urandom > film/f; echo notes > film/notes
id=$(as alice send film --to bob --timeout 60s --json 2>err | jq -r .delivery)
as bob receive "$id" --out in --only frames --timeout 60s >said 2>&1 || fail part
BATON_HOME=$W/net/users/bob "$B" receive "$id" --out in --only frames --only f --limit 300kB >said 2>&1 & part=$!
until [ -e in/.baton-*.partial/owner ]; do [ $SECONDS -lt 200 ] || fail "no folder"; done
[ -z "${CONTROL:-}" ] || until grep -q '^receiving' said; do [ $SECONDS -lt 200 ] || fail "no download"; sleep .1; done
kill -9 $part; wait $part 2>/dev/null
[ -n "${CONTROL:-}" ] || [ ! -e in/.baton-*.partial/tree ] || fail "the kill came too late"
as bob receive "$id" --out in --timeout 60s >said 2>&1 && diff -r film in/film || fail whole
[ "$(ls -A in)" = film ] && { echo "only the package is there"; exit 0; }
echo "FAULT: a hidden folder of $(find in/.baton-* | wc -l) entries stays, named $(grep -c partial said) times"; exit 1
