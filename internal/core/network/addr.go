package network

import (
	"cmp"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

const maxLabelBytes = 64

var (
	hostName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,252}$`)
	// inside lists the ranges that look global to netip, yet are not reachable
	// from the Internet or stand for an address of another family.
	inside = []netip.Prefix{
		netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("100.64.0.0/10"),
		netip.MustParsePrefix("192.0.0.0/24"), netip.MustParsePrefix("198.18.0.0/15"),
		netip.MustParsePrefix("240.0.0.0/4"), netip.MustParsePrefix("::/96"),
		netip.MustParsePrefix("64:ff9b::/32"), netip.MustParsePrefix("2002::/16"),
		netip.MustParsePrefix("fec0::/10"),
	}
)

// SplitAddr parses HOST:PORT, where HOST is a name or an IP address.
func SplitAddr(addr string) (host string, port uint16, err error) {
	if ip, err := netip.ParseAddrPort(addr); err == nil && ip.Port() != 0 && ip.Addr().Zone() == "" {
		return ip.Addr().String(), ip.Port(), nil
	}
	host, digits, _ := strings.Cut(addr, ":")
	number, err := strconv.ParseUint(digits, 10, 16)
	if err != nil || number == 0 || !hostName.MatchString(host) {
		return "", 0, fault.Usage.Errorf("%.80q is not an address like host.example:7440", addr)
	}
	return host, uint16(number), nil
}

// CheckAddr reports why a node of n may not have the addresses in list. What a
// name resolves to must also pass [Network.CheckIP].
func (n *Network) CheckAddr(list string) (err error) {
	addrs := Addrs(list)
	if len(addrs) > Families {
		return fault.Usage.Errorf("%.80q lists more than one address for each of IPv4 and IPv6", list)
	}
	for _, addr := range addrs {
		err = cmp.Or(err, n.checkOneAddr(addr))
	}
	return err
}

func (n *Network) checkOneAddr(addr string) error {
	host, _, err := SplitAddr(addr)
	if err != nil {
		return err
	}
	if strings.EqualFold(host, "localhost") {
		host = "127.0.0.1"
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		return n.CheckIP(ip)
	}
	return nil
}

// CheckIP reports why a node of n may not be at ip.
func (n *Network) CheckIP(ip netip.Addr) error {
	ip = ip.Unmap()
	switch {
	case !ip.IsGlobalUnicast() && !ip.IsLoopback():
		return fault.Usage.Errorf("%s is not an address that other machines can call", ip)
	case n.Private:
		return nil
	case ip.IsLoopback() || ip.IsPrivate() || slices.ContainsFunc(inside, func(p netip.Prefix) bool { return p.Contains(ip) }):
		return fault.Usage.Errorf("%s is a private or loopback address, and this network is public", ip)
	}
	return nil
}

// CheckLabel reports why text can't be a network's, volunteer's or region's name.
func CheckLabel(what, text string) error {
	if len(text) > maxLabelBytes || !printable.Plain(text) {
		return fault.Usage.Errorf("the %s %.80q must be at most %d bytes of plain text", what, text, maxLabelBytes)
	}
	return nil
}
