#!/bin/bash
# A relay with --hours has its lots on a drive at `store/lots`. The drive is away when its hours begin, and is mounted a few seconds later. The relay works
# the whole shift as an empty one: `status` and `doctor` see nothing wrong, the delivery is `lost`, `receive` fails, and `drain` says "safe to delete its
# folder" of the only copy (O8, O3, C7). Right: with the drive back the package arrives. CONTROL=1 mounts the drive before the hours begin. Needs jq.
. "${BUGS:?}/prelude.sh"
export TZ=UTC
up --relays 2 --time-scale 20; stop relay-0 relay-1
mkdir -p drive $R/store/lots && mount -t tmpfs none drive && mount --bind drive $R/store/lots || exit 2
start relay-0; relay .reachable || exit 2; head -c 1000000 /dev/urandom > f
id=$(ask alice send f --to bob --copies 1 | jq -r 'select(.safe).delivery'); [ -n "$id" ] || exit 2
start relay-1 # another open port
stop relay-0; rm $R/traffic.json # so that the hours are not new to it, and it rests at once
opens=$(($(date +%s) + 12))
$B relay set --dir $R --hours $(date -d @$opens +%T)-$(date -d @$((opens + 36000)) +%T) >/dev/null || exit 2
start relay-0; relay '.resting != null and .resting != "" and .lots > 0' 8 && umount $R/store/lots || exit 2
[ -z "$CONTROL" ] || mount --bind drive $R/store/lots
sleep $((opens + 5 - $(date +%s))); [ -n "$CONTROL" ] || mount --bind drive $R/store/lots || exit 2
$B relay status --dir $R >/dev/null 2>&1 || start relay-0 # one that has exited for its disk is right
relay .reachable || exit 2; sleep 20
$B relay status --dir $R | grep -E '^(Roster|Disk|Lots)'; $B doctor --dir $R >/dev/null 2>&1; echo "doctor: exit $?; on the drive: $(ls $R/store/lots | grep -c '\.lot$') lots"
echo "custody: $(ask alice custody $id | jq -r .verdict)"
as bob receive $id --out out --timeout 30s >said 2>&1 && cmp f out/f && { echo "it arrives"; exit 0; }
echo "receive: $(tail -2 said)"
$B relay drain --dir $R --timeout 10s 2>&1 | tail -1; exit 1
