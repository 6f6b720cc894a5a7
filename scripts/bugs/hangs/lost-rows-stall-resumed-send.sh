#!/bin/bash
# A send is killed half-way, and its journal loses its rows after their roots were signed, as on a failing disk. The file's first bytes are then changed in place.
# The relays keep lots of the old bytes, which the rerun knows nothing of: it stalls, and blames every relay (U5, S8).
# Right: the rerun ends, and Bob gets the new bytes. CONTROL=1 leaves the journal whole. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
$B dev up --dir $N --relays 4 >/dev/null || exit 2
export BATON_HOME=$N/users/alice
head -c 12000000 /dev/urandom > film
$B send film --to bob --limit 1MB --json >first 2>/dev/null & send=$!
sleep 7; kill -9 $send; wait $send 2>/dev/null
hashes=$(find $BATON_HOME -name hashes -size +0); [ -f "$hashes" ] && ! grep -q '"safe"' first || exit 2
[ -n "$CONTROL" ] || : > $hashes
head -c 2000000 /dev/urandom | dd of=film conv=notrunc status=none
began=$SECONDS; $B send film --to bob --json --timeout 30s >second 2>said; rc=$?
echo "the rerun: exit $rc after $((SECONDS - began)) s: $(grep -v hint said | tail -1 | cut -c1-300)"; [ $rc = 0 ] || exit 1
BATON_HOME=$N/users/bob $B receive "$(tail -1 second | jq -r .delivery)" --out got --timeout 60s >/dev/null 2>&1 && cmp film got/film || exit 1
