#!/bin/bash
# A relay has its lots on a second drive at `store/lots`, and is backed up so. Its system disk is lost, and `relay restore --from` runs before the drive is
# mounted again. Restore marks a new store, and the relay runs as an empty one: the delivery is `lost`, and `drain` says "safe to delete" (O8, O3).
# Right: it reports a missing disk, as it does with the drive on `store` itself (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
up --relays 2 --time-scale 20; stop relay-0 relay-1
at=$R/store/lots; [ -z "$CONTROL" ] || at=$R/store
mkdir -p drive $at && mount -t tmpfs none drive && cp -a $at/. drive && mount --bind drive $at || exit 2
start relay-0; relay .reachable || exit 2; head -c 1000000 /dev/urandom > f
id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
start relay-1 # another open port
$B relay backup --dir $R --out backup >/dev/null || exit 2
stop relay-0; umount $at && rm -r $R || exit 2
$B relay restore --dir $R --from backup 2>/dev/null || exit 2
start relay-0; settle relay-0; sleep 5
$B relay status --dir $R >said 2>&1 || { grep 'no marker' said && exit 0; exit 2; }
grep ^Lots said; sleep 10; echo "custody: $(ask alice custody $id | jq -r .verdict)"
mkdir -p $at; mount --bind drive $at || exit 2; sleep 12 # the volunteer now mounts it, and nothing changes
$B relay drain --dir $R --timeout 10s >said 2>&1 || { tail -1 said; exit 1; }
echo "with the only $(ls $at | grep -c '\.lot$') lots in its folder: $(tail -1 said)"; exit 1
