#!/bin/bash
# An upload with `--regions europe` is interrupted, and `widen` adds asia. The send is run again with more regions, `europe,americas`. It says that this
# would narrow the delivery, cancels the upload and starts from zero, without asia. (After the handoff it makes a second delivery instead.)
# Promises: S9 and S10, "more regions: changes the delivery to match" and "You have used widen: leaves that change".
# Right: the same delivery, on all three regions. CONTROL=1 leaves out the widen.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
setup(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 9 --users alice,bob >/dev/null 2>&1 || setup "dev up"
head -c 5000000 /dev/urandom > film
BATON_HOME=$W/net/users/alice timeout -s INT 3 "$B" send film --to bob --regions europe --limit 1MB >/dev/null 2>&1
D=$(as alice sent --json | jq -r 'select(.state=="uploading").delivery'); [ ${#D} = 64 ] || setup "no unfinished upload"
[ -n "${CONTROL:-}" ] || as alice widen "$D" --regions asia --timeout 30s >/dev/null || setup widen
E=$(as alice send film --to bob --regions europe,americas --timeout 60s --json 2>err | jq -r .delivery); grep warning err; [ ${#E} = 64 ] || setup rerun
as alice sent --json | jq -c '{delivery: .delivery[:12], state, regions: .held_only_on.regions}'
[ "$D" = "$E" ] && { echo "right: the upload went on"; exit 0; }
echo "FAULT: a rerun with more regions cancelled the upload, and dropped the widening"; exit 1
