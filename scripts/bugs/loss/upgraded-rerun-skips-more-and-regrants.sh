#!/bin/bash
# No faults. Commit da7122e runs `send * --name Reel` where the shell's * also gives Thumbs.db, and sends that file. The upgraded program skips it, so
# the same command on the same files takes the source for changed. (1) Bob was revoked after the handoff: the rerun exits 0 with a second delivery, and
# he receives the film (S8, S10). (2) A half-done upload is cancelled, and begins from nothing (G1: half-done sends open as they are).
# Right: Bob stays out, and the upload resumes, as with no Thumbs.db (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
NEW=${BATON:?}; OLD=${BATON_DA7122E:?}
as() { BATON_HOME=$N/users/$2 $1 "${@:3}" --timeout 60s; }
$OLD dev up --dir $N --relays 3 --users alice,bob,carol >/dev/null || exit 2
for d in one two; do mkdir $d; head -c 6000000 /dev/urandom >$d/film; echo a >$d/notes; [ -n "$CONTROL" ] || echo b >$d/Thumbs.db; done
first=$(as $OLD alice send one/* --name Reel --to bob,carol --json 2>/dev/null | jq -r 'select(.safe).delivery'); as $OLD alice revoke "$first" --to bob >/dev/null 2>&1 || exit 2
BATON_HOME=$N/users/alice $OLD send two/* --name Other --to carol --limit 500kB >/dev/null 2>begun & sleep 8; kill $!; wait $!
half=$(awk '/^delivery/ {print $2}' begun); [ -n "$half" ] || exit 2
$OLD dev down --dir $N >/dev/null && $NEW dev up --dir $N >/dev/null || exit 2
again=$(as $NEW alice send one/* --name Reel --to bob,carol --json 2>said | jq -r .delivery); grep '^baton:' said
as $NEW bob receive "${again:-$first}" --out got >/dev/null 2>&1; cmp -s one/film got/Reel/film && bob=yes || bob=no
resumed=$(as $NEW alice send two/* --name Other --to carol --json 2>said | jq -r .delivery); grep '^baton:' said
echo "the revoked recipient has the film: $bob; the half-done upload is $(as $NEW alice status $half --json | jq -r .state)"
[ $bob = no ] && [ "$resumed" = $half ]
