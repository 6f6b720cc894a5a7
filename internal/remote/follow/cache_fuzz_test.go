package follow

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
)

func FuzzCache(f *testing.F) {
	net := &network.Network{Records: []network.Peer{{ID: identity.ID{1}}}}
	relays := []roster.Relay{{ID: identity.ID{2}, Addr: "a:1"}}
	f.Add(codec.Encode(cache{Format: cacheFormat, Relays: relays, Views: map[identity.ID]cachedView{{1}: {roster.Cursor{Version: 1}, roster.Delta{Up: relays}}}}))
	file := filepath.Join(f.TempDir(), "roster")
	f.Fuzz(func(t *testing.T, data []byte) {
		load := func(data []byte) *views {
			if err := os.WriteFile(file, data, 0o600); err != nil {
				t.Fatal(err)
			}
			return loadViews(net, file)
		}
		if first := load(data); !slices.Equal(load(first.encode()).merged.Relays(), first.merged.Relays()) {
			t.Fatal("the cache changed when it was saved")
		}
	})
}
