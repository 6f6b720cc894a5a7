package peak

import (
	"context"
	"fmt"
	"sync"

	"baton/internal/lab/rig/hosted"
)

const (
	hubAddr = "198.18.0.1"
	// A link queues this much before it drops, and passes one large segment at once.
	shaping = "burst 72kb latency 50ms"
)

// A hub routes between hosts. It is this process's own network namespace, which
// has no way out.
type hub struct {
	mu    sync.Mutex
	hosts map[string]*host
}

// A host is behind a link. Its name is also that of the hub's end of the link.
type host struct {
	*hosted.Host
	link Link
	mtu  int
}

func newHub(ctx context.Context) (*hub, error) {
	if err := hosted.Prepare(ctx); err != nil {
		return nil, err
	}
	return &hub{hosts: map[string]*host{}}, hosted.Script(ctx,
		fmt.Sprintf("ip link set lo up; ip address add %s/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward", hubAddr))
}

func (b *hub) add(ctx context.Context, link Link, mtu int) (*hosted.Host, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	h := hosted.NewHost(len(b.hosts)+1, float64(link))
	if err := h.Make(ctx); err != nil {
		return nil, err
	}
	b.hosts[h.Name] = &host{h, link, mtu}
	return h, hosted.Script(ctx, fmt.Sprintf(`ip link add name %[1]s up mtu %[5]d type veth peer name line mtu %[5]d netns %[1]s
		ip route add %[2]s dev %[1]s; tc qdisc add dev %[1]s root %[4]s
		ip -n %[1]s link set line up; ip -n %[1]s address add %[2]s/32 dev line
		ip -n %[1]s route add default via %[3]s dev line onlink; tc -n %[1]s qdisc add dev line root %[4]s`,
		h.Name, h.Addr, hubAddr, fmt.Sprintf("tbf rate %.0fkbit %s", link*1000, shaping), mtu))
}
