#!/bin/bash
# No faults. Promise (docs/versions.md): if you remove a deputy during the upload, the send revokes those whom it has inherited from her, and so no others.
# Alice sends with a link for North. Her deputy adds a link for South. Neither is used yet. Alice removes the deputy while a correction uploads.
# Right: the correction has a link for North, as when the deputy added a person (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
send() { as alice send "$@" --json 2>said | tee out | jq -r 'select(.safe).delivery'; grep '^baton:' said >&2; }
$B dev up --dir $N --relays 4 --users alice,bob,carol,dave,dora >/dev/null || exit 2
begin() { # starts a slow send as $pid, whose delivery is $new
  : >log; BATON_HOME=$N/users/alice $B send "$@" --limit 400kB --timeout 90s >sent 2>log & pid=$!
  until grep -q ^uploading log; do kill -0 $pid || { cat log; exit 2; }; sleep .1; done
  sleep 2; new=$(awk '/^delivery /{print $2; exit}' log)
}
mkdir reel; head -c 1000000 /dev/urandom >reel/film
as alice deputy add dora >/dev/null || exit 2
v1=$(send reel --to bob --to-link North); [ -n "$v1" ] || exit 2
if [ -n "$CONTROL" ]; then as dora add $v1 --to carol; else as dora add $v1 --to-link South; fi >/dev/null || exit 2
head -c 4000000 /dev/urandom >reel/new; begin reel --replaces $v1
as alice deputy remove dora || exit 2
wait $pid || exit 2; grep ^baton: log
as alice status $new | grep North | tee line; [ -s line ] || exit 2
grep -q revoked line || { echo "Alice's own link stands"; exit 0; }
echo "the send has revoked Alice's own link for North as the deputy's"; exit 1
