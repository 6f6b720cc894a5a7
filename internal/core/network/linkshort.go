package network

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
)

const (
	// MaxLinkChars is the length of a short link with IPv4 addresses, also under a passphrase.
	MaxLinkChars = 300
	// leastAddrs are kept even if host names make the link longer.
	leastAddrs = 3
	// linkedRecords leaves room for relays, which outlast a change of all record nodes.
	linkedRecords = 7

	shortHeadBytes = 3 * digest.Size
	portBytes      = 2
)

// An address is a byte for its kind, the host and the port. A name's kind is its length plus nameKind.
const (
	ipv4Kind = iota
	ipv6Kind
	nameKind
)

// Short returns l with addresses in place of its network's file: those of the record
// nodes, and then as many of its relays' as fit.
func (l DeliveryLink) Short() DeliveryLink {
	var addrs []string
	records := l.Network.Records[:min(len(l.Network.Records), linkedRecords)]
	for i, peer := range slices.Concat(records, l.Relays) {
		if all := Addrs(peer.Addr); i == 0 { // with both families, for a machine that has only one
			addrs = all
		} else if len(all) > 0 && !OutboundOnly(peer.Addr) {
			addrs = append(addrs, all[0])
		}
	}
	short := DeliveryLink{Delivery: l.Delivery, Seed: l.Seed, File: l.Network.FileHash()}
	for _, addr := range addrs {
		longer := short
		if longer.Addrs = append(slices.Clip(short.Addrs), addr); len(short.Addrs) < leastAddrs || lockedChars(longer.word()) <= MaxLinkChars {
			short = longer
		}
	}
	return short
}

func (l DeliveryLink) encodeShort() []byte {
	packed := slices.Concat(l.File[:], l.Delivery[:], l.Seed[:])
	for _, addr := range l.Addrs {
		host, port, err := SplitAddr(addr)
		if err != nil {
			continue
		}
		switch ip, err := netip.ParseAddr(host); {
		case err != nil:
			packed = append(append(packed, byte(nameKind+len(host))), host...) // which has at most 253 bytes
		case ip.Is4():
			packed = append(append(packed, ipv4Kind), ip.AsSlice()...)
		default:
			packed = append(append(packed, ipv6Kind), ip.AsSlice()...)
		}
		packed = binary.BigEndian.AppendUint16(packed, port)
	}
	return codec.Encode(packed)
}

var errNoAddrs = errors.New("the link has no valid addresses")

func decodeShort(body []byte) (l DeliveryLink, _ error) {
	packed, err := codec.Decode[[]byte](body)
	if err != nil || len(packed) <= shortHeadBytes {
		return l, errNoAddrs
	}
	for _, field := range [][]byte{l.File[:], l.Delivery[:], l.Seed[:]} {
		packed = packed[copy(field, packed):]
	}
	for len(packed) > 0 && len(l.Addrs) < maxLinkRelays {
		kind, rest := int(packed[0]), packed[1:]
		size := kind - nameKind
		if kind < nameKind {
			size = []int{ipv4Kind: net.IPv4len, ipv6Kind: net.IPv6len}[kind]
		}
		if len(rest) < size+portBytes {
			return DeliveryLink{}, errNoAddrs
		}
		host := string(rest[:size])
		if ip, _ := netip.AddrFromSlice(rest[:size]); kind < nameKind {
			host = ip.String()
		}
		addr := net.JoinHostPort(host, strconv.Itoa(int(binary.BigEndian.Uint16(rest[size:]))))
		if _, _, err := SplitAddr(addr); err != nil {
			return DeliveryLink{}, errNoAddrs
		}
		l.Addrs, packed = append(l.Addrs, addr), rest[size+portBytes:]
	}
	return l, nil
}
