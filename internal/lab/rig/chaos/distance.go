package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	tunnels "baton/internal/lab/rig/lines"
)

const (
	// From twice this on, clients pace, split and race their pieces in other ways.
	farDelay = 30 * time.Millisecond
	farMTU   = 16000
	// farPackets are under way at most. Further ones wait in the kernel.
	farPackets = 4096
)

// moveClientsAway delays every packet of the clients' connections, except on a slow
// line. They are routed into a device, and written back to it when they are due.
func (*shaper) moveClientsAway(ctx context.Context, congestion string) (stop func() error, err error) {
	device, err := tunnels.OpenTunnel("far")
	if err != nil {
		return nil, err
	}
	routes := fmt.Sprintf(`ip link set lo mtu %[1]d; ip link set far up mtu %[1]d txqueuelen 10000
		for flag in route_localnet accept_local; do echo 1 > /proc/sys/net/ipv4/conf/far/$flag; done
		for device in all far; do echo 0 > /proc/sys/net/ipv4/conf/$device/rp_filter; done
		ip route add default dev far table 1; ip rule add pref 1 fwmark 1 table 1
		ip rule add pref 2 table local; ip rule del pref 0
		ip route change local 127.0.0.1 dev lo table local congctl lock %[2]s`, farMTU, congestion)
	marking := fmt.Sprintf(`table ip far { chain out { type route hook output priority 20;
		meta l4proto tcp ct mark { %d, %d-0xffffffff } meta priority none meta mark set 1; }; }`, clients, clientFirst)
	if err := errors.Join(run(ctx, routes, "sh", "-e"), run(ctx, marking, "nft", "-f", "-")); err != nil {
		return nil, errors.Join(err, device.Close())
	}
	// Where Linux shares the cores out by session, this one would get as much as one client, and on
	// a busy machine all their packets would be seconds late. Elsewhere the file is missing.
	_ = os.WriteFile("/proc/self/autogroup", []byte("-20"), 0)
	done := make(chan struct{})
	go func() {
		defer close(done)
		delay(device)
	}()
	return func() error {
		defer func() { <-done }()
		return device.Close()
	}, nil
}

// delay returns when the device is closed.
func delay(device *os.File) {
	type packet struct {
		data []byte
		due  time.Time
	}
	underWay := make(chan packet, farPackets)
	go func() {
		defer close(underWay)
		for buffer := make([]byte, farMTU); ; {
			n, err := device.Read(buffer)
			if err != nil {
				return
			}
			underWay <- packet{slices.Clone(buffer[:n]), time.Now().Add(farDelay)}
		}
	}()
	for p := range underWay {
		time.Sleep(time.Until(p.due))
		_, _ = device.Write(p.data) // a packet may be lost
	}
}
