#!/bin/bash
# No faults. Bob is revoked, and the same send is run again with one small file fewer, as when a release or an --exclude skips more.
# It takes that for another package, and Bob gets the film (S10). Right: it exits 1, as with the same files (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
$B dev up --dir $N --relays 3 >/dev/null || exit 2
mkdir reel; head -c 300000 /dev/urandom > reel/film; echo a > reel/notes
id=$(as alice send reel --to bob --json 2>/dev/null | jq -r 'select(.safe).delivery'); as alice revoke "$id" --to bob >/dev/null 2>&1 || exit 2
[ -n "$CONTROL" ] || rm reel/notes
as alice send reel --to bob >/dev/null 2>said; rc=$?; echo "exit $rc: $(grep '^baton:' said | head -1)"
[ $rc = 1 ] && grep -q 'you have revoked' said || exit 1
