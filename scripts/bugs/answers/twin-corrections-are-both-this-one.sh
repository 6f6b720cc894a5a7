#!/bin/bash
# docs/versions.md: two corrections that are uploaded at the same time have the same number, and the report says who has which version.
# Carol signs for one of them. Right: the report of the other does not list her beside "this one". CONTROL=1 sends them one after the other.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
send(){ as alice send "$@" --json | jq -r 'select(.safe).delivery' | grep .; }
up --relays 4 --users alice,bob,carol
rnd 1000 a/film; rnd 3000000 b/film; rnd 1000 c/film; V1=$(send a/film --to bob,carol) || fail version 1
if control; then other=$(send c/film --replaces $V1) && ours=$(send b/film --replaces $other) || fail versions
else
  BATON_HOME=$W/net/users/alice "$B" send b/film --replaces $V1 --limit 500kB --json >sent 2>log & pid=$!
  for _ in $(seq 200); do grep -q '^uploading' log && break; sleep .1; done
  kill -STOP $pid; other=$(send c/film --replaces $V1); kill -CONT $pid
  wait $pid && ours=$(jq -er .delivery sent) && [ -n "$other" ] || fail twins
fi
as carol receive $other --out in >/dev/null && as alice report $ours --out r.html || fail report
grep ', this one' r.html | sed 's/<[^>]*>/ /g' | tee marked
grep -q carol marked || { echo "only the report's own delivery is this one"; exit 0; }
echo "FAULT: the report calls both deliveries \"this one\", and so lists Carol as having signed for it"; exit 1
