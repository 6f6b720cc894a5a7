#!/bin/bash
# Promise (C6, C8): a loss is reported, and `status --wait` warns of it. All three holders lose their lots and say so, and the delivery is `lost`.
# Only then does a fourth relay come up, answer that it has nothing, and stop again.
# Right: the delivery stays `lost`, as it does while that relay stays up (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -rp); $B dev down --dir $N >/dev/null; wait; cd /; rm -rf $D' EXIT
export BATON_HOME=$N/users/alice
await() { local end=$((SECONDS + 60)); while ((SECONDS < end)); do eval "$1" && return; sleep .2; done; echo "never: $1"; exit 2; }
stop() { for i; do p=$(jq ".nodes[]|select(.name==\"relay-$i\").pid" $N/cluster.json); kill $p; await "[ ! -e /proc/$p/exe ]"; done; sleep .5; }
start() { for i; do $B relay run --dir $N/relay-$i >log$i 2>&1 & done; }
listed() { await "$B network status --dir $N 2>&1 | grep -q '^Relays  *$1 up'"; }
verdict() { $B custody $id --json 2>/dev/null | jq -r .verdict; }
$B dev up --dir $N --relays 4 --time-scale 30 >/dev/null || exit 2
stop 3; listed 3; sleep 12; head -c 100000 /dev/urandom >film
id=$($B send film --to bob --json 2>/dev/null | jq -er 'select(.safe).delivery') || exit 2
stop 0 1 2; for i in 0 1 2; do find $N/relay-$i/store -name '*.lot' -delete; $B relay restore --dir $N/relay-$i >/dev/null 2>&1; done
start 0 1 2; listed 3; await '[ "$(verdict)" = lost ]'
start 3; fourth=$!; listed 4; await '[ "$(verdict)" = lost ]'
[ "$CONTROL" ] || { kill $fourth; listed 3; }
sleep 20; now=$(verdict)
[ "$now" = lost ] && { echo "it stays lost"; exit 0; }; [ "$now" = unknown ] || exit 2
$B sent; $B network status --dir $N; timeout 10 $B status $id --wait
echo "every holder has answered that it has nothing, but a relay that never had a lot has left, and the verdict is unknown"; exit 1
