#!/bin/bash
# A relay has its store in its folder, as by default. The volunteer copies it to a drive while the relay runs, a delivery comes, and he stops the relay and runs `set --store`.
# The manual says that "an earlier copy is refused there". It is taken, and `drain` says "safe to delete" of the folder with the only copy (O3).
# Right: it is refused, as with CONTROL=1 (the store begins on another drive). Needs jq.
. "${BUGS:?}/prelude.sh"
up --relays 2 --time-scale 10; stop relay-0 relay-1; mkdir drive1 drive2; mount -t tmpfs none drive1 && mount -t tmpfs none drive2 || exit 2
[ -z "$CONTROL" ] || { cp -a $R/store/. drive1 && mount --bind drive1 $R/store; } || exit 2
start relay-0; relay .reachable || exit 2; sleep 1; cp -a $R/store drive2/store || exit 2
head -c 1000000 /dev/urandom > f; id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop relay-0; $B relay set --dir $R --store drive2/store >said 2>&1 || { grep 'not as the relay left it' said && exit 0; exit 2; }
start relay-0; start relay-1; relay .reachable || exit 2; sleep 10; echo "custody: $(ask alice custody $id | jq -r .verdict)"
stop relay-0; echo "back to the real store: $($B relay set --dir $R --store $R/store 2>&1 | head -1)"; start relay-0; relay .reachable || exit 2
[ "$($B relay status --dir $R --json | jq .lots)" = 0 ] || { echo "the earlier copy was taken"; exit 1; }
echo "with the only $(find $R/store -name '*.lot' | wc -l) lots in that folder: $($B relay drain --dir $R --timeout 20s 2>&1 | tail -1)"; exit 1
