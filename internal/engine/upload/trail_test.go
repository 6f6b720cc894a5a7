package upload

import (
	"slices"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/roster"
	"baton/internal/engine/tuning"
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

// hoarderRig returns a send of two minutes in one stripe, and the first relay that holds several lots and takes pieces for one.
func hoarderRig(t *testing.T) (*rig, *fake) {
	const piece, rows = 64 << 10, 60
	g := geometry.Geometry{ListingBytes: 80, ContentBytes: (rows*8 - 1) * piece, PieceBytes: piece, Data: 8, Parity: 2, StripeRows: rows}
	r := newRigFor(t, g, 16, 0, 2*time.Minute)
	r.run(10 * time.Second)
	entry := r.m.relays[slices.IndexFunc(r.m.relays, func(holder *relay) bool {
		return len(holder.copies) > 1 && slices.ContainsFunc(holder.copies, func(h *holding) bool { return h.given == h.lot.sent })
	})]
	return r, r.fakes[entry.ID[0]-1]
}

func TestARelayThatPassesNothingOnLosesAllItsLotsDuringTheUpload(t *testing.T) {
	r, hoarder := hoarderRig(t)
	lots := len(hoarder.rows)
	hoarder.hoards = true
	if r.run(40 * time.Second); len(hoarder.rows) > 0 {
		t.Errorf("it still has %d of its %d lots", len(hoarder.rows), lots)
	}
	r.ends(80 * time.Second)
	r.wantBeyond(4*lots, lots)
}

func TestWhileAllRelaysHoldRowsUpNoneLosesItsLots(t *testing.T) {
	r, _ := hoarderRig(t)
	r.spread = 2900 * time.Millisecond
	r.ends(2 * time.Minute)
	r.wantBeyond(r.g.Width(), 0)
}

func TestOneSlowProofIsAskedForAgainAndCostsNoCopy(t *testing.T) {
	r := newRig(t, 12, 1, 0, 10*time.Second)
	r.run(time.Second)
	holder := r.m.relays[0]
	f := r.fakes[holder.ID[0]-1]
	r.spread, f.proofTime = 2500*time.Millisecond, 1500*time.Millisecond
	for holder.tardy == 0 && !r.finished {
		r.run(trip)
	}
	if holder.audited {
		t.Fatal("the slow proof counts")
	}
	f.proofTime = 0
	r.ends(5 * time.Second)
	r.wantBeyond(0, 0)
}

func TestASlowRelayThatNoneCanReplaceKeepsNoSignedLotActive(t *testing.T) {
	r := newRig(t, 3, 30, 0, 10*time.Minute)
	r.run(10 * time.Second)
	slow := r.fakes[0]
	slow.rowTime = 2 * time.Second
	if r.run(30 * time.Second); r.m.byID[slow.ID].holdUps < tuning.HoldUps {
		t.Fatal("it has held nothing up")
	}
	slow.rowTime = 0
	if r.run(2 * time.Minute); len(r.m.active) > 2*r.g.Width() {
		t.Errorf("%d lots are active", len(r.m.active))
	}
}

func TestInAJamOnlyARelayThatIsFarBehindHoldsRowsUp(t *testing.T) {
	r, crawler := crawlerRig(t)
	r.spread, crawler.rowTime = 4*time.Second, 0
	r.run(40 * time.Second)
	holder := r.m.byID[crawler.ID]
	holder.holdUps, crawler.rowTime = 0, 10*time.Second
	for holder.holdUps == 0 && !r.finished {
		r.run(trip)
	}
	lacksHalf := func(h *holding) bool {
		return 2*h.has().Len() <= h.lot.sent.Len() && h.lot.sent.Len() >= tuning.FarBehind
	}
	if r.m.jamDelay() == 0 || !slices.ContainsFunc(holder.copies, lacksHalf) {
		t.Errorf("it has held %d rows up though it has most of each lot, in a jam of %v", holder.holdUps, r.m.jamDelay())
	}
}
