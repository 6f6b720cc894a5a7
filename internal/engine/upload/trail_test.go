package upload

import (
	"slices"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/roster"
)

// crawlerRig returns a send of five minutes in five stripes. One holder of the first stripe gains a row
// every 8 s, so it never stands still, but its lots get one every 2 s.
func crawlerRig(t *testing.T) (*rig, *fake) {
	const piece, rows, stripes = 64 << 10, 30, 5
	g := geometry.Geometry{ListingBytes: 80, ContentBytes: (stripes*rows*4 - 1) * piece, PieceBytes: piece, Data: 4, Parity: 2, StripeRows: rows}
	r := newRigFor(t, g, 20, 0, 5*time.Minute)
	r.run(5 * time.Second)
	copies := r.m.lot(0).copies
	puller := slices.MinFunc(copies, func(a, b *holding) int { return a.given.Len() - b.given.Len() })
	crawler := r.fakes[puller.relay.ID[0]-1]
	crawler.rowTime = 8 * time.Second
	return r, crawler
}

func TestAHolderThatFallsBehindIsRelievedLongBeforeTheEnd(t *testing.T) {
	r, crawler := crawlerRig(t)
	if r.run(time.Minute); r.holders(0) < 3 {
		t.Errorf("its lot has %d holders after the stripe has been sent", r.holders(0))
	}
	if _, holds := crawler.rows[0]; holds {
		t.Error("it still has the lot")
	}
	r.ends(245 * time.Second)
	r.wantBeyond(4, 4)
}

func TestAHolderThatFellBehindGetsNoLotOfTheNextStripe(t *testing.T) {
	r, crawler := crawlerRig(t)
	if r.run(65 * time.Second); r.m.opened != 2 {
		t.Fatalf("%d stripes are open", r.m.opened)
	}
	for lot := range crawler.rows {
		if r.g.Stripe(lot) == 1 {
			t.Errorf("it was given lot %d", lot)
		}
	}
}

func TestTheLastHoldersThatOweRowsDoNotExcuseThemselves(t *testing.T) {
	r := newRig(t, 12, 1, 0, 10*time.Second)
	r.run(5 * time.Second)
	r.m.now = r.now.Add(5 * time.Minute) // when no other holder has owed anything for long
	r.m.relays[0].wait.note(20*time.Second, r.m.now, time.Minute)
	if r.m.measure(); r.m.usual > time.Second {
		t.Errorf("one holder has raised what is usual to %v", r.m.usual)
	}
}

func TestOfHoldersThatAllHaveRowsToPassOnTheQuickestGetsMore(t *testing.T) {
	l := &lot{sent: delivery.FirstRows(12)}
	hold := func(mbit int64, rows delivery.RowSet) *holding {
		h := &holding{lot: l, rows: rows, relay: &relay{Relay: roster.Relay{Addr: "127.0.0.1:1", Uplink: mbit * 1e6 / 8}}}
		l.copies = append(l.copies, h)
		return h
	}
	fast, slow := hold(1000, delivery.FirstRows(9)), hold(100, l.sent.Without(delivery.FirstRows(9)))
	if fast.piles() || !slow.piles() {
		t.Errorf("rows pile up on the fast holder: %v, and on the slow one: %v", fast.piles(), slow.piles())
	}
	if fast.rows = l.sent; !fast.piles() {
		t.Error("a holder that passes nothing on is excused by the uplink that it declares")
	}
}
