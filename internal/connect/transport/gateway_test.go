package transport

import (
	"net"
	"testing"

	"baton/internal/core/network"
)

func TestAGatewayDialsAPrivateAddressOnlyInAPrivateNetwork(t *testing.T) {
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	for _, addr := range []string{"127.0.0.1:" + port, "localhost:" + port, network.Via("127.0.0.1:" + port)} {
		for _, private := range []bool{false, true} {
			conn, err := NewGateway(&network.Network{Private: private}, nil, 0, 0).dial(t.Context(), network.Peer{Addr: addr})
			if err == nil {
				_ = conn.Close()
			}
			if (err == nil) != private {
				t.Errorf("%s, in a network that is private (%v): %v", addr, private, err)
			}
		}
	}
}
