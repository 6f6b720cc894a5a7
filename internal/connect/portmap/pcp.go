package portmap

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"time"
)

const (
	pcpPort            = 5351
	pcpVersion, pcpMap = 2, 1
	pcpReply           = 0x80
	tcpProtocol        = 6
	pcpTries           = 4
)

// pcp is the MAP request of RFC 6887.
type pcp struct{ nonce [12]byte }

// A pcpMessage is a request or a reply.
type pcpMessage struct {
	Version, Opcode, _, Result uint8
	Lifetime                   uint32
	Client                     [16]byte // a reply has the router's uptime here
	Nonce                      [12]byte
	Protocol                   uint8
	_                          [3]byte
	Inside, Outside            uint16
	Address                    [16]byte
}

func (pcp) name() string { return "PCP" }

func (p pcp) forward(ctx context.Context, r route, outside uint16, lease time.Duration) (uint16, error) {
	conn, err := net.DialUDP("udp4", &net.UDPAddr{IP: r.inside.Addr().AsSlice()}, net.UDPAddrFromAddrPort(netip.AddrPortFrom(r.gateway, pcpPort)))
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	if lease == 0 {
		outside = 0 // RFC 6887, 15.1, with erratum 3621
	}
	request := pcpMessage{
		Version: pcpVersion, Opcode: pcpMap, Lifetime: uint32(lease.Seconds()), Client: r.inside.Addr().As16(), Nonce: p.nonce,
		Protocol: tcpProtocol, Inside: r.inside.Port(), Outside: outside, Address: netip.IPv4Unspecified().As16(),
	}
	for try := 0; try < pcpTries && ctx.Err() == nil; try++ {
		_ = conn.SetDeadline(time.Now().Add(timeout / pcpTries))
		if err := binary.Write(conn, binary.BigEndian, request); err != nil {
			return 0, err
		}
		var reply pcpMessage
		packet := make([]byte, 1100)
		n, _ := conn.Read(packet)
		if _, err := binary.Decode(packet[:n], binary.BigEndian, &reply); err != nil || reply.Opcode != pcpMap|pcpReply || reply.Nonce != p.nonce {
			continue
		}
		if reply.Result != 0 {
			return 0, fmt.Errorf("refused with result %d", reply.Result)
		}
		return reply.Outside, nil
	}
	return 0, errNoAnswer
}
