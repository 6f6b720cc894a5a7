package portmap

import (
	"encoding/binary"
	"net"
	"net/netip"
	"testing"
)

func TestPCPSuggestsNoPortWhenItDeletes(t *testing.T) {
	router, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.53.51.2:5351")
	if err != nil {
		t.Skip("the protocol's port is taken:", err)
	}
	defer router.Close()
	go func() { // it grants the port that is suggested
		packet := make([]byte, binary.Size(pcpMessage{}))
		for _, from, err := router.ReadFrom(packet); err == nil; _, from, err = router.ReadFrom(packet) {
			packet[1] |= pcpReply
			_, _ = router.WriteTo(packet, from)
		}
	}()
	r := route{gateway: netip.MustParseAddr("127.53.51.2"), inside: netip.MustParseAddrPort("127.0.0.1:7440")}
	if port, err := (pcp{}).forward(t.Context(), r, 7441, lease); err != nil || port != 7441 {
		t.Errorf("a mapping suggests port %d (%v)", port, err)
	}
	if port, err := (pcp{}).forward(t.Context(), r, 7441, 0); err != nil || port != 0 {
		t.Errorf("a deletion suggests port %d (%v)", port, err)
	}
}
