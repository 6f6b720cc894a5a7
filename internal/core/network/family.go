package network

import (
	"net/netip"
	"slices"
	"strings"
)

// A Family is a version of the Internet protocol.
type Family uint8

// The families.
const (
	IPv4 Family = iota
	IPv6
	// Families is how many there are, and so the most addresses that a node has.
	Families = 2
)

func (f Family) String() string { return [Families]string{"IPv4", "IPv6"}[f] }

// FamilyOf returns the family over which ip is called.
func FamilyOf(ip netip.Addr) Family {
	if ip.Unmap().Is4() {
		return IPv4
	}
	return IPv6
}

// Family returns the family that every recipient has, and so the one over which a
// copy must be in reach to count. Where the file gives each record node by an IPv6
// address, nobody can join without IPv6.
func (n *Network) Family() Family {
	n = n.First() // all must agree on it, whatever epoch they know
	if n.IPv6Only || len(n.Records) > 0 && !slices.ContainsFunc(n.Records, func(p Peer) bool {
		ip, err := netip.ParseAddrPort(p.Addr)
		return err != nil || FamilyOf(ip.Addr()) == IPv4
	}) {
		return IPv6
	}
	return IPv4
}

// Addrs returns the addresses in a list such as "192.0.2.1:7440,[2001:db8::1]:7440".
// Any address of a [Peer] may be such a list.
func Addrs(list string) []string { return strings.Split(list, ",") }

// AddrList undoes [Addrs], and leaves out those that are empty.
func AddrList(addrs ...string) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return addr == "" }), ",")
}
