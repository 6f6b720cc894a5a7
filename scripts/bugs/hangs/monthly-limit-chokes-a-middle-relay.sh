#!/bin/bash
# A delivery survives the loss of two holders. Three relays have an open port, and six have none. Two of the three go down, and the
# third has a monthly limit of 10 GB, nearly all unused. Right: Bob gets the 20 MB, as he does in 2 s with no limit (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill $(jobs -rp); $B dev down --dir $N >/dev/null; wait; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
await() { for _ in $(seq 600); do eval "$1" && return; sleep .1; done; echo "never: $1"; exit 2; }
stop() { for i; do p=$(jq ".nodes[]|select(.name==\"relay-$i\").pid" $N/cluster.json); kill $p; done; for i; do p=$(jq ".nodes[]|select(.name==\"relay-$i\").pid" $N/cluster.json); await "[ ! -e /proc/$p/exe ]"; done; sleep .5; }
start() { for i; do $B relay run --dir $N/relay-$i >log$i 2>&1 & done; }
listed() { await "$B network status --dir $N 2>&1 | grep -q '^Relays  *$1 up'"; }
lots() { for i; do ls $N/relay-$i/store/lots; done | grep -c '\.lot$'; }
$B dev up --dir $N --relays 9 --outbound-only 6 --time-scale 10 >/dev/null || exit 2
head -c 20000000 /dev/urandom >film
id=$(as alice send film --to bob --timeout 30s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop 0 1 2; [ -n "$CONTROL" ] || $B relay set --dir $N/relay-0 --monthly-limit 10GB; start 0; sleep 10
BATON_HOME=$N/users/bob timeout 120 $B receive $id --out in >said 2>&1; cmp -s film in/film && { echo "Bob has the film"; exit 0; }
tail -2 said; $B relay status --dir $N/relay-0 | grep -E '^(Middle|Month)'
echo "the middle relay passes almost nothing on, and Bob has no film after two minutes"; exit 1
