#!/bin/bash
# No faults. With --keep 0, `status` says "the data is deleted within 30 minutes of the last receipt". Bob receives 6 MB, and signs.
# Right: the relays have deleted it a fifth later than `status` says, as the last release does (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
[ -z "$CONTROL" ] || B=${BATON_9F0F77B:?}
lots() { find $N -name '*.lot' | wc -l; }
up --relays 3 --time-scale 60 # a minute takes a second
head -c 6000000 /dev/urandom >film
id=$(as alice send film --to bob --keep 0 --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
said=$(as alice status $id | grep -oP 'deleted within \K[0-9]+(?= minutes)') || { echo "status names no limit"; exit 0; }
as bob receive $id --out got --limit 3MB >/dev/null 2>&1 || exit 2; signed=$SECONDS
while (($(lots) && SECONDS - signed < 90)); do sleep .5; done; took=$((SECONDS - signed))
echo "status says within $said minutes, and the data is deleted after $took"; ((took <= said * 6 / 5))
