#!/bin/bash
# --time-scale 3600 makes a day 24 s. A relay is restarted four times a day. Its scrub began anew each time, in a new order, so after a day and a half damage
# was still unseen (X16). Without restarts a lot could go two days unread. Right: all of it is found. CONTROL=1: no restarts. Needs jq and python3.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || jq -r ".nodes[]|select(.name==\"$n\").pid" $N/cluster.json); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { for n; do $B relay run --dir $N/$n >>$N/$n/node.log 2>&1 & echo $! >$n.pid; done; }
$B dev up --dir $N --relays 1 --time-scale 3600 >/dev/null || exit 2
for i in {1..30}; do head -c 20000 /dev/urandom >f$i; [ -n "$(ask alice send f$i --to bob --copies 1 | jq -r 'select(.safe).delivery')" ] || exit 2; done
stop relay-0; $B dev down --dir $N >/dev/null; rm $N/relay-0/store/roster.cbor || exit 2 # so that no keeper audits it
lots=($N/relay-0/store/lots/*-0-*.lot); [ ${#lots[@]} = 30 ] || exit 2
python3 - ${lots[@]} <<'P' || exit 2
import os, sys
for name in sys.argv[1:]:
    with open(name, "r+b") as f: f.seek(os.path.getsize(name) - 8192); f.write(os.urandom(64))
P
md5sum ${lots[@]} >damaged
for _ in {1..6}; do start relay-0; if [ -n "$CONTROL" ]; then sleep 40; break; fi; sleep 6; stop relay-0; done
unseen=$(md5sum -c damaged 2>/dev/null | grep -c OK$); echo "$unseen of 30 damaged lots still pass for sound"
[ $unseen = 0 ]
