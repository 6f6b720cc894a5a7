#!/bin/bash
# restore-marks-the-mount-point, with the second disk mounted at DIR/store, which needs no --store. `relay restore --from` runs before that disk
# is mounted again, and leaves a marker under the mount point. At a later boot without the disk the relay starts empty, and `drain` says that it
# is safe to delete (O8: an unmounted store is never taken for an empty one; O3). Right: it reports a missing disk, as with CONTROL=1 (mount first).
. "${BUGS:?}/prelude.sh"
send(){ as alice send "$@" --timeout 60s --json >sent 2>err || fail "send: $(tail -2 err)"; D=$(tail -1 sent | jq -r .delivery); }
up --relays 3
stop relay-0; mv net/relay-0/store disk; attach(){ mkdir -p $R/store && mount --bind disk $R/store || fail mount; }; attach
"$B" relay backup --dir net/relay-0 --out backup >/dev/null || fail backup
start relay-0; settle relay-0; sleep 2; head -c 300000 /dev/urandom >film; send film --to bob
stop relay-0; umount $R/store; rm -r net/relay-0; [ -z "$CONTROL" ] || attach
"$B" relay restore --dir net/relay-0 --from backup 2>&1 || fail restore
[ -n "$CONTROL" ] || attach
start relay-0; settle relay-0; sleep 2; "$B" relay status --dir net/relay-0 | grep '^Lots *[1-9]' || fail "no lots"
stop relay-0; umount $R/store; start relay-0; settle relay-0; sleep 2
"$B" relay status --dir net/relay-0 >now 2>&1 || { grep -q 'no marker' now && { echo "right: it reports the missing disk"; exit 0; }; fail "$(cat now)"; }
grep ^Lots now; "$B" relay drain --dir net/relay-0 --timeout 10s 2>&1 | tail -1
echo "FAULT: with its disk unmounted the relay runs as an empty one"; exit 1
