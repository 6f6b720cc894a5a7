#!/bin/bash
# Promise: once a recipient is told "complete", the receipt is stored permanently.
# A job renames a copy over each record.db, on disks with no room for one more. Bob, who has the files already, signs, is refused, and tries again.
# Right: Bob is not told "complete", or the receipt is there after a restart. CONTROL=1 runs no such job. Needs jq.
. "${BUGS:?}/prelude.sh"
$B dev up --dir $N --relays 3 >/dev/null && $B dev down --dir $N >/dev/null || exit 2
for store in $N/record-?/store; do
  mv $store $store.was && mkdir $store && mount -t tmpfs -o size=8M disk $store && cp -a $store.was/. $store || exit 2
done
up
mkdir film out; head -c 1000000 /dev/urandom >film/picture; echo sound >film/sound; cp -a film out
id=$(as alice send film --to bob --json --timeout 60s 2>/dev/null | tail -1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
as bob receive $id --out part --only sound >/dev/null 2>&1 || exit 2
sleep 10 # the nodes have no more to tell each other
[ -n "$CONTROL" ] || for store in $N/record-?/store; do
  cp -a $store/record.db $store/copy && mv $store/copy $store/record.db || exit 2
  cat /dev/zero >$store/filler 2>/dev/null; truncate -s -16K $store/filler
done
as bob receive $id --out out --timeout 5s >said 2>&1 || as bob receive $id --out out --timeout 5s >said 2>&1 || { echo "Bob is not told complete: $(tail -1 said)"; exit 0; }
$B dev down --dir $N >/dev/null && rm -f $N/record-?/store/filler && $B dev up --dir $N >/dev/null || exit 2
state=$(as alice status $id --json --timeout 30s | tail -1 | jq -r '.state // empty'); [ -n "$state" ] || exit 2
[ $state = delivered ] && { echo "the receipt is on record after the restart"; exit 0; }
echo "Bob was told complete, but after a clean restart the delivery is $state"; exit 1
