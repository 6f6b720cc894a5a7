package peak

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
)

const (
	// Hosts are in the range that RFC 2544 sets aside for benchmarks.
	hubAddr      = "198.18.0.1"
	namespaceDir = "/run/netns"
	// A link queues this much before it drops, and passes one large segment at once.
	shaping = "burst 72kb latency 50ms"
)

// A hub routes between hosts. It is this process's own network namespace, which
// has no way out.
type hub struct {
	mu    sync.Mutex
	hosts map[string]*host
}

// A host is a network namespace behind a link.
type host struct {
	name, addr string // name is also that of the hub's end of the link
	link       Link
	mtu        int
}

func newHub(ctx context.Context) (*hub, error) {
	return &hub{hosts: map[string]*host{}}, script(ctx, fmt.Sprintf(`mkdir -p %[1]s; mount -t tmpfs tmpfs %[1]s
		ip link set lo up; ip address add %[2]s/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward`, namespaceDir, hubAddr))
}

func (b *hub) add(ctx context.Context, link Link, mtu int) (*host, error) {
	b.mu.Lock()
	n := len(b.hosts) + 1
	h := &host{name: fmt.Sprint("host", n), addr: fmt.Sprintf("198.18.%d.%d", 1+n/200, 1+n%200), link: link, mtu: mtu}
	b.hosts[h.name] = h
	b.mu.Unlock()
	return h, script(ctx, fmt.Sprintf(`ip netns add %[1]s
		ip link add name %[1]s up mtu %[6]d type veth peer name line mtu %[6]d netns %[1]s
		ip route add %[2]s dev %[1]s; tc qdisc add dev %[1]s root %[4]s
		%[5]s sh -ec 'ip link set lo up; ip link set line up; ip address add %[2]s/32 dev line
			ip route add default via %[3]s dev line onlink; tc qdisc add dev line root %[4]s'`,
		h.name, h.addr, hubAddr, fmt.Sprintf("tbf rate %.0fkbit %s", link*1000, shaping), strings.Join(h.enter(), " "), mtu))
}

// enter returns the words that run a command on h.
func (h *host) enter() []string {
	return []string{"nsenter", "--net=" + filepath.Join(namespaceDir, h.name)}
}

func script(ctx context.Context, text string) error {
	if out, err := exec.CommandContext(ctx, "sh", "-ec", text).CombinedOutput(); err != nil {
		return fmt.Errorf("set up the links: %w: %s", err, strings.TrimSpace(string(out)))
	}
	return nil
}
