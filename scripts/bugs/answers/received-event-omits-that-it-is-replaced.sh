#!/bin/bash
# No faults. Promise (docs/scripting.md): events of `watch` have `replaced_by` as a `status` does, and a restart changes no event.
# Alice sends a correction while Bob's watch downloads version 1.
# Right: version 1's `received` event has `replaced_by`, as it does if the watch is restarted meanwhile (CONTROL=1). Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
unset HTTPS_PROXY https_proxy NO_PROXY no_proxy
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 60s; }
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
$B dev up --dir $N --relays 3 >/dev/null || exit 2
watch() { BATON_HOME=$N/users/bob $B watch --from alice --out in --every 1s --limit 500kB --json >>events 2>>log & pid=$!; }
await() { until grep -q "\"event\":\"$1\"" events; do ((SECONDS < 120)) || exit 2; sleep .2; done; }
head -c 6000000 /dev/urandom >film; v1=$(send alice film --to bob) || exit 2
watch; await arrived; echo corrected >film; send alice film --replaces $v1 >/dev/null || exit 2
[ -z "$CONTROL" ] || { kill $pid; wait $pid; watch; }
sleep 3; grep -q '"event":"received"' events && { cat events log; exit 2; }; await received
jq -r 'select(.event == "received" and .delivery == "'$v1'").replaced_by // empty' events | grep -q . && { echo "the event says that it is replaced"; exit 0; }
echo "version 1 was replaced several looks before it was received, but its event has no replaced_by"; exit 1
