package follow

import (
	"os"
	"path/filepath"
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
)

// An earlier release drops the marks of outdated relays, and no later change would bring them.
func TestAnEarlierReleasesCacheIsUsedButFetchedAnew(t *testing.T) {
	node := identity.ID{1}
	net, file := &network.Network{Records: []network.Peer{{ID: node}}}, filepath.Join(t.TempDir(), "roster")
	load := func(data []byte) *views {
		if err := os.WriteFile(file, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return loadViews(net, file)
	}
	relay, at := roster.Relay{ID: identity.ID{2}, Addr: "a:1"}, roster.Cursor{Version: 1}
	v := load(codec.Encode(cache{Format: cacheFormat, Relays: []roster.Relay{relay}, Views: map[identity.ID]cachedView{node: {At: at}}}))
	if len(v.merged.Relays()) != 1 || v.sources[0].at != (roster.Cursor{}) {
		t.Fatalf("it gives %v at %v", v.merged.Relays(), v.sources[0].at)
	}
	relay.OnlyUpTo = delivery.Format2
	v.merged, v.sources[0].at = roster.New([]roster.Relay{relay}), at
	v.sources[0].view = v.merged.View()
	if v = load(v.encode()); v.merged.Relays()[0] != relay || v.sources[0].view[relay.ID] != relay || v.sources[0].at != at {
		t.Fatalf("this release's cache gives %v at %v", v.merged.Relays(), v.sources[0].at)
	}
}
