package network_test

import (
	"net"
	"strconv"
	"testing"

	"baton/internal/core/network"
	"baton/internal/core/printable"
)

func FuzzSplitAddr(f *testing.F) {
	for _, seed := range []string{"host.example:7440", "[::1]:1", "[fe80::1%eth0]:1", "127.0.0.1:65536", ":1"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, addr string) {
		host, port, err := network.SplitAddr(addr)
		if err != nil {
			return
		}
		again, samePort, err := network.SplitAddr(net.JoinHostPort(host, strconv.Itoa(int(port))))
		if err != nil || again != host || samePort != port || port == 0 || printable.Text(host) != host {
			t.Fatalf("%q reads as %q and %d", addr, host, port)
		}
	})
}
