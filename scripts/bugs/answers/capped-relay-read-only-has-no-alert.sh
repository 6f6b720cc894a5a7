#!/bin/bash
# The disk of a relay with a monthly limit turns read-only. It takes no more lots, and /healthz says so.
# But every metric that packaging/alerts.yml reads stays good, so BatonRelayDisk ("full, missing, read-only") never fires (O16).
# Right: baton_relay_disk_ok is 0, as with no limit (CONTROL=1). Needs root, mkfs.ext4 and curl.
. "${BUGS:?}/prelude.sh"
$B dev up --dir n --relays 3 --time-scale 20 >/dev/null || exit 2
mkdir sys; truncate -s 400M img; mkfs.ext4 -q img && mount -o loop,errors=remount-ro img sys || exit 2
limit=100MB; [ -z "$CONTROL" ] || limit=0
$B network invite --dir n --relay ana 2>/dev/null | $B relay init - --dir sys/relay --capacity 100MB --uplink 1Gbit --monthly-limit $limit --addr 127.0.0.1:7431 >/dev/null || exit 2
$B relay run --dir sys/relay --metrics 127.0.0.1:9440 2>log &
get() { curl -s --noproxy '*' 127.0.0.1:9440/$1; }
await '[ "$(get healthz)" = ok ]'; sleep 3; mount -o remount,abort sys || exit 2
for i in $(seq 45); do echo $i >f; BATON_HOME=$W/n/users/alice $B send f --to bob --timeout 5s >/dev/null 2>&1; sleep .5; [ "$(get healthz)" != ok ] && break; done
sleep 15; get healthz; [ "$(get healthz)" != ok ] || exit 2
get metrics | grep -E '^baton_relay_(disk_ok|reachable|free_bytes) ' | tee seen | xargs; grep -q 'disk_ok 0' seen
