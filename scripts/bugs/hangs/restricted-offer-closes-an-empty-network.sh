#!/bin/bash
# Promise (docs/promises.md): no few members close admission. Alice's send is restricted to three of eight volunteers, and needs
# nearly all their room. It waits for her own small delivery, which she cancels after Carol has sent a small one too.
# Right: Dave's 100 kB are handed off on the nearly empty network, as without Alice's large send (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
send() { head -c $2 /dev/urandom >$1.file; as $1 send $1.file --to bob --timeout 30s --json 2>$1.err | tee $1.log | jq -r 'select(.safe).delivery'; }
up --relays 8 --capacity 200MB --users alice,bob,carol,dave --time-scale 20
$B network status --dir $N --relays --json | jq -r '[.. | .volunteer? | strings] | unique | .[:3][]' >three
truncate -s 200MB large
room=$(as alice send large --to bob --volunteers three --timeout 5s 2>&1 | tee dry | grep -oP 'can keep \K[0-9]+(?=[.0-9]* MB)' | head -1)
[ -n "$room" ] || { cat dry; exit 2; }
first=$(send alice 8000000); [ -n "$first" ] || exit 2
for ((mb = room * 10 / 32; mb > 0; mb--)); do truncate -s ${mb}MB large; as alice send large --to bob --volunteers three --timeout 2s 2>&1 | grep -c "can keep" >/dev/null || break; done
[ -n "$CONTROL" ] || { BATON_HOME=$N/users/alice $B send large --to bob --volunteers three >large.log 2>&1 & sleep 6; kill -0 $! || exit 2; }
[ -n "$(send carol 8000000)" ] || exit 2
as alice cancel $first >/dev/null || exit 2; sleep 72 # room is held after a minute, at any time scale
[ -z "$(send dave 100000)" ] || { echo "Dave's send is handed off"; exit 0; }
tail -n 2 large.log dave.log dave.err; $B network status --dir $N
grep -q 'held for an earlier offer' dave.log dave.err || exit 2
echo "100 kB wait until their timeout, as \"the network is full\": it holds one delivery of 8 MB on 1.6 GB"; exit 1
