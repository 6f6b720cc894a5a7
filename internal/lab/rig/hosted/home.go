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

// MakeHome turns h's namespace into its [Router], with the host's programs on a private
// network behind it. h's line must be a device of its name. route is options for their route.
func (h *Host) MakeHome(ctx context.Context, route string) error {
	if h.OutboundOnly = true; h.Router == NoRouter {
		return h.onRouter(ctx, fmt.Sprintf(`nft "table inet filter { chain input { type filter hook input priority 0; iifname != lo tcp dport %d drop; }; }"`, nodePort))
	}
	h.home = true
	return Script(ctx, h.Router.script(h.Name, h.namespace(), route))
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
