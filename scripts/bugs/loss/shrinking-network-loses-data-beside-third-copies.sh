#!/bin/bash
# Promise 5: "a finished upload is never dropped". Volunteers leave one at a time, and nobody joins. Once room is missing, the next waits
# 13 hours, and the rest two hours each. Right: the operator is told as soon as whole lots don't fit, and while every lot has two copies,
# no copy is deleted in the first 11 hours, every lot gets two copies again with room for 2.5, and no delivery is lost with room for 2.0.
# Among fewer relays no stripe survives the loss of two more, so no copy may make way.
# CONTROL=1: a fresh relay joins for each one that leaves. Needs jq.
. "${BUGS:?}/prelude.sh"
as() { BATON_HOME=$N/users/$1 $B "${@:2}" --timeout 30s --json 2>/dev/null; }
hour=15 disk=${DISK:-35000000}; up --relays 16 --capacity $disk --time-scale $((3600 / hour)) --users alice,bob,carol,dave
for who in alice carol dave; do
  head -c 31000000 /dev/urandom >$who.mov
  ids+=($(as $who send $who.mov --to bob | jq -r '.delivery // empty' | grep .)) || exit 2
done
one=$(($(cat $N/relay-*/store/lots/*.lot | wc -c) / 3))
files() { printf "%s\n" $N/relay-*/store/lots/*.lot | sort; }
copies() { files | sed 's,.*/,,' | cut -d- -f1,2 | sort | uniq -c | awk '{print $1}'; }
lots=$(copies | wc -l); places=$((disk / (one / lots)))
[ "$DISK" ] || ((10 * 9 * disk > 24 * one && 10 * 9 * disk <= 25 * one)) || fail "nine relays have room for 2.5 copies only with disk=$((25 * one / 90))"
for relay in {0..8}; do
  [ "$CONTROL" ] && { $B dev add --dir $N --relays 1 >/dev/null || exit 2; }
  kill -9 "$(jq ".nodes[] | select(.name == \"relay-$relay\").pid" $N/cluster.json)" && mv $N/relay-$relay/store $W/gone-$relay || exit 2
  began=$SECONDS
  for ((s = 0; s < 2 * hour && $(copies | grep -c '[3-9]') < lots; s++)); do sleep 1; done
  if [ ! "$told" ] && $B network status --dir $N --json | jq '.room.missing > 0' | grep -qx true; then
    told=1; (($(copies | grep -c '[2-9]') == lots)) || { echo "the operator is told only when a lot has one copy"; exit 1; }
    files >before; sleep $((began + 11 * hour - SECONDS))
    [ -z "$(files | comm -23 before -)" ] || { echo "copies were deleted within 11 hours of the shortage"; exit 1; }
    sleep $((2 * hour))
  fi
  left=$(ls -d $N/relay-*/store | wc -l); room=$(awk "BEGIN {printf \"%.1f\", $left * $disk / $one}")
  lost=$(for id in ${ids[@]}; do as bob custody $id | jq -r .verdict; done | grep -c lost)
  echo "$left relays, room for $room copies: $((lots - $(copies | wc -l))) lots have none, $(copies | grep -cx 1) one, $(copies | grep -cx 2) two, $(copies | grep -c '[3-9]') three; $lost lost"
  [ ! "$told" ] && ((left * places < 3 * lots)) && { echo "the operator is not told, though $left relays take only $((left * places)) of $((3 * lots)) copies"; exit 1; }
  ((lost)) && { echo "$lost of 3 deliveries are lost, though the relays have room for $room copies of everything"; exit 1; }
  ((left >= 9 && $(copies | grep -c '[2-9]') < lots)) && { echo "some lots lack a second copy, with room for $room copies of everything"; exit 1; }
done
echo "no delivery is lost"
