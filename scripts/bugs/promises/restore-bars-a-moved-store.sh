#!/bin/bash
# A relay has its store on a drive, and is backed up. The store later moves to a second drive. Then the system disk is lost. The manual: "If you moved it after the backup,
# name it again with `set --store`". That is refused: the backup brings back the old store-mount, and the only store is called "an earlier store".
# Right: it is taken, and Bob gets the file. CONTROL=1 makes the backup after the move. Needs jq.
. "${BUGS:?}/prelude.sh"
work() { start relay-0; relay .reachable || exit 2; sleep 1; }
up --relays 1 --time-scale 10; stop relay-0; mkdir drive1 drive2; mount -t tmpfs none drive1 && mount -t tmpfs none drive2 || exit 2
mv $R/store drive1 && $B relay set --dir $R --store drive1/store >/dev/null || exit 2
work; [ -n "$CONTROL" ] || $B relay backup --dir $R --out backup >/dev/null || exit 2
stop relay-0; mv drive1/store drive2 && $B relay set --dir $R --store drive2/store >/dev/null || exit 2
work; [ -z "$CONTROL" ] || $B relay backup --dir $R --out backup >/dev/null || exit 2
head -c 1000000 /dev/urandom > f; id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop relay-0; rm -r $R; $B relay restore --dir $R --from backup 2>/dev/null || exit 2
$B relay set --dir $R --store drive2/store || { echo "FAULT: the only store, with $(find drive2 -name '*.lot' | wc -l) lots, is refused"; exit 1; }
work; as bob receive $id --out in --timeout 30s >/dev/null 2>&1; cmp f in/f && echo "right: Bob has the file"
