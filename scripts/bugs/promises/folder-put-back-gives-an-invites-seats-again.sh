#!/bin/bash
# An invite key's invite fails, and the night's backup copies its folder. The rerun gives the invite. Later the folder is put back from that copy.
# Promise (operators.md): invites go on "from any copy of the folder, since the record nodes remember which are given".
# Right: a volunteer of each of two invites can join, as when the copy is older than the failure (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
net() { await "$B network status --dir $N --json 2>/dev/null | jq -es '.[0] | .epoch == 1 and .records_up == 5' >/dev/null"; }
up --relays 1 --time-scale 20
key=$($B network inviter --dir guild $N/network.json | grep -o 'id[a-z0-9]\{40,\}' | head -n 1)
$B network change --dir $N --add-inviter guild=$key --count 20 >/dev/null && cp $N/next.json . || exit 2
for i in 0 1 2 3 4; do $B record approve --dir $N/record-$i next.json >/dev/null; done; net
await "$B network invites --dir guild 2>&1 | grep -c warning | grep -qx 0"
invite() { $B network invite --dir guild --volunteers $1 --count 2; }
[ -z "$CONTROL" ] || cp -a guild nightly
for n in record-{0,1}; do mv $N/$n/store $n.away; done; invite club 2>/dev/null && exit 2
for n in record-{0,1}; do mv $n.away $N/$n/store; done; net
[ -n "$CONTROL" ] || cp -a guild nightly
invite club >club || exit 2; rm -r guild; mv nightly guild; invite school >school || exit 2
join() { $B relay init --dir $1$2 $1 --capacity 1GB --uplink 10Mbit --outbound-only >said 2>&1 && { timeout 4 $B relay run --dir $1$2 >said 2>&1; (($? == 124)); }; }
join club 1 && join club 2 || { cat said; exit 2; }
join school 1 && { echo "both invites work"; exit 0; }
echo "the second invite is unused, but: $(grep -m 1 ^baton: said)"; exit 1
