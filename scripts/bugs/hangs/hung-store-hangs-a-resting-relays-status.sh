#!/bin/bash
# The store of a relay that rests outside its hours hangs, as a share does. Promise (volunteers.md): the relay "says why in `status`".
# Right: `relay status` names the disk, as when the relay is at work (CONTROL=1). Needs jq, curl and bindfs.
. "${BUGS:?}/prelude.sh"
up --relays 1 --time-scale 20
stop relay-0; mv $R/store disk; mkdir $R/store; bindfs -f disk $R/store & share=$!; await "mountpoint -q $R/store"
[ -n "$CONTROL" ] || $B relay set --dir $R --hours $(date -d +5hours +%H):00-$(date -d +15hours +%H):00 >/dev/null || exit 2
start relay-0 --metrics 127.0.0.1:9440
if [ -n "$CONTROL" ]; then listed relay-0; else await "$B relay status --dir $R 2>&1 | grep -q 'its hours are'"; fi
sleep 2; kill -STOP $share; sleep 3; tries=
try() { timeout -s KILL 40 "${@:2}" >$1.out 2>&1; echo "$1 exits $?: $(tail -n 2 $1.out | cut -c1-200)"; } 2>/dev/null
try status $B relay status --dir $R & tries+=" $!"
try metrics curl -s --noproxy '*' 127.0.0.1:9440/metrics & tries+=" $!"
try healthz curl -s --noproxy '*' 127.0.0.1:9440/healthz & tries+=" $!"
wait $tries; grep '^baton_healthy\|^baton_relay_disk_ok' metrics.out; kill -CONT $share; umount -l $R/store
grep 'disk does not answer' status.out || { echo "status does not name the disk: $(tail -n 2 status.out | xargs -0)"; exit 1; }
