package lines

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"baton/internal/lab/rig/hosted"
	"baton/internal/lab/workload"
)

// On the machines' own network a host is called at its machine's address, which translates.
// Between the two is a namespace that only forwards, at the line's rate. A queue in the
// host itself would hold its sockets back rather than drop.

const (
	firstPort = 7500
	// Both ends of every device have one address and no ARP, so that no neighbour is ever looked for.
	hardware = "address 02:00:00:00:00:01"
	// A fresh table replaces one that a killed run has left.
	translation = `nft -f - <<END
		table ip batonlab
		delete table ip batonlab
		table ip batonlab {
			chain calls { type nat hook prerouting priority -100; }
			chain callers { type nat hook postrouting priority 100; ip saddr 198.18.0.0/16 snat to %s; }
		}` + "\nEND"
)

// switches must be on while a machine carries hosts. Without the second, it would answer a late packet with a reset.
var switches = []string{"/proc/sys/net/ipv4/ip_forward", "/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal"}

// publish gives every host its machine's address, and ports of its own there.
func (n *Net) publish(ctx context.Context) error {
	taken := make([]int, len(n.Machines))
	for _, p := range n.ports {
		if p.Broken || p.Hidden || p.Loss > 0 || p.Trip > 0 {
			return errNoPaths
		}
		addr, err := resolve(ctx, n.Machines[p.Machine])
		if err != nil {
			return err
		}
		p.Public = netip.AddrPortFrom(addr, uint16(firstPort+2*taken[p.Machine]))
		taken[p.Machine]++
	}
	return nil
}

func resolve(ctx context.Context, machine string) (netip.Addr, error) {
	name, _, err := net.SplitHostPort(machine)
	if err != nil {
		return netip.Addr{}, err
	}
	addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", name)
	if addrs = slices.DeleteFunc(addrs, netip.Addr.IsLoopback); len(addrs) == 0 {
		return netip.Addr{}, errors.Join(fmt.Errorf("the machine %s has no IPv4 address at which others can call it", name), err)
	}
	return addrs[0].Unmap(), nil
}

// wire connects the hosts to the machine's network. stop leaves that as it was.
func (n *Net) wire(ctx context.Context) (stop func() error, err error) {
	self, err := resolve(ctx, n.Machines[n.Self])
	if err != nil {
		return nil, err
	}
	if err := hosted.Script(ctx, fmt.Sprintf(translation, self)); err != nil {
		return nil, err
	}
	undo := []string{"set +e", "nft delete table ip batonlab"}
	for _, path := range switches {
		was, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr, os.WriteFile(path, []byte("1"), 0))
		undo = append(undo, fmt.Sprintf("echo %.1s > %s", was, path))
	}
	for _, p := range n.ports {
		undo = append(undo, "ip link delete "+p.Name)
	}
	stop = func() error { return hosted.Script(context.WithoutCancel(ctx), strings.Join(undo, "; ")) }
	if err := errors.Join(err, hosted.Each(len(n.ports), func(i int) error { return n.ports[i].wire(ctx) })); err != nil {
		return nil, errors.Join(err, stop())
	}
	return stop, nil
}

// packetBytes is p's largest packet. One that is larger than usual lasts a millisecond on the line at most.
func (p *Port) packetBytes() int { return min(p.mtu, max(workload.PacketBytes, int(p.Mbit*125))) }

func (p *Port) wire(ctx context.Context) error {
	end := fmt.Sprint(hardware, " mtu ", p.packetBytes())
	script := fmt.Sprintf(`ip netns add %[1]s-line
		ip link add %[1]s %[3]s type veth peer name wan %[3]s netns %[1]s-line
		ip -n %[1]s-line link add lan %[3]s type veth peer name %[1]s %[3]s netns %[1]s
		ip link set %[1]s arp off up; ip route add %[2]s dev %[1]s
		for end in wan lan; do ip -n %[1]s-line link set $end arp off up; done
		ip -n %[1]s-line route add %[2]s dev lan; ip -n %[1]s-line route add default dev wan
		ip -n %[1]s link set %[1]s arp off up; ip -n %[1]s address add %[2]s/32 dev %[1]s
		ip -n %[1]s route add default dev %[1]s congctl lock %[4]s
		%[5]s; %[6]s`, p.Name, p.Addr, end, p.net.Congestion, p.shaping(), p.forwarding(true))
	if !p.OutboundOnly {
		script += fmt.Sprintf("\nnft add rule ip batonlab calls ip daddr %s tcp dport %d-%d dnat to %s", p.Public.Addr(), p.Public.Port(), p.Spare().Port(), p.Addr)
	} else if p.Router == hosted.RandomPorts {
		script += fmt.Sprintf("\nnft insert rule ip batonlab callers ip saddr %s snat to %s fully-random", p.Addr, p.Public.Addr())
	}
	return hosted.Script(ctx, script)
}

// shaping gives each line the payload that it carries in a workload's packets, whatever its own are.
func (p *Port) shaping() string {
	const ethernetBytes, tcpIPBytes, burst = 14, 52, 2 * time.Millisecond
	frame := float64(p.packetBytes() + ethernetBytes)
	shape := func(end string, l *line) string {
		rate := p.share(l) * workload.Line{Mbit: l.bytesPerSecond * 8 / 1e6}.PayloadRate() * frame / float64(p.packetBytes()-tcpIPBytes)
		return fmt.Sprintf("tc -n %s-line qdisc replace dev %s root tbf rate %.0f burst %.0f limit %.0f",
			p.Name, end, 8*rate, max(2*frame, rate*burst.Seconds()), rate*l.queue.Seconds())
	}
	return shape("wan", &p.up) + "; " + shape("lan", &p.down)
}

func (p *Port) forwarding(on bool) string {
	return fmt.Sprintf("nsenter --net=/run/netns/%s-line sh -c 'echo %d > %s'", p.Name, map[bool]int{true: 1}[on], switches[0])
}

// counted reads the machine's end of the line. That counts one header for a batch of packets, so up to 4% too little.
func (p *Port) counted() (sent, received int64) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	devices, _ := system.NetDev() // without it, nothing has moved
	return int64(devices[p.Name].RxBytes), int64(devices[p.Name].TxBytes)
}
