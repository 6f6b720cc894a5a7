#!/bin/bash
# A relay has a monthly limit of 200 MB, and holds a package of 20 MB. Bob downloads it again and again, before Carol has begun.
# Right: Carol still gets it, as when Bob downloads it once (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $mine; $B dev down --dir $N >/dev/null; wait; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 20s; }
$B dev up --dir $N --relays 1 --users alice,bob,carol >/dev/null || exit 2
head -c 20000000 /dev/urandom >film
id=$(as alice send film --to bob,carol --copies 1 --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
p=$(jq -r '.nodes[]|select(.role=="relay").pid' $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; sleep .5
$B relay run --dir $N/relay-0 --monthly-limit 200MB >log 2>&1 & mine=$!
downloads=0
while ((downloads < (${CONTROL:-0} ? 1 : 12))) && as bob receive $id --out bobs >/dev/null 2>&1; do ((++downloads)); rm -rf bobs; done
((downloads)) || exit 2
as carol receive $id --out carols >/dev/null 2>&1
cmp -s film carols/film && { echo "Carol gets the package after $downloads downloads by Bob"; exit 0; }
grep -q 'monthly limit' log || exit 2
echo "$downloads downloads by Bob used up the relay's month, and Carol gets nothing"; exit 1
