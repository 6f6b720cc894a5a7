#!/bin/bash
# Bob has signed for a delivery, and Carol has not. The relays lose their lots, so a repeated send uploads what is missing. The delivery expires
# (or is cancelled) meanwhile. That run then deletes the home's note of the files, and the sender can never again save a proof with files of what Bob
# signed for; it is told to "use the home that sent it". Promise: R11, a proof "also after the data is gone", from "the home that sent" it.
# Right: the proof is saved. CONTROL=1 lets the delivery expire with no rerun.
set -u; B=${BATON:?set BATON to the program}; W=$(mktemp -d); cd "$W" || exit 2
trap '"$B" dev down --dir "$W/net" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
setup(){ echo "setup failed: $*"; exit 2; }
as(){ BATON_HOME=$W/net/users/$1 "$B" "${@:2}"; }
"$B" dev up --dir net --relays 3 --users alice,bob,carol --time-scale 20 >/dev/null 2>&1 || setup "dev up"
head -c 5000000 /dev/urandom > film; send(){ as alice send film --to bob,carol --timeout 60s "$@"; }
D=$(send --json 2>/dev/null | jq -r .delivery); [ ${#D} = 64 ] || setup send
as bob receive "$D" --out got --timeout 30s >/dev/null 2>&1 && as alice proof "$D" --with-files --out before.proof >/dev/null || setup "receive and proof"
sleep 6 # until the new roster counts as settled
rm net/relay-[012]/store/lots/"$D"-*.lot || setup "no lot files"
as alice expire "$D" --expires 12s --timeout 30s >/dev/null || setup expire
[ -n "${CONTROL:-}" ] || { send --limit 100kB 2>&1 | grep '^baton:' | tee said; grep -q 'uploading what is missing' said || setup "the rerun uploaded nothing"; }
for _ in $(seq 60); do as alice status "$D" --json | jq -e .released >/dev/null && break; sleep 1; done
as alice proof "$D" --with-files --out after.proof --timeout 30s && { echo "right: the proof with files is saved"; exit 0; }
echo "FAULT: the sender's home has lost what ties the proof to the files"; exit 1
