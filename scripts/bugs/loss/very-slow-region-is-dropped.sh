#!/bin/bash
# Promise (promises.md): a delivery outlasts a region with up to half of the relays, also if the others are far slower.
# Three fast relays at home, and three sound ones with room on slow lines. Right: after a send that exits 0, no more lots
# than parity covers lie only at home. CONTROL=1: the lines are 4 Mbit/s.
. "${BUGS:?}/prelude.sh"
up --relays 0 --records 1
rate=${RATE:-200kbit}; control && rate=4Mbit
for i in {0..5}; do
  if ((i < 3)); then region=home line=(--uplink 100Mbit); else region=away line=(--download-limit $rate --uplink $rate); fi
  "$B" network invite --dir "$N" --relay volunteer-$i --region $region >invite-$i || fail invite
  start relay-$i --invite invite-$i --addr 127.0.0.1:$((7000 + i)) --capacity 2GB "${line[@]}"
done
network '.relays_up == 6' || fail "the relays are not up"
sleep 2
rnd "${SIZE:-5000000}" film.mov
began=$SECONDS
BATON_HOME=$N/users/alice timeout "${MOST:-600}" "$B" send film.mov --to bob --verbose --timeout 60s >out 2>err; code=$?
grep -v 'falls out' err; grep -o 'err=.*' err | sort | uniq -c
lots_of() { for i; do ls "$N"/relay-$i/store/lots; done | grep '\.lot$' | cut -d- -f2 | sort -u | wc -l; }
all=$(lots_of {0..5}) away=$(lots_of 3 4 5)
echo "exit $code after $((SECONDS - began)) s; $((all - away)) of $all lots lie only at home"
((code == 0)) || fail "the send has not ended well"
((all - away <= 5))
