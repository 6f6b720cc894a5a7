package registry_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/remote/follow"
)

func TestWhoIsAway(t *testing.T) {
	long.Only(t)
	inFakeTime(t, func(t *testing.T, w *world) {
		relays := w.relays(9) // most stay, or the nodes would doubt their own links
		rests, drained, withdrawn := relays[0], relays[1], relays[2]
		rests.report.Store(follow.Report{Draining: true})
		drained.SayDrained()
		drained.report.Store(follow.Report{Draining: true})
		for _, r := range w.records {
			w.await("the drains to show", func() bool {
				first, _ := r.Roster().Get(rests.node.Key.ID())
				second, _ := r.Roster().Get(drained.node.Key.ID())
				return first.Draining && second.Draining
			})
		}
		for _, r := range relays[:3] {
			r.stop()
		}
		for _, r := range w.records {
			w.await("the departures", func() bool { return len(r.Roster().Relays()) == len(relays)-3 })
		}
		user := w.client(identity.NewKey())
		awaitAway := func(what string, want ...*relayNode) {
			w.await(what, func() bool {
				away, ok := follow.AskAbsences(t.Context(), w.net, user)
				return ok && len(away.Latest) == len(want) && !slices.ContainsFunc(want, func(r *relayNode) bool {
					return !slices.ContainsFunc(away.Latest, func(left wire.Absence) bool { return left.Relay == r.node.Key.ID() })
				})
			})
		}
		awaitAway("two that may return", rests, withdrawn)
		w.withdrawn.Store(network.Serial{2}, true)
		awaitAway("only the one that rests", rests)
		first := network.Peer{ID: w.records[0].node.Key.ID(), Addr: w.records[0].node.Listen}
		away, err := transport.Do(t.Context(), user, first, wire.AttendanceWithin, wire.Allowed{})
		check(t, err)
		if away.Since%1000 != 0 {
			t.Errorf("the list begins at %d, after a handoff in the same second", away.Since)
		}
		asReleased := wire.Call[wire.None, int64]{Path: "/v2/roster/attendance", MaxRequestBytes: 64, MaxReplyBytes: 64}
		if last, err := transport.Do(t.Context(), user, first, asReleased, wire.None{}); !wire.Unavailable.Has(err) || !strings.Contains(err.Error(), "upgrade yours") {
			t.Errorf("an earlier program is told %d (%v)", last, err)
		}

		for _, emptied := range [][]*recordNode{w.records[:2], w.records[2:4]} { // only the last node never loses its list
			w.stopRecords()
			for _, r := range emptied {
				check(t, os.Remove(filepath.Join(r.node.StoreDir, "roster.cbor")))
			}
			w.startRecords()
			for _, r := range emptied {
				w.await("an empty node to learn it", func() bool {
					away, _ := transport.Do(t.Context(), user, network.Peer{ID: r.node.Key.ID(), Addr: r.node.Listen}, wire.AttendanceWithin, wire.Allowed{})
					return len(away.Latest) == 1 && len(r.Roster().Relays()) > 0
				})
			}
		}
		awaitAway("the same one", rests)
	})
}

func TestADepartureThatAnEarlierReleaseSavedIsRead(t *testing.T) {
	type pair struct {
		_     struct{} `cbor:",toarray"`
		Relay identity.ID
		At    int64
	}
	got, err := codec.Decode[wire.Absence](codec.Encode(pair{Relay: identity.ID{7}, At: 9}))
	if check(t, err); got != (wire.Absence{Relay: identity.ID{7}, At: 9}) {
		t.Errorf("got %+v", got)
	}
}
