#!/bin/bash
# A running record node's firewall loses the rule that opens its port. Like any stateful firewall it keeps established connections, so the peers' old ones go on, but no user can connect.
# Promise (docs/operators.md): `doctor --dir` checks a node's connections, and exits with 1 on a problem, as the last release does here.
# CONTROL=1: the firewall cuts the old connections too. Needs root and nft.
. "${BUGS:?}/prelude.sh"
chmod 755 "$W"
# This namespace is "the Internet", on documentation addresses. Other machines are namespaces behind it.
[ "$(ip -o link | grep -c 'state UP')" = 0 ] || fail "needs a network namespace of its own"
mount -t tmpfs none /run && mkdir /run/netns || fail "mount"
: >hosts; echo "nameserver 127.0.0.1" >resolv.conf; mount --bind hosts /etc/hosts && mount --bind resolv.conf /etc/resolv.conf || fail "mount"
echo 1 >/proc/sys/net/ipv4/ip_forward
on() { local h=$1; shift; if [ "$h" = - ]; then "$@"; else nsenter --net="/run/netns/$h" "$@"; fi; }
# machine NAME PARENT PARENT_ADDRESS OWN_ADDRESS
machine() {
  ip netns add "$1" && on "$2" ip link add "to-$1" up type veth peer eth0 netns "$1" && on "$2" ip addr add "$3" peer "$4" dev "to-$1" &&
    on "$1" sh -c "ip link set lo up; ip link set eth0 up; ip addr add $4 peer $3 dev eth0; ip route add default via $3; echo 1 >/proc/sys/net/ipv4/ip_forward" || fail "machine $1"
}
# daemon MACHINE LOG ARGUMENTS...
daemon() { local h=$1 log=$2; shift 2; if [ "$h" = - ]; then "$B" "$@" >>"$log" 2>&1 & else nsenter --net="/run/netns/$h" "$B" "$@" >>"$log" 2>&1 & fi; }
# records ADDRESS... makes a public network of five record nodes; the caller starts them.
records() {
  local i=0 a; for a; do "$B" record init --dir rec$i --addr "$a" >$i.card 2>/dev/null || fail "record init"; i=$((i + 1)); done
  "$B" network init --dir net --name lab ?.card >/dev/null 2>&1 || fail "network init"
}
record() { daemon "$1" "rec$2.log" record run --dir "rec$2" --network net/network.json; }
ip addr add 192.0.2.1/32 dev lo
machine router - 203.0.113.1 203.0.113.2; machine server router 192.168.1.1 192.168.1.2
on router nft -f - <<END || fail nft
table ip home {
  chain pre { type nat hook prerouting priority -100; ip daddr 203.0.113.2 tcp dport 7441 dnat to 192.168.1.2; }
  chain post { type nat hook postrouting priority 100; ip saddr 192.168.1.0/24 masquerade; }
  chain wall { type filter hook forward priority 0; }
}
END
echo "203.0.113.2 studio.example" >>hosts
records studio.example:7441 192.0.2.1:744{2..5}; for i in 1 2 3 4; do record - $i; done
daemon server rec0.log record run --dir rec0 --network net/network.json --metrics 127.0.0.1:9441
count() { "$B" network status --dir net 2>&1 | grep -q "$1 of 5 nodes up"; }
within 60 'count 5 >/dev/null 2>&1' && sleep 25 && on server "$B" doctor --dir rec0 >/dev/null || fail "the record nodes are not up"
state='ct state new'; [ "$CONTROL" != 1 ] || state=
on router nft "add rule ip home wall ip daddr 192.168.1.2 tcp dport 7441 $state reject with tcp reset" || fail nft
sleep "${WAIT:-130}"
count 4 || fail "the node is still reached"
on server "$B" doctor --dir rec0 >said 2>&1; rc=$?; grep -v ^ok said
echo "no user has been able to connect for ${WAIT:-130} s; doctor exits $rc, and /healthz says: $(on server curl -s 127.0.0.1:9441/healthz)"
[ $rc = 1 ]
