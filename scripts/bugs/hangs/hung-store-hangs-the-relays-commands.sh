#!/bin/bash
# Promise (docs/volunteers.md): if the disk is "stalled, the relay ... says why in `status`"; (scripting.md) `--timeout` exits 75 after that long without progress.
# Only the store's disk hangs, as a share does; the relay's own folder is sound. Right: `relay status` names the trouble, and `drain --timeout`, `backup`,
# `doctor` and /healthz come to an end. CONTROL=1: the disk disappears instead. Needs jq, curl and bindfs.
. "${BUGS:?}/prelude.sh"
send() { id=$(as alice send "$@" --to bob --timeout 60s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2; }
up --relays 3 --time-scale 20
stop relay-0; mv $R/store disk; mkdir $R/store; bindfs -f disk $R/store & share=$!; await "mountpoint -q $R/store"
start relay-0 --metrics 127.0.0.1:9440; listed relay-0; head -c 3000000 /dev/urandom >film; send film
if [ -z "$CONTROL" ]; then kill -STOP $share; sleep 32; else umount -l $R/store; sleep 5; fi
try() { timeout -s KILL 25 "${@:2}" >$1.out 2>&1; (($? != 137)) || echo $1 >>hung; } 2>/dev/null
: >hung; tries=
try status $B relay status --dir $R & tries+=" $!"
try backup $B relay backup --dir $R --out backup & tries+=" $!"
try doctor $B doctor --dir $R --timeout 5s & tries+=" $!"
try healthz curl -s --noproxy '*' 127.0.0.1:9440/healthz & tries+=" $!"
try drain $B relay drain --dir $R --timeout 5s & wait $tries $!
[ -e $R/draining ] || echo "the relay was never told to drain"
kill -CONT $share 2>/dev/null; umount -l $R/store 2>/dev/null
[ -s hung ] && { echo "no answer in 25 s from: $(sort hung | xargs)"; exit 1; }
grep ^Disk status.out || { echo "status does not name the disk: $(tail -n 2 status.out)"; exit 1; }
