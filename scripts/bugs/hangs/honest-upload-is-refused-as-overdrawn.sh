#!/bin/bash
# Honest sends that fit their quota end in handoffs, whatever relays come and go. Dana has begun a trailer of 5 MB and a film of 60 MB, on a
# quota of 66 MB. The film stops at 85%. When she resumes it, its three holders are away, so it goes to three others. The first three
# return, and she resumes the trailer. Right: it is handed off, as it is with a large quota (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
stop() { for i; do p=$(jq ".nodes[]|select(.name==\"relay-$i\").pid" $N/cluster.json); kill $p; done; for i; do p=$(jq ".nodes[]|select(.name==\"relay-$i\").pid" $N/cluster.json); await "ended $p"; done; }
start() { for i; do $B relay run --dir $N/relay-$i >log$i 2>&1 & done; }
listed() { await "$B network status --dir $N 2>&1 | grep -q '^Relays  *$1 up'"; }
lots() { for i; do ls $N/relay-$i/store/lots; done | grep -c '\.lot$'; }
up --relays 6 --time-scale 120
as dana join "$($B network invite --dir $N --user dana --quota $((${CONTROL:-0} ? 1000 : 66))MB 2>/dev/null)" >/dev/null 2>&1 || exit 2
bob=$(as bob id --json | jq -r .id); stop 3 4 5; listed 3; head -c 60000000 /dev/urandom >film; head -c 5000000 /dev/urandom >trailer
begin() { BATON_HOME=$N/users/dana $B send $1 --to $bob --limit $2 >said 2>&1 & s=$!; await "((\$(lots 0 1 2) >= $3))"; kill -9 $s; wait $s 2>/dev/null; }
begin trailer 500kB 3; begin film 4MB $(($(lots 0 1 2) + 174)); stop 0 1 2; start 3 4 5; sleep 3; listed 3
as dana send film --to $bob --timeout 30s >said 2>&1 || exit 2
start 0 1 2; listed 6; sleep 20; echo "the relays have $(lots 0 1 2) and $(lots 3 4 5) copies"
as dana send trailer --to $bob --timeout 25s >said 2>&1 && { echo "the trailer is handed off"; exit 0; }
tail -4 said; echo "the relays refuse the rest of an honest upload that was admitted"; exit 1
