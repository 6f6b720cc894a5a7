// Package hosted sets a baton network up as its operators would, with every process on a host of its own. A host
// is a network namespace, and the caller connects them. It needs root on Linux, in network and mount namespaces of
// its own.
package hosted

import (
	"context"
	"fmt"
	"net/netip"
	"os/exec"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	namespaceDir = "/run/netns"
	nodePort     = 7440
	setUpsAtOnce = 16
)

// A Host is a network namespace.
type Host struct {
	Name, Addr   string
	Public       netip.AddrPort // where its node is called
	Mbit         float64        // the rate of its line
	DiskBytes    int64          // a relay's; 0 is 20 GB
	Cores        int            // to which baton is held, or 0
	Machine      int            // that runs it
	Remote       bool           // that is another one
	OutboundOnly bool           // nothing gets in but by a mapped port
	Router       Router         // that keeps callers out, in that case

	home bool // see [Host.MakeHome]
}

// Prepare hides the machine's list of namespaces, so that runs don't meet.
func Prepare(ctx context.Context) error {
	return Script(ctx, fmt.Sprintf("mkdir -p %[1]s; mount -t tmpfs tmpfs %[1]s", namespaceDir))
}

// NewHost names the nth host, counting from 1. Its address is in the range that
// RFC 2544 sets aside for benchmarks.
func NewHost(n int, mbit float64) *Host {
	addr := netip.AddrFrom4([4]byte{198, 18, byte(1 + n/200), byte(1 + n%200)})
	return &Host{Name: fmt.Sprint("host", n), Addr: addr.String(), Public: netip.AddrPortFrom(addr, nodePort), Mbit: mbit}
}

// Spare returns a second port at which h can be called.
func (h *Host) Spare() netip.AddrPort { return netip.AddrPortFrom(h.Public.Addr(), h.Public.Port()+1) }

// Make makes h's namespace, with no line yet.
func (h *Host) Make(ctx context.Context) error {
	return Script(ctx, fmt.Sprintf("ip netns add %[1]s; ip -n %[1]s link set lo up", h.Name))
}

// Enter returns the words that run a command on h.
func (h *Host) Enter() []string { return enter(h.namespace()) }

func (h *Host) namespace() string {
	if h.home {
		return h.Name + "-home"
	}
	return h.Name
}

func enter(namespace string) []string {
	return []string{"nsenter", "--net=" + filepath.Join(namespaceDir, namespace)}
}

// Script runs shell commands that set up network devices, and stops at the first that fails.
func Script(ctx context.Context, text string) error {
	if out, err := exec.CommandContext(ctx, "sh", "-ec", text).CombinedOutput(); err != nil {
		return fmt.Errorf("set up the links: %w: %s", err, strings.TrimSpace(string(out)))
	}
	return nil
}

// Each runs do for 0 to n-1, a few at a time.
func Each(n int, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(setUpsAtOnce)
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}
