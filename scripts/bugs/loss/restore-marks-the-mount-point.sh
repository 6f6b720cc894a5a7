#!/bin/bash
# A relay's system disk is lost; its lots are on a second disk. The volunteer runs `relay restore --from` before that disk is mounted, then mounts it, and all is well.
# But a marker stays under the mount point. At any later boot without the disk the relay starts empty, and `drain` says that it is safe to delete
# (O8: an unmounted store is never taken for an empty one; O3). Right: the relay reports a missing disk, as with CONTROL=1 (mount first). Needs root.
. "${BUGS:?}/prelude.sh"
send(){ as alice send "$@" --timeout 60s --json >sent 2>err || fail "send: $(tail -2 err)"; D=$(tail -1 sent | jq -r .delivery); }
up --relays 3
stop relay-0; mkdir mnt; mv net/relay-0/store disk; mount --bind disk mnt || fail mount
"$B" relay set --dir net/relay-0 --store mnt >/dev/null && "$B" relay backup --dir net/relay-0 --out backup >/dev/null || fail backup
start relay-0; settle relay-0; sleep 2; head -c 300000 /dev/urandom >film; send film --to bob
stop relay-0; rm -r net/relay-0; [ -n "$CONTROL" ] || umount mnt
"$B" relay restore --dir net/relay-0 --from backup 2>&1 || fail restore
[ -n "$CONTROL" ] || mount --bind disk mnt
start relay-0; settle relay-0; sleep 2; "$B" relay status --dir net/relay-0 | grep '^Lots *[1-9]' || fail "no lots"
stop relay-0; umount mnt; start relay-0; settle relay-0; sleep 2
"$B" relay status --dir net/relay-0 >now 2>&1 || { grep -q 'no marker' now && { echo "right: it reports the missing disk"; exit 0; }; fail "$(cat now)"; }
grep ^Lots now; "$B" relay drain --dir net/relay-0 --timeout 10s 2>&1 | tail -1
echo "FAULT: with its disk unmounted the relay runs as an empty one"; exit 1
