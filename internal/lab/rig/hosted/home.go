package hosted

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"baton/internal/lab/cluster"
)

// A Mapping is how a router lets programs open a port.
type Mapping string

// The ways of mapping.
const (
	NoMapping Mapping = ""
	UPnP      Mapping = "UPnP"
	NATPMP    Mapping = "NAT-PMP"
	PCP       Mapping = "PCP"
)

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

// MakeHome turns h's namespace into a home router, with the host's programs on a private
// network behind it. h's link must be a device of its name. route is options for their route.
func (h *Host) MakeHome(ctx context.Context, route string) error {
	h.home, h.OutboundOnly = true, true
	return Script(ctx, fmt.Sprintf(`ip netns add %[1]s-home; ip -n %[1]s-home link set lo up
		ip -n %[1]s link add lan type veth peer name eth0 netns %[1]s-home
		ip -n %[1]s address add 192.168.1.1/24 dev lan; ip -n %[1]s link set lan up
		ip -n %[1]s-home address add 192.168.1.2/24 dev eth0; ip -n %[1]s-home link set eth0 up
		ip -n %[1]s-home route add default via 192.168.1.1 %[2]s
		ip netns exec %[1]s sh -c 'echo 1 > /proc/sys/net/ipv4/ip_forward'
		echo '%[3]s' | ip netns exec %[1]s nft -f -`, h.Name, route, homeRules))
}

// StartMapping runs miniupnpd on h's router, with its files in dir, until ctx ends.
func (h *Host) StartMapping(ctx context.Context, dir string, by Mapping) (*cluster.Process, error) {
	// miniupnpd maps nothing from a reserved address, so it is told another. Nobody calls that one.
	const settings = "ext_ifname=%s\next_ip=11.0.0.1\nlistening_ip=lan\nenable_upnp=%s\nenable_natpmp=%s\nsecure_mode=yes\n" +
		"uuid=00000000-0000-0000-0000-000000000001\nallow 1024-65535 192.168.1.0/24 1024-65535\n"
	yes := map[bool]string{true: "yes", false: "no"}
	file := filepath.Join(dir, h.Name+"-router.conf")
	if err := os.WriteFile(file, fmt.Appendf(nil, settings, h.Name, yes[by == UPnP], yes[by != UPnP]), 0o644); err != nil {
		return nil, err
	}
	if otherVersion, shared := map[Mapping]int{NATPMP: 2, PCP: 0}[by]; shared { // one setting turns both on
		if err := h.onRouter(ctx, fmt.Sprintf("nft add rule inet filter input udp dport 5351 @th,64,8 %d drop", otherVersion)); err != nil {
			return nil, err
		}
	}
	_ = os.Remove(file + ".pid") // of one that was killed
	daemon := cluster.User{Binary: "miniupnpd", Prefix: enter(h.Name)}
	return daemon.Start(ctx, "-d", "-f", file, "-P", file+".pid"), nil
}

// Forget has h's router lose its mappings and its connections, as at a restart.
func (h *Host) Forget(ctx context.Context) error {
	return h.onRouter(ctx, "nft flush chain inet filter miniupnpd; nft flush chain inet filter prerouting_miniupnpd; conntrack -F")
}

func (h *Host) onRouter(ctx context.Context, commands string) error {
	return Script(ctx, fmt.Sprintf("ip netns exec %s sh -ec '%s'", h.Name, commands))
}
