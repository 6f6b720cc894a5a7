#!/bin/bash
# An invite key signs a shared invite after its backup, and closes it unused with `withdraw --unused`, as after a leak. Its folder is lost and restored.
# Its next shared invite exits 0, but nobody can join by it (O9: `restore` learns what was withdrawn). Right: it works, as on da7122e, or with a plain
# `withdraw` (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir n >/dev/null; cd /; rm -rf $D' EXIT
$B dev up --dir n --relays 3 >/dev/null && key=$($B network inviter --dir guild n/network.json) || exit 2
$B network change --dir n --add-inviter guild=$key --roles user >/dev/null; for i in 0 1 2 3 4; do $B record approve --dir n/record-$i n/next.json >/dev/null; done
for _ in $(seq 60); do $B network status --dir n --json 2>/dev/null | jq -e '.epoch == 1 and .records_up == 5' >/dev/null && break; sleep .5; done
$B network backup --dir guild --out backup >/dev/null && $B network invite --dir guild --user leaked --count 5 >/dev/null 2>&1 || exit 2
unused=--unused; [ -z "$CONTROL" ] || unused=
$B network withdraw --dir guild leaked $unused >/dev/null 2>&1 && $B network restore --dir restored --from backup >/dev/null 2>&1 || exit 2
$B network invite --dir restored --user school --count 5 >invite 2>/dev/null || exit 2
BATON_HOME=$D/pupil $B join invite --timeout 20s >said 2>&1; rc=$?; echo "join: exit $rc $(grep -m1 '^baton:' said)"; [ $rc = 0 ]
