package hosted

import (
	"fmt"
	"strings"
)

// A Router is a way of standing between a home and the network.
type Router int

// The common kinds. Those that translate addresses let in only what answers a call, unless it says otherwise.
const (
	KeepsPorts  Router = iota // a port inside is the same outside, as on most home routers
	ShiftsPorts               // it is another outside, but the same for all who are called
	RandomPorts               // each connection gets a new one; this is also called symmetric
	FullCone                  // it keeps ports, and anyone can call those that programs dial from
	Resets                    // it keeps ports, and answers an unexpected call with a reset
	TwoInARow                 // one that keeps ports, behind a carrier's that shifts them
	NoRouter                  // the machine has a public address, and only a node's port is shut
	routerCount
)

func (r Router) String() string {
	return [routerCount]string{"keeps-ports", "shifts-ports", "random-ports", "full-cone", "resets", "two-in-a-row", "none"}[r]
}

// Routers returns every kind.
func Routers() (all []Router) {
	for r := range routerCount {
		all = append(all, r)
	}
	return all
}

// RouterNamed undoes [Router.String].
func RouterNamed(name string) (Router, error) {
	for r := range routerCount {
		if r.String() == name {
			return r, nil
		}
	}
	return 0, fmt.Errorf("%q is none of the routers %v", name, Routers())
}

// homeRules translate addresses and let nothing in, but for what miniupnpd adds to its chains.
const homeRules = `table inet filter {
	chain miniupnpd {}
	chain prerouting_miniupnpd {}
	chain postrouting_miniupnpd {}
	chain input { type filter hook input priority 0; iifname != { "lo", "lan" } drop; }
	chain forward { type filter hook forward priority 0; policy drop; iifname "lan" accept; ct state established,related accept; jump miniupnpd; }
	chain prerouting { type nat hook prerouting priority -100; jump prerouting_miniupnpd; }
	chain postrouting { type nat hook postrouting priority 100; oifname != "lan" masquerade; }
}`

// quirks are the rules that come before [homeRules].
var quirks = map[Router][]string{
	ShiftsPorts: {`postrouting oifname != "lan" meta l4proto tcp masquerade to : tcp sport xor 0x0f0f`},
	RandomPorts: {`postrouting oifname != "lan" masquerade fully-random`},
	FullCone:    {`prerouting iifname != "lan" tcp dport 32768-60999 dnat ip to 192.168.1.2`, `forward ct status dnat accept`},
	Resets:      {`input iifname != { "lo", "lan" } meta l4proto tcp reject with tcp reset`},
}

// script returns the commands that put a new namespace, inner, behind outer. route is options for its route.
func (r Router) script(outer, inner, route string) string {
	const home, carrier = "192.168.1", "100.64.0"
	if r == TwoInARow {
		between := outer + "-carrier"
		return ShiftsPorts.stage(outer, between, carrier, "") + KeepsPorts.stage(between, inner, home, route)
	}
	return r.stage(outer, inner, home, route)
}

func (r Router) stage(outer, inner, subnet, route string) string {
	rules := strings.Join(append([]string{homeRules}, quirks[r]...), "\ninsert rule inet filter ")
	return fmt.Sprintf(`ip netns add %[2]s; ip -n %[2]s link set lo up
		ip -n %[1]s link add lan type veth peer name eth0 netns %[2]s
		ip -n %[1]s address add %[3]s.1/24 dev lan; ip -n %[1]s link set lan up
		ip -n %[2]s address add %[3]s.2/24 dev eth0; ip -n %[2]s link set eth0 up
		ip -n %[2]s route add default via %[3]s.1 %[4]s
		ip netns exec %[1]s sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'
		echo '%[5]s' | ip netns exec %[1]s nft -f -
		`, outer, inner, subnet, route, rules)
}
