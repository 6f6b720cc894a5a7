#!/bin/bash
# Three of six volunteers have an open port, and one of those leaves. From then on every send waits. Promise: an alert fires for too few volunteers.
# Right: the condition of some alert holds, as when the three outbound-only relays leave too (CONTROL=1). WAY=full: all ports are open, and other files fill the relays' disks.
# Needs jq, curl and Prometheus (Debian's package will do).
. "${BUGS:?}/prelude.sh"; TIMEOUT=30s
closed=3; [ "$WAY" = full ] && closed=0
up --relays 6 --outbound-only $closed --time-scale 60
for i in 0 1 2 3 4; do stop record-$i; start record-$i --metrics 127.0.0.1:944$i; for _ in $(seq 100); do [ "$(get 944$i/healthz)" = ok ] && break; sleep .3; done; done
if [ "$WAY" = full ]; then for n in relay-{0..5}; do stop $n; mount -t tmpfs -o size=1M none $N/$n/store/lots || exit 2; cat /dev/zero >$N/$n/store/lots/other 2>/dev/null; start $n; done; else stop relay-0; fi
[ -z "$CONTROL" ] || stop relay-{3,4,5}
sleep 15; head -c 300000 /dev/urandom >film; TIMEOUT=60s as alice send film --to bob >said 2>&1 & sending=$!
sleep 5; holding=$(alerts baton-record 944{0..4}) && kill -0 $sending || exit 2
tail -n 1 said; echo "no send is admitted; alerts whose conditions hold: ${holding:-none}"; [ -n "$holding" ]
