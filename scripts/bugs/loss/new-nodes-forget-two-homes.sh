#!/bin/bash
# Bob's slow download is past --expires and paused for a minute, and he receives the package in a second home. Then the record nodes get new disks, one after
# the other. The new stores don't know that there were two homes, and the data is deleted under the slow download (C13).
# Right: it ends with the files, as when the nodes keep their disks (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 120s; }
$B dev up --dir $N --relays 3 --users alice,bob,carol >/dev/null || exit 2
mkdir d; head -c 6000000 /dev/urandom > d/film; cp -a $N/users/bob $N/users/laptop
id=$(as alice send d --to bob,carol --expires 8s --json 2>/dev/null | tail -1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
BATON_HOME=$N/users/bob $B receive $id --out slow --limit 300kB >said 2>&1 & slow=$!
sleep 9; kill -STOP $slow || exit 2
as laptop receive $id --out quick >/dev/null 2>&1 || exit 2
for i in 0 1 2 3 4; do
	p=$(jq -r ".nodes[]|select(.name==\"record-$i\").pid" $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; sleep .3
	[ -n "$CONTROL" ] || find $N/record-$i -name record.db -delete
	$B record run --dir $N/record-$i >log$i 2>&1 &
	for _ in $(seq 300); do grep -q 'caught up' log$i && continue 2; sleep .1; done; exit 2
done
sleep 15; released=$(as alice status $id --json | jq .released)
kill -CONT $slow; wait $slow; rc=$?
echo "released: $released; the slow download exits $rc; $(grep -m1 '^baton:' said | cut -c1-150)"
[ $rc = 0 ] && [ "$released" != true ] && cmp d/film slow/d/film || exit 1
