#!/bin/bash
# A relay's disk goes while it rests outside its `--hours`. When they begin it waits for the disk, off the network. Promise: BatonRelayDisk fires if the disk is "full, missing, read-only".
# Right: the condition of a relay's alert holds, as when the disk goes during its hours (CONTROL=1). Needs jq, curl and Prometheus (Debian's package will do).
. "${BUGS:?}/prelude.sh"
up --relays 3 --time-scale 20; stop relay-0; S=$N/relay-0/store
$B relay set --dir $N/relay-0 --hours $(date -d '+8 seconds' +%T)-$(date -d '+4 hours' +%T) >/dev/null || exit 2
start relay-0 --metrics 127.0.0.1:9440; sleep 3; $B relay status --dir $N/relay-0 | grep -q resting || exit 2
[ -z "$CONTROL" ] || sleep 10
mv $S $S.away; sleep 15; get 9440/healthz | grep missing || exit 2
holding=$(alerts baton-relay 9440) || exit 2; holding=$(grep -o 'BatonRelay\w*' <<<"$holding" | xargs)
echo "the disk is missing; the relay's alerts whose conditions hold: ${holding:-none}"; [ -n "$holding" ]
