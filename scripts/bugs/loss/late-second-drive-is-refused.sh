#!/bin/bash
# A relay has its store on a drive. The volunteer stops it and moves store/lots to a second drive. At the next boot the relay starts a few seconds before that is mounted.
# It stamps the bare mount point, and from then on refuses its real lots, also after a restart. `drain` says "safe to delete" with the only copy in the folder (O3, O8).
# Right: it serves them, or the drain waits. CONTROL=1 mounts the drive first. Needs jq.
. "${BUGS:?}/prelude.sh"
work() { start relay-0; relay .reachable || exit 2; sleep 1; }
up --relays 2 --time-scale 10; stop relay-0 relay-1; mkdir drive1 drive2; mount -t tmpfs none drive1 && mount -t tmpfs none drive2 || exit 2
mv $R/store/* drive1 && mount --bind drive1 $R/store || exit 2
work; head -c 1000000 /dev/urandom > f
id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop relay-0; mv $R/store/lots/* drive2 || exit 2
[ -z "$CONTROL" ] || mount --bind drive2 $R/store/lots || exit 2
start relay-0; relay .reachable 15
[ -n "$CONTROL" ] || mount --bind drive2 $R/store/lots || exit 2
start relay-1; sleep 20; $B relay status --dir $R | grep -E '^(Lots|Disk)'
echo "custody: $(ask alice custody $id | jq -r .verdict)"
said=$($B relay drain --dir $R --timeout 20s 2>&1 | tail -1); others=$(find $N/relay-1 -name '*.lot' | wc -l)
sleep 2; echo "a restart: $(timeout 3 $B relay run --dir $R 2>&1 | head -1)"
echo "$(find $R/store/lots -name '*.lot' | wc -l) lots in its folder, $others elsewhere: $said"
[[ $said != *"safe to switch off"* || $others -gt 0 ]]
