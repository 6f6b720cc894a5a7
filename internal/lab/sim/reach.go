package sim

import (
	"cmp"
	"slices"

	"baton/internal/engine/tuning"
)

// inOrder returns f's sources in the order in which a relay's machine takes from them. A reachable
// target takes first from outbound-only holders that are fast enough, unless the lot is endangered.
// An outbound-only one would need a middle relay for those.
func (w *world) inOrder(f *fill) []relayIndex {
	sources := f.sources[:f.nSources]
	if w.Outbound == 0 {
		return sources
	}
	var best int64
	for _, i := range sources {
		if r := &w.all[i]; !r.outbound {
			best = max(best, r.Uplink)
		}
	}
	calledBack := !w.all[f.target].outbound
	turn := func(i relayIndex) int {
		switch r := &w.all[i]; {
		case !r.outbound:
			return 1
		case calledBack && f.class != urgent && r.Uplink*tuning.OutboundPart >= best:
			return 0
		}
		return 2
	}
	slices.SortStableFunc(sources, func(a, b relayIndex) int { return cmp.Compare(turn(a), turn(b)) })
	return sources
}

// send takes up to want bytes from a source's uplink. Spliced ones take as much from that of some reachable relay.
func (w *world) send(source *relay, want int64, spare float64, spliced bool) int64 {
	got := min(want, source.up.room(w.turn, spare))
	if spliced {
		from := w.chance.IntN(len(w.live))
		for i := range w.live {
			if middle := &w.all[w.live[(from+i)%len(w.live)]]; !middle.outbound {
				got = w.send(middle, got, spare, false)
				break
			}
		}
	}
	source.up.left -= got
	return got
}
