package network

import (
	"cmp"
	"strings"
)

const viaPrefix = "via "

// Via returns the address of an outbound-only relay that is attached to the middle
// relay at addr. It may stand in any list of [Addrs].
func Via(addr string) string { return viaPrefix + addr }

// Middle undoes [Via], and reports false for any other address.
func Middle(addr string) (string, bool) { return strings.CutPrefix(addr, viaPrefix) }

// OutboundOnly reports whether a list of addresses leads through middle relays.
func OutboundOnly(list string) bool { return strings.Contains(list, viaPrefix) }

// CheckRelayAddr is like [Network.CheckAddr], for a relay, which may be reached through middle relays.
func (n *Network) CheckRelayAddr(list string) (err error) {
	for _, addr := range Addrs(list) {
		addr, _ = Middle(addr)
		err = cmp.Or(err, n.checkOneAddr(addr))
	}
	return err
}
