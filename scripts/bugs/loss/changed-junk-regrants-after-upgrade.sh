#!/bin/bash
# No faults. Commit da7122e runs `send * --name Reel`, where the shell's * also gives Thumbs.db, and Bob is revoked after the handoff. After the upgrade
# the file manager has added to Thumbs.db, which this release never sends. The same command exits 0 with a second delivery of the very same film and
# notes, calls it "another package", and Bob receives it (S8, S10). Right: Bob stays out, as with Thumbs.db unchanged (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
NEW=${BATON:?}; OLD=${BATON_DA7122E:?}
as() { BATON_HOME=$N/users/$2 $1 "${@:3}" --timeout 60s; }
$OLD dev up --dir $N --relays 3 --users alice,bob,carol >/dev/null || exit 2
mkdir one; head -c 1000000 /dev/urandom >one/film; echo a >one/notes; echo b >one/Thumbs.db
first=$(as $OLD alice send one/* --name Reel --to bob,carol --json 2>/dev/null | jq -r 'select(.safe).delivery'); as $OLD alice revoke "$first" --to bob >/dev/null 2>&1 || exit 2
$OLD dev down --dir $N >/dev/null && $NEW dev up --dir $N >/dev/null || exit 2
[ -n "$CONTROL" ] || echo more >>one/Thumbs.db
again=$(as $NEW alice send one/* --name Reel --to bob,carol --json 2>said | jq -r .delivery); grep '^baton:' said
as $NEW bob receive "${again:-$first}" --out got >/dev/null 2>&1
cmp -s one/film got/Reel/film && { echo "the revoked recipient has:" $(ls got/Reel); exit 1; }; echo "the revoked recipient has nothing"
