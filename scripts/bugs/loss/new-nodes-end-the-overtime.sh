#!/bin/bash
# Bob's download advances past --expires. Meanwhile the record moves to five new nodes, which were started 3 s before the approvals. They delete the data
# under the download (C13, O11). Right: it ends with the files, as when the approvals come first and the nodes start then (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -p); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 120s; }
approve() { for i in 0 1 2 3 4; do $B record approve --dir $N/record-$i $N/next.json >/dev/null || exit 2; done; }
$B dev up --dir $N --relays 3 --users alice,bob >/dev/null || exit 2
for i in 0 1 2 3 4; do
	change+=(--add "$($B record init --dir new$i --addr 127.0.0.1:700$i 2>/dev/null)" --remove "$(jq -r ".nodes[]|select(.name==\"record-$i\").addr" $N/cluster.json)")
done
$B network change --dir $N "${change[@]}" >/dev/null || exit 2
mkdir d; head -c 3000000 /dev/urandom > d/film
id=$(as alice send d --to bob --expires 4s --json 2>/dev/null | tail -1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
BATON_HOME=$N/users/bob $B receive $id --out slow --limit 50kB >said 2>&1 & slow=$!
sleep 8; as alice status $id --json | jq -e '.released | not' >/dev/null || exit 2
[ -z "$CONTROL" ] || { sleep 3; approve; }
for i in 0 1 2 3 4; do $B record run --dir new$i --network $N/next.json >log$i 2>&1 & done
[ -n "$CONTROL" ] || { sleep 3; approve; }
wait $slow; rc=$?; grep -q 'caught up' log0 || exit 2
echo "the download exits $rc; $(grep -m1 '^baton:' said | cut -c1-150)"; grep -h 'caught up\|delivery released' log0
[ $rc = 0 ] && cmp d/film slow/d/film || exit 1
