package portmap

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestARouterThatIgnoresNATPMPIsSilent(t *testing.T) {
	router, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.53.51.1:5351")
	if err != nil {
		t.Skip("the protocol's port is taken:", err)
	}
	defer router.Close()
	r := route{gateway: netip.MustParseAddr("127.53.51.1"), inside: netip.MustParseAddrPort("127.0.0.1:7440")}
	if _, err := (natPMP{}).forward(t.Context(), r, 7440, time.Minute); err == nil || !silent(err) {
		t.Errorf("it is taken for an answer: %v", err)
	}
}
