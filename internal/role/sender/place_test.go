package sender

import (
	"log/slog"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// One holder alone has a row and passes it to nobody. Each spare copies the
// other row, and then waits.
func TestReplacingSparesDoesNotHideAStalledLot(t *testing.T) {
	g, err := geometry.Plan(100, 100e6)
	if err != nil {
		t.Fatal(err)
	}
	var relays []roster.Relay
	for i := range 100 {
		relays = append(relays, roster.Relay{ID: identity.ID{byte(i)}, Volunteer: strconv.Itoa(i), Capacity: 1e12, Free: 1e12, Uplink: 125e6})
	}
	l := &lot{rows: 2, wanted: 3}
	l.stripe = &stripe{lots: []*lot{l}}
	u := &upload{Options: Options{Log: slog.New(slog.DiscardHandler)}, g: g, open: []*stripe{l.stripe}}
	u.placer = placement.New(placement.Config{Geometry: g, Copies: 3, Spread: len(relays)}, roster.New(relays), rand.New(rand.NewPCG(1, 1)))
	u.roundTrip = 150 * time.Millisecond

	now, used := time.Unix(1e9, 0), 0
	add := func(rows int) {
		r := &relay{Relay: relays[used], holdings: map[int]*holding{}, unsigned: map[int]*holding{}}
		used++
		u.placer.Note(l.index, r.Relay)
		link(l, r).have(delivery.FirstRows(rows), now)
	}
	add(l.rows)
	for end := now.Add(6 * stallTime); l.direct == nil; now = now.Add(tick) {
		if now.After(end) {
			t.Fatalf("after %d holders, the sender still serves none directly", used)
		}
		for len(l.holdings) < l.wanted+maxSpares {
			add(1)
		}
		for _, h := range l.holdings {
			h.relay.measure(tick.Seconds())
		}
		u.findStalls(now)
		u.dropWorstSpare(l)
	}
}
