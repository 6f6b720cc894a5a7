#!/bin/bash
# Promise (docs/volunteers.md): "the network counts the lower of the two".
# Three relays have lines of 20 Mbit/s (MBIT). One declares 80 and serves a fast recipient. One declares nothing. One declares
# 20 and serves a recipient with a line of 2. Right: `network status` shows 16 to 24 Mbit/s for each. With a line as fast as
# the first declares (CONTROL=1), it keeps its 80. Needs root, tc, jq.
. "${BUGS:?}/prelude.sh"
MBIT=${MBIT:-20}
[ "$(ip -o link | grep -c 'state UP')" = 0 ] || fail "needs a network namespace of its own"
mount -t tmpfs none /run && mkdir /run/netns || fail mount
echo 1 >/proc/sys/net/ipv4/ip_forward; ip addr add 10.9.0.1/32 dev lo; touch /run/netns/top; mount --bind /proc/self/ns/net /run/netns/top
on() { nsenter --net="/run/netns/$1" "${@:2}"; }
machine() { # NAME PARENT PARENT_ADDRESS OWN_ADDRESS
  ip netns add $1 && on $2 ip link add to-$1 up type veth peer eth0 netns $1 && on $2 ip addr add $3 peer $4 dev to-$1 &&
    on $1 sh -c "ip link set lo up; ip link set eth0 up gso_max_segs 1; ip addr add $4 peer $3 dev eth0; ip route add default via $3; echo 1 >/proc/sys/net/ipv4/ip_forward" || fail "machine $1"
}
shape() { on $1 tc qdisc add dev $2 root tbf rate $3mbit burst 16k latency 100ms || fail tc; }
relay() { # MACHINE NAME ADDRESS FLAGS...
  $B relay init "$($B network invite --dir net --relay $2 2>/dev/null)" --dir $2 --capacity 5GB --addr $3 "${@:4}" >init 2>&1 || fail "$(cat init)"
  nsenter --net=/run/netns/$1 $B relay run --dir $2 >$2.log 2>&1 &
}
join() { BATON_HOME=$W/$1 $B join "$($B network invite --dir net --user $1 2>/dev/null)" --json --timeout 40s 2>/dev/null | jq -r .id; }
listed() { $B network status --dir net --json 2>/dev/null | jq ".relays[] | select(.volunteer == \"$1\").uplink / 125000 | round"; }
status() { on $1 $B relay status --dir $1 "${@:2}"; }
measured() { status $1 --json | jq .uplink.measured; }
send() { echo $1 >only; BATON_HOME=$W/alice $B send $1.film --to "$(join $2)" --copies 1 --volunteers only --timeout 40s --json 2>send.log | jq -r 'select(.safe).delivery'; }
for i in 1 2 3 4 5; do $B record init --dir rec$i --addr 10.9.0.1:744$i >$i.card 2>/dev/null || fail "record init"; done
$B network init --dir net --private ?.card >/dev/null 2>&1 || fail "network init"
for i in 1 2 3 4 5; do $B record run --dir rec$i --network net/network.json >rec$i.log 2>&1 & done
await "$B network status --dir net 2>&1 | grep -q '5 of 5 nodes up'"
names=(- boaster silent honest)
for i in 1 2 3; do
  machine router$i top 10.9.$i.1 10.9.$i.2; machine ${names[i]} router$i 10.9.$i.3 10.9.$i.4; ip route add 10.9.$i.4 via 10.9.$i.2
  relay top peer$i 10.9.0.1:750$i --uplink 1Gbit
done
shape router1 eth0 $([ -n "$CONTROL" ] && echo $((4 * MBIT)) || echo $MBIT); shape router2 eth0 $MBIT; shape router3 eth0 $MBIT
machine far top 10.9.4.1 10.9.4.2; shape top to-far $((MBIT / 10))
relay boaster boaster 10.9.1.4:7500 --uplink $((4 * MBIT))Mbit; relay silent silent 10.9.2.4:7500; relay honest honest 10.9.3.4:7500 --uplink ${MBIT}Mbit
await "$B network status --dir net 2>&1 | grep -q '^Relays  *6 up'"
join alice >/dev/null; head -c $((MBIT * 20))000000 /dev/urandom >boaster.film; head -c $((MBIT * 2))000000 /dev/urandom >honest.film
fast=$(send boaster bob); slow=$(send honest carol); [ -n "$fast" ] && [ -n "$slow" ] || fail "$(cat send.log)"
sleep 20 # until each witness has seen the empty line
BATON_HOME=$W/bob $B receive $fast --out bob-out >bob.log 2>&1 &
BATON_HOME=$W/carol nsenter --net=/run/netns/far $B receive $slow --out carol-out >carol.log 2>&1 &
for _ in $(seq 30); do sleep 5; (($(measured boaster) > 0 && $(measured silent) > 0)) && break; done; sleep 5
for name in boaster silent honest; do echo "$name: listed at $(listed $name) Mbit/s; $(status $name | grep ^Uplink)"; done
near() { ((5 * $1 >= 4 * $2 && 5 * $1 <= 6 * $2)); }
near $(listed boaster) $([ -n "$CONTROL" ] && echo $((4 * MBIT)) || echo $MBIT) && (($(measured silent) > 0)) && near $(listed silent) $MBIT && (($(listed honest) == MBIT))
