#!/bin/bash
# Every 3.5 s another of nine relays freezes for 8 s. Alice sends a correction that borrows, and then the same files whole.
# Right: the correction takes at most 20 s longer, as when no relay freezes (CONTROL=1). Needs jq.
. "${BUGS:?}/prelude.sh"
send() { BATON_HOME=$N/users/alice timeout 150 $B send reel "$@" --json 2>>log | tee out | jq -r 'select(.safe).delivery' | grep .; }
up --relays 9 --users alice,bob,carol
relays=($(jq '.nodes[] | select(.role == "relay").pid' $N/cluster.json))
mkdir reel; head -c 30000000 /dev/urandom >reel/film
v1=$(send --to bob) || exit 2
echo fix >reel/notes
[ "$CONTROL" ] || for ((n = 0; ; n += 4)); do
  pid=${relays[n % 9]}; kill -STOP $pid; (sleep 8; kill -CONT $pid 2>/dev/null) & sleep 3.5
done &
sleep 5; SECONDS=0; send --replaces $v1 >/dev/null || ((SECONDS >= 150)) || exit 2
borrowing=$SECONDS; SECONDS=0; send --to carol >/dev/null || exit 2
echo "the correction took $borrowing s, and the whole send $SECONDS s"; ((borrowing <= SECONDS + 20))
