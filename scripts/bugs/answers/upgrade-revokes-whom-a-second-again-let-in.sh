#!/bin/bash
# Promise: a send that the last release has begun resumes after the upgrade, and a rerun makes no edit. Alice revokes Bob in version 1, and lets
# him into version 2 with --again. The last release makes her give --again for version 3 too. That send is killed; she upgrades, and runs it again.
# Right: Bob gets version 3, as when the last release runs it again (CONTROL=1). HOUSE=1 gives a revoked house a new link instead. Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
NEW=${BATON:?}; B=${BATON_9F0F77B:?}
send() { as alice send reel "$@" --json 2>said | tee result | jq -r 'select(.safe).delivery' | grep .; }
$NEW dev up --dir $N --format 2 --relays 4 --users alice,bob,carol >/dev/null || exit 2
mkdir reel; head -c 100000 /dev/urandom >reel/film
if [ "$HOUSE" ]; then
  who=North; v1=$(send --to carol --to-link North) || exit 2
  as guest receive $(jq -r 'select(.safe).links[0].link' result) --out in >/dev/null 2>&1 || exit 2
  echo 2 >reel/notes; v2=$(send --replaces $v1) && as alice revoke $v2 --to North >/dev/null 2>&1 || exit 2
  third="--replaces $v2 --to carol --to-link North --again"
else
  who=bob; v1=$(send --to bob,carol) && as alice revoke $v1 --to bob >/dev/null || exit 2
  echo 2 >reel/notes; v2=$(send --replaces $v1 --to bob,carol --again) || exit 2
  third="--replaces $v2 --to bob,carol --again"
fi
head -c 3000000 /dev/urandom >reel/scene
BATON_HOME=$N/users/alice $B send reel $third --limit 50kB >/dev/null 2>&1 & sending=$!
standing() { as alice sent --json 2>/dev/null | jq -r "select(.version == 3).recipients[]? | select(.name == \"$who\").standing"; }
until [ "$(standing)" = waiting ]; do ((SECONDS < 200)) || { kill $sending; exit 2; }; sleep 0.1; done
kill -9 $sending; wait $sending 2>/dev/null && exit 2
[ "$CONTROL" ] || B=$NEW
send $third >/dev/null || exit 2
grep warning said
case $(standing) in
  waiting) echo "version 3 is for $who"; exit 0 ;;
  revoked) echo "the rerun has revoked $who in version 3, although it names $who with --again and nobody has revoked since"; exit 1 ;;
esac
exit 2
