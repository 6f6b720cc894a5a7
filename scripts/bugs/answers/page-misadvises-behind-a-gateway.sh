#!/bin/bash
# No faults. Promise (docs/reference.md): if no gateway matches a restricted delivery, the sender can widen it; an error gives the next step.
# Bob is behind a proxy that allows only a gateway outside the delivery's region, and opens it on the page. The delivery has no other version.
# Right: its error advises another connection or a widening, as the command does (CONTROL=1). Needs jq, curl and python3.
. "${BUGS:?}/prelude.sh"; TIMEOUT=60s
send() { as $1 send "${@:2}" --json 2>said | jq -r 'select(.safe).delivery' | grep .; }
up --relays 3 --gateway :0
$B relay run --dir eu --invite "$($B network invite --dir $N --relay eu --region eu 2>/dev/null)" --capacity 1GB --uplink 1Gbit --addr 127.0.0.1:7401 >log 2>&1 &
until $B network status --dir $N 2>&1 | grep -q "^Relays  *4 up"; do ((SECONDS < 90)) || exit 2; sleep .5; done
echo 1 >film; id=$(send alice film --to bob --regions eu --copies 1) || exit 2
proxy "$(jq -r '.nodes[]|select(.role=="gateway").addr' $N/cluster.json)" 0
if [ -n "$CONTROL" ]; then HTTPS_PROXY=$via BATON_HOME=$N/users/bob $B show $id 2>told
else HTTPS_PROXY=$via page bob; api deliveries/$id/files {} >told; fi
cat told; grep -q 'only through gateways' told || exit 2
grep -q 'Tick that version' told || { echo "the advice fits"; exit 0; }
echo "the page tells a recipient to tick or cancel a version that does not exist"; exit 1
