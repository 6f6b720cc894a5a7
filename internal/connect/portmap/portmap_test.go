package portmap

import (
	"errors"
	"net/netip"
	"testing"
)

// findRoute sends nothing, whatever it finds. The protocols are tested in e2e/reach.
func TestNoRouterIsLookedForWithoutAddressTranslation(t *testing.T) {
	for listen, seenAt := range map[string]string{"127.0.0.1:7440": "192.0.2.1", ":7440": "127.0.0.1", "0.0.0.0:7440": "127.8.9.1"} {
		if r, err := findRoute(listen, netip.MustParseAddr(seenAt)); !errors.Is(err, ErrNoTranslation) {
			t.Errorf("a relay at %s that is seen at %s would ask %s (%v)", listen, seenAt, r.gateway, err)
		}
	}
}
