#!/bin/bash
# Most of a stopped relay's lot files vanish, as after an fsck or with an old copy of its store. It starts, `status` calls them missing, and `doctor` fails.
# Promise (packaging/alerts.yml): BatonRelayDisk fires if the disk is "losing data". Right: a relay's alert holds, as when they vanish while it runs (CONTROL=1).
# Needs jq, curl and Prometheus (Debian's package will do).
. "${BUGS:?}/prelude.sh"
send() { id=$(as alice send "$@" --to bob --timeout 60s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2; }
up --relays 1 --time-scale 20; head -c 20000000 /dev/urandom >film; send film --copies 1
lose() { ls $R/store/lots/*.lot | tail -n +2 | xargs rm; }
stop relay-0; [ -n "$CONTROL" ] || lose; start relay-0 --metrics 127.0.0.1:9440; listed relay-0
[ -z "$CONTROL" ] || { await "get '9090/api/v1/query?query=baton_relay_disk_ok' | grep -q value"; lose; as alice custody $id >/dev/null 2>&1; } &
holding=$(alerts baton-relay 9440) || exit 2; holding=$(grep -o 'BatonRelay\w*' <<<"$holding" | xargs)
$B relay status --dir $R | grep ^Missing || exit 2
echo "lots are missing; /healthz says $(get 9440/healthz); the relay's alerts whose conditions hold: ${holding:-none}"; [ -n "$holding" ]
