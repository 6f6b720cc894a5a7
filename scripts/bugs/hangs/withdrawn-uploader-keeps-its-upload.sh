#!/bin/bash
# A member uploads by Alice's upload link, and is withdrawn meanwhile. Promise (docs/operators.md): a withdrawn user can't send, and its unfinished uploads are deleted.
# Right: the send ends with a refusal and the upload is deleted, as for a plain send to Alice (CONTROL=1). Ten minutes pass, at a minute in three seconds. Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
up --relays 4 --users alice,house --time-scale 20
head -c 60000000 /dev/urandom >film; as alice request north --max 1GB >link || exit 2
to="--request link"; [ -n "$CONTROL" ] && to="--to alice"
TIMEOUT=25s as house send film $to --limit 4MB >said 2>&1 & sending=$!
await "as alice inbox | grep -q uploading || ended $sending"; sleep 2; kill -0 $sending && $B network withdraw --dir $N house >/dev/null || exit 2
wait $sending; code=$?; tail -n 2 said; within 30 '! as alice inbox | grep -q uploading'
state=$(as alice inbox --json | jq -r 'select(.delivery).state'); lots=$(find $N/relay-?/store -name '*.lot' | wc -l)
echo "the send exits $code; the upload is '$state'; relays hold $lots signed lots"
[ $code != 75 ] && [ "$state" != uploading ]
