#!/bin/bash
# Version 1 hands a package off to Bob and Carol, and everything is upgraded. Bob's `inbox` shows Carol (a recipient learns of no other).
# Right: it shows only him, as for a delivery that this version has sent (CONTROL=1). Needs jq.
B=${BATON:?}; OLD=${BATON_3108EDA:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $OLD dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
[ -z "$CONTROL" ] || OLD=$B
$OLD dev up --dir $N --relays 3 --users alice,bob,carol >/dev/null || exit 2
echo a > f; id=$(BATON_HOME=$N/users/alice $OLD send f --to bob,carol --json --timeout 60s 2>/dev/null | tail -1 | jq -r .delivery); [ ${#id} = 64 ] || exit 2
$OLD dev down --dir $N >/dev/null || exit 2
for i in 0 1 2 3 4; do $B record run --dir $N/record-$i >log-$i 2>&1 & done
shown=$(BATON_HOME=$N/users/bob $B inbox --json --timeout 60s 2>/dev/null | jq -s 'flatten | .[0].recipients | length'); [ "$shown" -ge 1 ] || exit 2
echo "Bob is shown $shown recipients"; [ $shown = 1 ]
