#!/bin/bash
# No faults. Promises (docs/versions.md): a deputy's `add` to another version gives a revoked person that version; an edit that exits 0 is in effect.
# While version 2 uploads, the deputy revokes Bob in version 1, which carries over. She then adds him to version 2.
# Right: Bob receives version 2, as when Alice adds him (CONTROL=1); or the `add` is refused. Needs jq.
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
v1=$(send reel --to bob,carol); [ -n "$v1" ] || exit 2
head -c 4000000 /dev/urandom >reel/new; begin reel --replaces $v1
as dora revoke $v1 --to bob >/dev/null || exit 2
who=dora; [ -z "$CONTROL" ] || who=alice
as $who add $new --to bob || { echo "the add is refused"; exit 0; }
kill -0 $pid && wait $pid || exit 2; grep ^baton: log
as bob receive $new --out got >/dev/null && { echo "Bob has version 2"; exit 0; }
as alice status $new | grep -q 'bob.*revoked' || exit 2
echo "the send has revoked Bob again, after the deputy's later add exited 0"; exit 1
