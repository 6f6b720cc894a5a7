#!/bin/bash
# A member uploads by Alice's upload link, and is withdrawn meanwhile. Promise (docs/operators.md): a withdrawn user can't send, and its unfinished uploads are deleted.
# Right: the send ends with a refusal and the upload is deleted, as for a plain send to Alice (CONTROL=1). Ten minutes pass, at a minute in three seconds. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout ${T:-30s}; }
$B dev up --dir $N --relays 4 --users alice,house --time-scale 20 >/dev/null || exit 2
head -c 60000000 /dev/urandom >film; as alice request north --max 1GB >link || exit 2
to="--request link"; [ -n "$CONTROL" ] && to="--to alice"
T=25s as house send film $to --limit 4MB >said 2>&1 & sending=$!
sleep 4; as alice inbox | grep -q uploading && $B network withdraw --dir $N house >/dev/null || exit 2
wait $sending; code=$?; tail -n 2 said; sleep 5
state=$(as alice inbox --json | jq -r 'select(.delivery).state'); lots=$(find $N/relay-?/store -name '*.lot' | wc -l)
echo "the send exits $code; the upload is '$state'; relays hold $lots signed lots"
[ $code != 75 ] && [ "$state" != uploading ]
