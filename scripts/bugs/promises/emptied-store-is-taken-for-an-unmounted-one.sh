#!/bin/bash
# The disk of a relay's folder turns read-only; its store is on another disk, and sound. Its deliveries end, and it deletes their lots.
# The volunteer reboots, which mends the disk. Promise (volunteers.md): such a restart only "forgets the traffic since the failure".
# Right: the relay starts, as when the disk is mended before the stop (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
send() { id=$(as alice send "$@" --to bob --timeout 60s --json 2>/dev/null | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2; }
up --relays 3 --time-scale 20
stop relay-0; mv $R/store disk; $B relay set --dir $R --store disk >/dev/null && mount --bind $R $R || exit 2
start relay-0; listed relay-0; echo film >film; send film
await "mount -o remount,ro,bind $R"; as alice cancel $id >/dev/null || exit 2; await '! ls disk/lots/*.lot >/dev/null 2>&1'
[ -z "$CONTROL" ] || mount -o remount,rw,bind $R
stop relay-0; umount $R; timeout 3 $B relay run --dir $R 2>said; code=$?
((code == 124)) && { echo "the relay starts"; exit 0; }
echo "exit $code for lots that it deleted itself: $(grep -o 'has none of its lots.*' said)"; exit 1
