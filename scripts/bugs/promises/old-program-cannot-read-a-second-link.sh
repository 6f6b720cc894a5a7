#!/bin/bash
# The network is upgraded, and Alice still runs commit 2609d00. Bob signs, and then uses a link of the same delivery. Her `status` can no longer
# read the record (older programs keep working during an upgrade). Right: it answers, as it does if he uses the link first (CONTROL=1). Needs jq.
B=${BATON:?}; OLD=${BATON_2609D00:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$2 $1 "${@:3}"; }
$OLD dev up --dir $N --relays 3 >/dev/null && $OLD dev down --dir $N >/dev/null || exit 2
for n in record-{0..4} relay-{0..2}; do $B ${n%-*} run --dir $N/$n >log-$n 2>&1 & done
echo a > f; as $OLD alice send f --to bob --to-link Archive --json --timeout 60s 2>/dev/null | tail -1 > sent
id=$(jq -r .delivery sent); [ ${#id} = 64 ] || exit 2
[ -n "$CONTROL" ] || as $B bob receive $id --out first --timeout 60s >/dev/null 2>&1 || exit 2
as $B bob receive "$(jq -r '.links[0].link' sent)" --out second --timeout 60s >/dev/null 2>&1 || exit 2
as $OLD alice status $id --timeout 15s >said 2>&1; rc=$?
echo "status exits $rc; $(grep -m1 '^baton:' said | cut -c1-150)"; [ $rc = 0 ] || exit 1
