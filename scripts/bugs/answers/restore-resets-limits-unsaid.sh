#!/bin/bash
# A volunteer sets a monthly limit after the backup. node.json is cut short, and `relay restore --from` replaces it with the backup's, which has no limit.
# It says "nothing was changed", and names neither the file nor node.json.damaged. Right: it fails, keeps the limit, or names the file. CONTROL=1 leaves the file sound.
B=${BATON:?}; D=$(mktemp -d); R=$D/n/relay-0; cd $D || exit 2
trap 'cd /; rm -rf $D' EXIT
$B dev up --dir n --relays 1 >/dev/null && $B dev down --dir n >/dev/null && $B relay backup --dir $R --out backup >/dev/null || exit 2
$B relay set --dir $R --monthly-limit 1TB >/dev/null && cp $R/identity/node.json newer || exit 2
[ -n "$CONTROL" ] || truncate -s -3 $R/identity/node.json
said=$($B relay restore --dir $R --from backup 2>&1) || { echo "right: it refuses"; exit 0; }
cmp -s newer $R/identity/node.json && { echo "right: the limit stays"; exit 0; }
[[ $said = *node.json* && $said != *"nothing was changed"* ]] && { echo "right: it says what it replaced"; exit 0; }
echo "FAULT: the monthly limit is gone, and it says: $(tail -n 1 <<<"$said")"; exit 1
