#!/bin/bash
# Promise: a rerun makes no edit, also after an upgrade.
# With the last release, Alice revokes the team Sound in version 1, and begins version 2 for it with --again. She stops that, upgrades and runs it again.
# Right: Bob receives version 2 for Sound, as when this build began it (CONTROL=1). Needs jq.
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
NEW=$B; [ -n "$CONTROL" ] || B=${BATON_9F0F77B:?}
mkdir reel; head -c 1000000 /dev/urandom >reel/film
v1=$(send reel --to carol --to-any Sound=bob,dave); [ -n "$v1" ] || exit 2
as alice revoke $v1 --to Sound >/dev/null || exit 2
head -c 4000000 /dev/urandom >reel/new; second=(reel --replaces $v1 --to carol --to-any Sound=bob,dave --again)
begin "${second[@]}"; kill $pid; wait $pid
B=$NEW; v2=$(send "${second[@]}"); [ -n "$v2" ] || exit 2
as bob receive $v2 --out got >/dev/null && { echo "Sound has version 2"; exit 0; }
grep -q 'revoked during' said || exit 2
echo "the rerun has revoked the team that --again had let in"; exit 1
