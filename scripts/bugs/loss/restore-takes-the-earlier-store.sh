#!/bin/bash
# A relay's store was copied to a drive, which is mounted over the first one. The relay is backed up. Later identity/ is lost, and is restored --from the backup
# while the drive is not mounted. `restore` says that the store is in place, the relay runs on the earlier store, and `drain` says "safe to delete" of the only copy.
# Right: it reports a missing disk, as with CONTROL=1 (identity/ is not lost). Needs jq.
. "${BUGS:?}/prelude.sh"
work() { start relay-0; relay .reachable || exit 2; sleep 1; }
up --relays 2 --time-scale 10; stop relay-0 relay-1; mkdir drive; mount -t tmpfs none drive || exit 2
cp -a $R/store/. drive && mount --bind drive $R/store || exit 2
work; head -c 1000000 /dev/urandom > f
id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
$B relay backup --dir $R --out backup >/dev/null || exit 2
stop relay-0; umount $R/store || exit 2; start relay-1 # another open port
[ -n "$CONTROL" ] || rm -r $R/identity
$B relay restore --dir $R --from backup 2>/dev/null || exit 2
start relay-0; settle relay-0; relay .reachable 12 || { $B relay status --dir $R 2>&1 | grep -E 'marker|mounted' | head -1 | grep . && exit 0; exit 2; }
said=$($B relay drain --dir $R --timeout 30s 2>&1 | tail -1)
echo "it runs on the earlier store; with the only $(find drive -name '*.lot' | wc -l) lots on the absent drive: $said"; exit 1
