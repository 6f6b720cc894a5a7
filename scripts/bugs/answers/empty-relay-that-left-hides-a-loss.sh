#!/bin/bash
# Promise (C6, C8): a loss is reported, and `status --wait` warns of it. All three holders lose their lots and say so, and the delivery is `lost`.
# Only then does a fourth relay come up, answer that it has nothing, and stop again.
# Right: the delivery stays `lost`, as it does while that relay stays up (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
export BATON_HOME=$N/users/alice
stop() { end_nodes TERM "${@/#/relay-}"; }
start() { for i; do $B relay run --dir $N/relay-$i >log$i 2>&1 & done; }
listed() { await "$B network status --dir $N 2>&1 | grep -q '^Relays  *$1 up'"; }
verdict() { $B custody $id --json 2>/dev/null | jq -r .verdict; }
up --relays 4 --time-scale 30
stop 3; listed 3; sleep 12; head -c 100000 /dev/urandom >film
id=$($B send film --to bob --json 2>/dev/null | jq -r 'select(.safe).delivery' | grep .) || exit 2
stop 0 1 2; for i in 0 1 2; do find $N/relay-$i/store -name '*.lot' -delete; $B relay restore --dir $N/relay-$i >/dev/null 2>&1; done
start 0 1 2; listed 3; await '[ "$(verdict)" = lost ]'
start 3; fourth=$!; listed 4; await '[ "$(verdict)" = lost ]'
[ "$CONTROL" ] || { kill $fourth; listed 3; }
sleep 20; now=$(verdict)
[ "$now" = lost ] && { echo "it stays lost"; exit 0; }; [ "$now" = unknown ] || exit 2
$B sent; $B network status --dir $N; timeout 10 $B status $id --wait
echo "every holder has answered that it has nothing, but a relay that never had a lot has left, and the verdict is unknown"; exit 1
