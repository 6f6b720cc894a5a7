#!/bin/bash
# No faults. Promise VE3 at 9f0f77b: `--replaces` uploads only the changes, and at most 2 MiB more for each changed place, unless that saves a tenth or less.
# Dana has a quota of 60 MB, and sends eight reels of 5 MB. She renders one of them again.
# Right: the correction borrows, and so fits her quota, as when she changes only half of that reel (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
up --relays 3
as dana join "$($B network invite --dir $N --user dana --quota 60MB 2>/dev/null)" >/dev/null 2>&1 || exit 2
mkdir film; for i in $(seq 8); do head -c 5000000 /dev/urandom >film/reel$i; done
v1=$(as dana send film --to $(as bob id --json | jq -r .id) --json --timeout 60s 2>/dev/null | jq -r 'select(.safe).delivery' | grep .) || exit 2
head -c $((${CONTROL:-0} ? 2500000 : 5000000)) /dev/urandom | dd of=film/reel4 conv=notrunc status=none
as dana send film --replaces $v1 --json --timeout 20s >out 2>said; code=$?
[ "$(jq -r 'select(.safe).borrows_from' out)" = $v1 ] && { echo "the correction borrows"; exit 0; }
tail -n 4 said out | cut -c1-400; grep -q 'borrowing would keep' said out || exit 2
echo "seven eighths are unchanged, but the correction borrows nothing, and exits $code"; exit 1
