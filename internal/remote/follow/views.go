// Package follow keeps a copy of the roster. It holds each record node's view,
// asks only for what changed, and merges them so that no minority of liars can
// add, drop or move a relay.
package follow

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"baton/internal/core/admission"
	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/system/disk"
)

// A nodeView is the copy of one record node's view.
type nodeView struct {
	peer     network.Peer
	view     roster.View
	at       roster.Cursor
	fresh    bool // the node answered its last call
	settled  bool
	clock    Reading
	promised admission.Promise

	// changed has the relays named in deltas since the last merge, or is nil if the whole view must be merged.
	// counted is the node's status at that merge.
	changed map[identity.ID]bool
	counted viewStatus
}

type viewStatus struct{ fresh, settled bool }

// mostChanged bounds what a node can make a follower note between two merges.
const mostChanged = 4096

// take applies the reply to a request that named from. It reports whether a
// merge could now come out differently.
func (s *nodeView) take(from roster.Cursor, reply wire.WatchReply) (changed bool, err error) {
	promised := admission.Promise{Bytes: reply.Promised}
	copy(promised.Layers[:], reply.Layers)
	changed = !s.fresh || s.settled != reply.Settled || s.promised != promised
	s.promised = promised
	s.fresh, s.settled, s.clock = true, reply.Settled, heardNow(time.Unix(reply.Time, 0))
	overtaken := s.at != from && (s.at.Epoch != reply.At.Epoch || s.at.Version >= reply.At.Version)
	if overtaken {
		return changed, nil
	}
	s.at = reply.At
	if d := reply.Delta; d.Full || len(s.changed)+len(d.Up)+len(d.Gone)+len(d.Space) > mostChanged {
		s.changed = nil
	} else if s.changed != nil {
		d.Mark(s.changed)
	}
	if err := s.view.Apply(reply.Delta); err != nil {
		s.at, s.fresh, s.changed = roster.Cursor{}, false, nil
		return true, err
	}
	return changed || !reply.Delta.Empty(), nil
}

// views is the state of a follower or of one fetch. It is not safe for concurrent use.
type views struct {
	net      *network.Network
	sources  []*nodeView
	merged   *roster.Roster
	promised admission.Promise // the medians, when enough nodes last answered
}

func (v *views) opinions() []roster.Opinion {
	var fresh []roster.Opinion
	for _, s := range v.sources {
		if s.fresh {
			fresh = append(fresh, roster.Opinion{View: s.view, Settled: s.settled})
		}
	}
	return fresh
}

func (v *views) enough() bool { return len(v.opinions()) > 2*v.net.Faulty }

// merge looks only at the relays that changed, if nothing else did.
func (v *views) merge() {
	changed, whole := map[identity.ID]bool{}, false
	for _, s := range v.sources {
		now := viewStatus{s.fresh, s.settled}
		whole = whole || s.changed == nil || s.counted != now
		maps.Copy(changed, s.changed)
		s.changed, s.counted = map[identity.ID]bool{}, now
	}
	if whole {
		v.merged = roster.Merge(v.merged, v.opinions(), v.net.Faulty)
	} else {
		v.merged = roster.Remerge(v.merged, v.opinions(), v.net.Faulty, changed)
	}
	if v.enough() {
		v.promised.Bytes = v.median(func(p *admission.Promise) int64 { return p.Bytes })
		for i := range v.promised.Layers {
			v.promised.Layers[i] = v.median(func(p *admission.Promise) int64 { return p.Layers[i] })
		}
	}
	v.merged = admission.NoteShortage(v.merged, v.promised)
}

// median returns the median of one figure of the fresh nodes' promises.
func (v *views) median(figure func(*admission.Promise) int64) int64 {
	var figures []int64
	for _, s := range v.sources {
		if s.fresh {
			figures = append(figures, max(figure(&s.promised), 0))
		}
	}
	slices.Sort(figures)
	return figures[len(figures)/2]
}

// clock returns the median of the record nodes' clocks.
func (v *views) clock() Reading {
	var readings []Reading
	for _, s := range v.sources {
		if s.fresh {
			readings = append(readings, s.clock)
		}
	}
	if len(readings) <= 2*v.net.Faulty {
		return Reading{}
	}
	now := time.Now()
	slices.SortFunc(readings, func(a, b Reading) int { return b.timeAt(now).Compare(a.timeAt(now)) })
	return readings[len(readings)/2]
}

// ClockWarning describes an offset of this machine's clock from the record nodes' clocks. It returns "" for an offset
// that is too small to mention.
func ClockWarning(offset time.Duration) string {
	if offset.Abs() <= wire.ClockTolerance {
		return ""
	}
	side := "ahead of"
	if offset < 0 {
		side = "behind"
	}
	return fmt.Sprintf("this machine's clock is %s %s the record nodes'; transfers don't depend on it", offset.Abs().Round(time.Minute), side)
}

const cacheFormat = 1

// A cache holds the merged roster once, and each view as its difference from that.
type cache struct {
	Format   int
	Network  identity.ID
	Relays   []roster.Relay
	Withheld roster.Withheld `cbor:",omitempty"`
	Outdated roster.Outdated `cbor:",omitempty"`
	Views    map[identity.ID]cachedView
	// Whole says that the entries have all their fields. Releases up to f6dab36 dropped Outdated.
	Whole bool `cbor:",omitempty"`
}

type cachedView struct {
	At    roster.Cursor
	Delta roster.Delta
}

// readCache returns an empty cache for a file that is missing, damaged or foreign.
func readCache(net *network.Network, file string) cache {
	data, _ := disk.ReadFile(file)
	c, err := codec.Decode[cache](data)
	if err != nil || c.Format != cacheFormat || c.Network != net.ID {
		return cache{}
	}
	c.Withheld.Fill(c.Relays)
	c.Outdated.Fill(c.Relays)
	if !c.Whole { // a delta would never bring what is missing
		c.Views = nil
	}
	return c
}

// Cached returns the last roster that was saved in cacheFile. It may be empty.
func Cached(net *network.Network, cacheFile string) *roster.Roster {
	return roster.New(readCache(net, cacheFile).Relays)
}

func loadViews(net *network.Network, file string) *views {
	c := readCache(net, file)
	net = net.Newest()
	v := &views{net: net, merged: roster.New(c.Relays)}
	for _, peer := range net.Records {
		s := &nodeView{peer: peer, view: v.merged.View(), at: c.Views[peer.ID].At}
		if s.view.Apply(c.Views[peer.ID].Delta) != nil {
			s.at = roster.Cursor{}
		}
		v.sources = append(v.sources, s)
	}
	return v
}

func (v *views) encode() []byte {
	relays := v.merged.Relays()
	c := cache{
		Format: cacheFormat, Network: v.net.ID, Relays: relays, Withheld: roster.WithheldOf(relays), Outdated: roster.OutdatedOf(relays),
		Views: map[identity.ID]cachedView{}, Whole: true,
	}
	for _, s := range v.sources {
		if s.at != (roster.Cursor{}) {
			c.Views[s.peer.ID] = cachedView{s.at, s.view.Since(v.merged)}
		}
	}
	return codec.Encode(c)
}
