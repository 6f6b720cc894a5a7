#!/bin/bash
# Promise (docs/design/custody.md): a silent holder is reported only if "the recipient's own connection worked". Bob's own line is down for some
# (scaled) minutes during his download. All relays are sound, and stay up.
# Right: no holder is reported, as without the outage (CONTROL=1). Needs root, nft, setpriv and jq.
. "${BUGS:?}/prelude.sh"
scale=${SCALE:-10}
up --relays ${RELAYS:-24} --time-scale $scale
head -c 100000000 /dev/urandom >film
id=$(as alice send film --to bob --timeout 30s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
copies() { find $N -name '*.lot' | wc -l; }; before=$(copies)
BATON_HOME=$N/users/bob setpriv --regid 4242 --clear-groups $B receive $id --out got --limit ${LIMIT:-100kB} >log 2>&1 & R=$!
sleep 10
[ -n "$CONTROL" ] || nft "table ip line { chain out { type filter hook output priority 0; meta skgid 4242 ${HOW:-drop}; }; }" || exit 2
sleep $((${OUT:-200} / scale)); nft flush ruleset
for _ in $(seq 16); do sleep 5; as alice custody $id >said 2>&1; grep -qi 'report' said && break; done
tail -2 said; sleep 15; echo "copies of lots: $before before, $(copies) now"
grep -qi report said || { echo "no holder is reported"; exit 0; }
echo "an outage of the recipient's own line got sound holders reported"; exit 1
