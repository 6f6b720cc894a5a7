#!/bin/bash
# A volunteer moves store/lots to a new drive. At the next boot the relay starts a few seconds before the drive is mounted. It never looks at the lots that then
# appear: it shows no trouble, the delivery is `lost`, and `drain` says "safe to delete" with the only copy in the folder.
# Right: it serves them or reports its disk, and the drain waits. CONTROL=1 mounts the drive first. Needs jq.
. "${BUGS:?}/prelude.sh"
work() { start relay-0; relay .reachable || exit 2; sleep 1; }
up --relays 2 --time-scale 10; stop relay-0 relay-1; mkdir drive; mount -t tmpfs none drive || exit 2
work; head -c 1000000 /dev/urandom > f
id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
stop relay-0; mv $R/store/lots/* drive || exit 2
[ -z "$CONTROL" ] || mount --bind drive $R/store/lots || exit 2
start relay-0; relay .reachable 15
[ -n "$CONTROL" ] || mount --bind drive $R/store/lots || exit 2
start relay-1; sleep 20; $B relay status --dir $R | grep -E '^(Lots|Disk)'
echo "custody: $(ask alice custody $id | jq -r .verdict)"
said=$($B relay drain --dir $R --timeout 20s 2>&1 | tail -1); others=$(find $N/relay-1 -name '*.lot' | wc -l)
echo "$(find $R/store/lots -name '*.lot' | wc -l) lots in its folder, $others elsewhere: $said"
[[ $said != *"safe to switch off"* || $others -gt 0 ]]
