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

// A FileHash is a hash of all that a network's file says about its first epoch, including the addresses and
// timers, which nobody has signed. Later epochs are signed.
type FileHash [20]byte

// FileHash returns that of n's file. Links carry it, so it must never change.
func (n *Network) FileHash() FileHash {
	first := n.First().withoutChain()
	first.Format = 0 // a program that drops this field must still find the network, to be told to upgrade
	sum := digest.Sum("network file", codec.Encode(first))
	return FileHash(sum[:])
}

// A Locator stands for a network in a link or an invite. Its size does not depend on the network's history.
type Locator struct {
	File  FileHash
	Addrs []string // where that file may be had, from whoever answers
	Doors []string // the same for a browser; see [Network.BrowserLink]
}

const (
	// maxLocatorBytes is what a link of [MaxLinkChars] has room for.
	maxLocatorBytes = (MaxLinkChars-len("baton-link-2."))*3/4 - checksumBytes - 2 - LinkLockBytes - 2*digest.Size
	// mostLocated is how many record nodes a locator lists before it lists relays.
	mostLocated = 5
	// mostGateways is the most gateways that a locator lists.
	mostGateways = 2
	portBytes    = 2
)

// An address is packed as a byte for its kind, the host and the port. A name's kind is nameKind plus the number of
// bytes that follow before the port: a count of the bytes with which it ends like the name before it, and the others.
const (
	ipv4Kind = iota
	ipv6Kind
	nameKind = ipv6Kind
)

var errNoAddrs = errors.New("it has no valid addresses")

// Locate returns a locator with as many addresses as fit, and at least one. It has some relays
// if it can, since those outlast a change of all record nodes. It begins with a gateway if there is one.
func (n *Network) Locate(relays []Peer) Locator {
	some := min(len(n.Records), mostLocated)
	l := Locator{File: n.FileHash()}
	peers, gateways := slices.Concat(n.Records[:some], relays, n.Records[some:]), n.Gateways()
	gateways = gateways[:min(len(gateways), mostGateways)]
	for i, gateway := range gateways {
		peers = slices.Insert(peers, 2*i, gateway.Peer()) // so that long names leave room for a record node
	}
	for i, peer := range peers {
		addrs := Addrs(peer.Addr)
		if OutboundOnly(peer.Addr) {
			continue
		} else if i >= Families+len(gateways) { // the first ones have both families, for a machine that has only one
			addrs = addrs[:min(len(addrs), 1)]
		}
		for _, addr := range addrs {
			longer := Locator{File: l.File, Addrs: append(slices.Clip(l.Addrs), addr)}
			if _, _, err := SplitAddr(addr); err == nil && len(longer.pack()) <= maxLocatorBytes {
				l = longer
			}
		}
	}
	if len(l.Addrs) == 0 { // every name is longer than the room
		l.Addrs = Addrs(n.Records[0].Addr)[:1]
	}
	return l
}

// Peers returns the addresses as peers whose ids are not known.
func (l Locator) Peers() (peers []Peer) {
	for _, addr := range l.Addrs {
		peers = append(peers, Peer{Addr: addr})
	}
	return peers
}

func (l Locator) pack() []byte {
	packed, lastName := slices.Clone(l.File[:]), ""
	for _, addr := range l.Addrs {
		host, port, _ := SplitAddr(addr) // checked when l was made
		switch ip, err := netip.ParseAddr(host); {
		case err != nil:
			same := 0
			for same < min(len(host), len(lastName)) && host[len(host)-1-same] == lastName[len(lastName)-1-same] {
				same++
			}
			own := host[:len(host)-same] // at most 253 bytes
			packed, lastName = append(append(packed, byte(nameKind+1+len(own)), byte(same)), own...), host
		case ip.Is4():
			packed = append(append(packed, ipv4Kind), ip.AsSlice()...)
		default:
			packed = append(append(packed, ipv6Kind), ip.AsSlice()...)
		}
		packed = binary.BigEndian.AppendUint16(packed, port)
	}
	return packed
}

func unpackLocator(packed []byte) (l Locator, _ error) {
	if len(packed) <= len(l.File) {
		return l, errNoAddrs
	}
	packed, lastName := packed[copy(l.File[:], packed):], ""
	for len(packed) > 0 && len(l.Addrs) < MaxRecords {
		kind, rest := int(packed[0]), packed[1:]
		size := kind - nameKind
		if kind <= ipv6Kind {
			size = []int{ipv4Kind: net.IPv4len, ipv6Kind: net.IPv6len}[kind]
		}
		if len(rest) < size+portBytes || kind > ipv6Kind && int(rest[0]) > len(lastName) {
			return Locator{}, errNoAddrs
		}
		ip, _ := netip.AddrFromSlice(rest[:size])
		host := ip.String()
		if kind > ipv6Kind {
			host = string(rest[1:size]) + lastName[len(lastName)-int(rest[0]):]
			lastName = host
		}
		addr := net.JoinHostPort(host, strconv.Itoa(int(binary.BigEndian.Uint16(rest[size:]))))
		if _, _, err := SplitAddr(addr); err != nil {
			return Locator{}, errNoAddrs
		}
		l.Addrs, packed = append(l.Addrs, addr), rest[size+portBytes:]
	}
	return l, nil
}
