#!/bin/bash
# No faults. Promise: `revoke` of a person takes that person off; no delivery is lost to a good recipient.
# Version 1 is for the team Sound, which is Bob. Dave takes his job, so version 2 is for Sound=dave. During its upload Alice revokes Bob in version 1.
# Right: Dave receives version 2, as when Sound also had Carol in version 1 (CONTROL=1). Needs jq.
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
v1=$(send reel --to dora --to-any Sound=bob${CONTROL:+,carol}); [ -n "$v1" ] || exit 2
head -c 4000000 /dev/urandom >reel/new; begin reel --replaces $v1 --to dora --to-any Sound=dave
as alice revoke $v1 --to bob >/dev/null || exit 2
kill -0 $pid && wait $pid || exit 2; grep ^baton: log
as dave receive $new --out got >/dev/null && { echo "Dave has version 2"; exit 0; }
as alice status $new | grep -q 'revoked' || exit 2
echo "revoking Bob in version 1 has revoked Dave in version 2"; exit 1
