#!/bin/bash
# True timers. A network is stopped and started. With every relay up and the sender told `safe`, `network status` says for 12 s that every delivery "may be
# lost: relays do not answer" (C8; custody.md: unknown "once it has been so twice in a row"). Right: it does not. CONTROL=1 restarts nothing. Needs jq.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
ask() { BATON_HOME=$N/users/alice $B "$@" --json 2>/dev/null | tail -1; }
$B dev up --dir $N --relays 3 >/dev/null || exit 2
head -c 1000000 /dev/urandom >f; id=$(ask send f --to bob --timeout 60s | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
[ -n "$CONTROL" ] || { $B dev down --dir $N && $B dev up --dir $N; } >/dev/null || exit 2
sleep 4; [ "$(ask status $id | jq -r .custody)" = safe ] || exit 2
unknown=$(ask network status | jq '.unknown_deliveries // 0'); echo "the sender sees safe, the operator $unknown unknown"; [ "$unknown" = 0 ]
