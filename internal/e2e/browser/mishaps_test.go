package browser

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/lies/front"
)

var mishaps = map[string]func(c *computer, name string, p []byte) []byte{
	"the disk fills": func(c *computer, _ string, p []byte) []byte {
		c.room -= c.free() - len(p)/2
		return p
	},
	"the tab is closed": func(c *computer, _ string, p []byte) []byte {
		c.closed = true
		c.closeIt()
		return p
	},
	"a bit flips": func(_ *computer, _ string, p []byte) []byte {
		p[len(p)/2] ^= 1
		return p
	},
	"a write is lost": func(*computer, string, []byte) []byte { return nil },
	"the saved files are deleted": func(c *computer, _ string, p []byte) []byte {
		maps.DeleteFunc(c.files, func(name string, data []byte) bool { return len(data) > 0 && !slices.Contains(c.users, name) })
		return p
	},
	"the user saves a file of that name": func(c *computer, name string, p []byte) []byte {
		if name != "" { // a browser gives a download a name that is free
			c.putUsersWork(name)
		}
		return p
	},
}

const storiesPerNetwork = 20

// Each story is a link that meets up to three mishaps, each in a tab of its own, while a third of the relays lie.
func TestNoFalseReceipt(t *testing.T) {
	for network := range long.Or(10, 1) {
		t.Run(strconv.Itoa(network), func(t *testing.T) {
			inScene(t, func(s scene) {
				folder, _ := ct.Package(s, 12, 1e6, uint64(network))
				file, _ := ct.Package(s, 0, 1e6, uint64(network))
				var names []string
				for i := range storiesPerNetwork / 2 {
					names = append(names, fmt.Sprint("house ", i))
				}
				parcels := map[string]parcel{folder: s.send(folder, names...), file: s.send(file, names...)}
				lies := s.lie(s.Fullest(2))
				refused := 0
				for i := range storiesPerNetwork {
					path := []string{folder, file}[i%2]
					refused += s.story(rand.New(rand.NewPCG(uint64(network), uint64(i))), parcels[path], parcels[path].Links[i/2], contentsOf(s, path))
				}
				if s.Logf("%d tries were not signed for, and %d lies were told", refused, lies.Load()); refused == 0 || lies.Load() == 0 {
					s.Fatal("so nothing was tested")
				}
			})
		})
	}
}

// lie makes relays flip a bit in all that they serve.
func (s scene) lie(relays []*cluster.Node) *atomic.Int64 {
	var lies atomic.Int64
	ct.Front(s.T, s.Cluster, relays, func(_ *cluster.Node, f *front.Front) {
		f.OnPieceServed(func(x *front.Exchange) {
			x.PassThrough(func(data []byte, send func([]byte) error) error {
				if data = slices.Clone(data); len(data) > 0 {
					data[len(data)/2] ^= 1
					lies.Add(1)
				}
				return send(data)
			})
		})
	})
	return &lies
}

// story returns how many tries ended with no receipt. Its last try has no mishap, and must end with one.
func (s scene) story(random *rand.Rand, p parcel, l link, want map[string][]byte) (refused int) {
	c, kinds := newComputer(), slices.Sorted(maps.Keys(mishaps))
	var told []string
	for left := 1 + random.IntN(3); ; left-- {
		kind, m := "nothing", mishap{}
		if left > 0 {
			kind = kinds[random.IntN(len(kinds))]
			m = mishap{1 + random.IntN(len(want)+3), mishaps[kind]}
		}
		if left == 0 || random.IntN(2) == 0 {
			c.tidy(want)
		}
		ctx, visit := s.tab(l)
		ctx = c.newTab(ctx, m)
		var err error
		way := "a folder"
		if cover := visit.Cover(); !cover.OneFile || len(c.users) > 0 || random.IntN(3) == 0 {
			err = visit.SaveInto(ctx, c)
		} else if len(c.files[cover.Name]) > 0 && random.IntN(2) == 0 {
			way, err = "a shown file", visit.SignFor(ctx, c.file(cover.Name))
		} else {
			way, err = "a download", visit.Download(ctx, c)
		}
		told = append(told, fmt.Sprintf("%s, where %s at write %d: %v", way, kind, m.at, err))
		switch signed := p.signed(s, l); {
		case signed && !c.has(want):
			s.Fatalf("A FALSE RECEIPT after %q", told)
		case len(c.lost) > 0:
			s.Fatalf("the page has overwritten %q after %q", c.lost, told)
		case err == nil && !signed, left == 0 && err != nil:
			s.Fatalf("there is no receipt after %q", told)
		case signed:
			return refused
		}
		refused++
	}
}

// tidy does what the page's hints ask: it makes room, and moves wrong files away.
func (c *computer) tidy(want map[string][]byte) {
	c.room, c.users = 1<<30, nil
	maps.DeleteFunc(c.files, func(name string, data []byte) bool { return len(data) > 0 && !bytes.Equal(data, want[name]) })
}
