#!/bin/bash
# A drain ends, and the volunteer stays after all (--cancel). The relay starts while its folder is read-only, which is then mended (WAY=old: 9f0f77b runs it instead).
# It takes the only copy of a delivery, is told to drain, and is stopped halfway. Promise (volunteers.md): a drain ends when others have all its lots.
# Right: the rerun of `relay drain` fails, as after an ordinary start (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
send() { id=$(as alice send "$@" --to bob --timeout 60s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2; }
up --format 2 --relays 2 --time-scale 20
stop relay-0; mv $R/store disk; $B relay set --dir $R --store disk >/dev/null || exit 2; start relay-0; listed relay-0
$B relay drain --dir $R --timeout 60s >/dev/null 2>&1 || exit 2; wait $(cat relay-0.pid)
$B relay drain --dir $R --cancel >/dev/null || exit 2; stop relay-1
if [ -n "$CONTROL" ]; then start relay-0; elif [ "$WAY" = old ]; then B=${BATON_9F0F77B:?} start relay-0
else mount --bind $R $R && mount -o remount,ro,bind $R || exit 2; start relay-0; settle relay-0; sleep 3; tail -n 2 relay-0.log; listed relay-0; mount -o remount,rw,bind $R; fi
listed relay-0; echo film >film; send film --copies 1
$B relay drain --dir $R --timeout 3s 2>/dev/null; (($? == 75)) || exit 2; stop relay-0; umount $R 2>/dev/null
$B relay drain --dir $R --timeout 3s || { echo "the rerun fails"; exit 0; }
as bob receive $id --out got --timeout 5s >/dev/null 2>&1 && exit 2
echo "the rerun exits 0, though the relay has the only copy of a delivery"; exit 1
