#!/bin/bash
# West of Greenwich, on the day when summer time begins, a relay whose --hours begin in the skipped hour (2-8 in New York, 0-8 in Havana or Santiago) opens an hour
# too early by its wall clock (O1). TZ names a zone like New York's whose clocks go forward in 30 minutes, at the very time when the hours begin.
# Right: it rests until then, as it does on any other day (CONTROL=1). Needs jq and python3.
B=${BATON:?}; D=$(mktemp -d); N=$D/n; R=$N/relay-0; cd $D || exit 2
trap 'exec 2>/dev/null; kill -9 $(jobs -rp); $B dev down --dir $N >/dev/null; cd /; umount -l $R/store/lots $R/store $D/drive; rm -rf $D' EXIT
as() { BATON_HOME=$N/users/$1 $B "${@:2}"; }
ask() { as "$@" --json --timeout 60s 2>/dev/null | tail -1; }
node() { jq -r ".nodes[]|select(.name==\"$1\").$2" $N/cluster.json; }
stop() { for n; do p=$(cat $n.pid 2>/dev/null || node $n pid); kill $p; while [ -e /proc/$p/exe ]; do sleep .1; done; done; sleep .5; }
start() { $B ${1%-*} run --dir $N/$1 "${@:2}" >>$1.log 2>&1 & echo $! >$1.pid; }
relay() { for _ in $(seq ${2:-60}); do [ "$($B relay status --dir $R --json 2>/dev/null | jq "$1")" = true ] && return; sleep 1; done; false; }
add() { $B network invite --dir $N --relay $2 >$1.invite 2>/dev/null && $B relay init $1.invite --dir $N/$1 --addr 127.0.0.1:$3 --capacity 10GB --uplink 1Gbit "${@:4}" >/dev/null 2>&1 && start $1; }
lots() { find $N/$1/ -name '*.lot' | wc -l; }
$B dev up --dir $N --relays 1 >/dev/null || exit 2; stop relay-0; change=$((($(date +%s) / 60 + 30) * 60))
python3 - $((change + ${CONTROL:-0} * 7 * 86400)) > zone <<'PY'
import struct, sys
sys.stdout.buffer.write(b'TZif' + bytes(16) + struct.pack('>6l', 0, 0, 0, 1, 2, 8) + struct.pack('>lB', int(sys.argv[1]), 1) + struct.pack('>lBBlBB', -18000, 0, 0, -14400, 1, 4) + b'EST\0EDT\0')
PY
export TZ=$D/zone; hours=$(TZ=EST5 date -d @$change +%R)-$(TZ=EST5 date -d @$((change + 21600)) +%R)
$B relay set --dir $R --hours $hours >/dev/null || exit 2; start relay-0; relay '.reachable or .resting != null' || exit 2
echo "at $(date +%R) by its wall clock, with --hours $hours: $($B relay status --dir $R | grep ^Roster)"; relay '.resting != null' 1
