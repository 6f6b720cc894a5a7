package upload

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
)

// trip is how long anything takes in a rig. Package lab/seeded has real lines and relays.
const trip = 20 * time.Millisecond

// A rig plays the host, the record nodes and the relays of one upload.
type rig struct {
	t      *testing.T
	m      *Machine
	g      geometry.Geometry
	now    time.Time
	wakeAt time.Time
	agenda []appointment // in order of time
	fakes  []*fake
	conns  map[machine.Conn]*wireEnd

	// rate is the bytes a second of the sender's line, which is free from lineAt.
	rate   float64
	lineAt time.Time
	// spread is how long a row takes from one holder to another.
	spread time.Duration
	// unlisted has, for some record nodes, the relays that each does not count. A quorum can do without spare nodes.
	unlisted [][]identity.ID
	spare    int

	finished       bool
	put, reserved  int // pieces, and copies
	mostConns      int
	longestIdle    time.Duration // of the line, between two pieces
	oldestAtFinish time.Duration // of the receipts that were counted, since their signing
}

type appointment struct {
	at time.Time
	do func()
}

// A fake is a relay, and how it misbehaves just now.
type fake struct {
	roster.Relay
	down, hoards, pullsNothing bool
	proofTime                  time.Duration
	// rowTime, if set, is how long it takes over each row that it pulls, of all its lots in turn.
	rowTime  time.Duration
	pulledAt time.Time

	rows     map[int]delivery.RowSet
	rooted   map[int]bool // by stripe
	home     machine.Conn
	roll     *frame.Roll
	signedAt time.Time // its last receipt
}

type wireEnd struct {
	to    *fake
	acked int64
}

// newRig returns an upload of so many stripes, each of four rows and six lots, that needs some time.
func newRig(t *testing.T, relays, stripes, maxConns int, needs time.Duration, edits ...func(i int, f *fake)) *rig {
	const piece = 64 << 10
	g := geometry.Geometry{ListingBytes: 80, ContentBytes: int64(stripes*16-1) * piece, PieceBytes: piece, Data: 4, Parity: 2, StripeRows: 4}
	return newRigFor(t, g, relays, maxConns, needs, edits...)
}

func newRigFor(t *testing.T, g geometry.Geometry, relays, maxConns int, needs time.Duration, edits ...func(i int, f *fake)) *rig {
	r := &rig{t: t, g: g, now: time.Unix(1e9, 0), conns: map[machine.Conn]*wireEnd{}, rate: float64(g.UploadBytes()) / needs.Seconds(), spread: trip}
	for i := range relays {
		name := fmt.Sprint("relay", i)
		entry := roster.Relay{ID: identity.ID{byte(i + 1)}, Volunteer: name, Addr: "127.0.0.1:1", Capacity: 1e12, Free: 1e12, Uplink: 1e8, Serial: network.Serial{byte(i + 1)}}
		r.fakes = append(r.fakes, &fake{Relay: entry, rows: map[int]delivery.RowSet{}, rooted: map[int]bool{}})
		for _, edit := range edits {
			edit(i, r.fakes[i])
		}
	}
	r.m = New(Config{
		Terms: placement.Terms{Geometry: g, Copies: 3}, MaxConns: maxConns, Probe: time.Minute, Rand: rand.New(rand.NewPCG(1, 2)),
		Place: func(relay identity.ID, lots delivery.LotSet) custody.Placement {
			return custody.Placement{Relay: relay, Lots: lots}
		},
	})
	r.step(machine.Tick{})
	return r
}

func (r *rig) after(wait time.Duration, do func()) {
	at := r.now.Add(wait)
	i, _ := slices.BinarySearchFunc(r.agenda, at, func(a appointment, at time.Time) int { return cmp.Or(a.at.Compare(at), -1) })
	r.agenda = slices.Insert(r.agenda, i, appointment{at, do})
}

func (r *rig) tell(event machine.Event) { r.after(trip, func() { r.step(event) }) }

// run lets some time pass, or less if the upload ends.
func (r *rig) run(d time.Duration) {
	for end := r.now.Add(d); !r.finished && r.now.Before(end); {
		if len(r.agenda) == 0 || r.wakeAt.Before(r.agenda[0].at) {
			r.now, r.wakeAt = slices.MaxFunc([]time.Time{r.now, r.wakeAt}, time.Time.Compare), time.Time{}
			r.step(machine.Tick{})
			continue
		}
		next := r.agenda[0]
		r.agenda, r.now = r.agenda[1:], slices.MaxFunc([]time.Time{r.now, next.at}, time.Time.Compare)
		next.do()
	}
}

// ends fails the test unless the upload ends within some time.
func (r *rig) ends(within time.Duration) {
	r.t.Helper()
	if r.run(within); !r.finished {
		r.t.Fatalf("the upload has not ended after %v more: %v", within, r.m.waiting())
	}
}

// beyond returns the pieces that were put, and the copies that were reserved, beyond the need.
func (r *rig) beyond() (pieces, copies int) {
	return r.put - r.g.Rows()*r.g.Width(), r.reserved - 3*r.g.Lots()
}

func (r *rig) step(event machine.Event) {
	var out machine.Effects
	r.m.Step(r.now, event, &out)
	if !out.WakeAt.IsZero() && (r.wakeAt.IsZero() || out.WakeAt.Before(r.wakeAt)) {
		r.wakeAt = out.WakeAt
	}
	for _, effect := range out.List {
		r.carryOut(effect)
	}
	r.mostConns = max(r.mostConns, len(r.conns))
}

func (r *rig) carryOut(effect machine.Effect) {
	switch e := effect.(type) {
	case machine.Dial:
		if f := r.fakes[e.To.ID[0]-1]; f.down {
			r.tell(machine.Closed{Conn: e.Conn, Err: errors.New("connection refused")})
		} else {
			r.conns[e.Conn] = &wireEnd{to: f}
			r.tell(machine.Opened{Conn: e.Conn, Peer: f.ID, RoundTrip: trip})
		}
	case machine.Close:
		delete(r.conns, e.Conn)
	case machine.Send:
		if c := r.conns[e.Conn]; c != nil {
			r.hear(c.to, e.Conn, e.Frame)
		}
	case machine.SendData:
		r.longestIdle = max(r.longestIdle, r.now.Sub(cmp.Or(r.lineAt, r.now)))
		r.lineAt = slices.MaxFunc([]time.Time{r.now, r.lineAt}, time.Time.Compare).Add(timeFor(e.Range.Length, r.rate))
		r.after(r.lineAt.Sub(r.now), func() { r.arrive(e) })
	case machine.Finish:
		r.finished = true
		for _, f := range r.fakes {
			if len(f.rows) > 0 && !f.down {
				r.oldestAtFinish = max(r.oldestAtFinish, r.now.Sub(f.signedAt))
			}
		}
	case machine.Job:
		r.do(e)
	}
}

func (r *rig) do(job machine.Job) {
	switch j := job.(type) {
	case Admit:
		r.tell(Admitted{})
	case FetchRoster:
		var listed []roster.Relay
		for _, f := range r.fakes {
			listed = append(listed, f.Relay)
		}
		r.tell(Listed{Roster: roster.New(listed)})
	case Confirm:
		r.tell(Confirmed{})
	case Name:
		r.tell(Named{})
	case Encode:
		r.tell(Encoded{Stripe: j.Stripe, Row: j.Row, Hashes: make([]digest.Hash, len(j.Into)), Signatures: make([]identity.Signature, len(j.Into))})
	case SignRoots:
		r.tell(Rooted{Stripe: j.Stripe})
	case CheckSource:
		r.tell(SourceChecked{})
	case Verify:
		r.tell(Verified{Relay: j.Relay, Lots: r.signed(r.fakes[j.Relay[0]-1])})
	case Certify:
		r.tell(r.vote())
	case Publish:
		r.tell(Published{})
	case Survey:
		r.tell(Surveyed{})
	}
}

// vote ends at the first refusal too many, as a real one does. The nodes take turns to answer first.
func (r *rig) vote() Certified {
	var named []identity.ID
	refusals := 0
	for _, missed := range r.unlisted {
		holders := slices.DeleteFunc(slices.Clone(missed), func(id identity.ID) bool { return r.m.byID[id] == nil || len(r.m.byID[id].copies) == 0 })
		if len(holders) == 0 {
			continue
		}
		if named, refusals = append(named, holders...), refusals+1; refusals > r.spare {
			r.unlisted = append(r.unlisted[1:], r.unlisted[0])
			return Certified{Short: true, Unlisted: named}
		}
	}
	return Certified{}
}

func (r *rig) say(conn machine.Conn, f frame.Frame) {
	r.after(trip, func() {
		if r.conns[conn] != nil {
			r.step(machine.Got{Conn: conn, Frame: f})
		}
	})
}

func (r *rig) hear(f *fake, conn machine.Conn, got frame.Frame) {
	switch got := got.(type) {
	case frame.Ping:
		r.say(conn, frame.Pong(got))
	case frame.Reserve:
		f.home = conn
		for _, order := range got.Lots {
			if _, has := f.rows[order.Lot]; !has {
				f.rows[order.Lot] = delivery.RowSet{}
				r.reserved++
			}
			r.changed(f, order.Lot)
		}
		r.say(conn, frame.Credit{Bytes: 8 << 20})
	case frame.Roots:
		f.rooted[got.Stripe] = true
		for _, lot := range slices.Sorted(maps.Keys(f.rows)) {
			if r.g.Stripe(lot) == got.Stripe {
				r.changed(f, lot)
			}
		}
	case frame.Forget:
		for lot := range got.Lots.Without(r.signed(f)).All() {
			delete(f.rows, lot)
		}
		r.answerRoll(f)
	case frame.Roll:
		f.roll, f.home = &got, conn
		r.answerRoll(f)
	}
}

func (r *rig) arrive(data machine.SendData) {
	c, lot := r.conns[data.Conn], data.Range.Lot.Index
	if c == nil {
		return
	}
	c.acked += int64(data.Range.Length)
	r.say(data.Conn, frame.Ack{Bytes: c.acked})
	if has, holds := c.to.rows[lot]; holds && !has.Has(data.Range.Row) && data.Range.End() == r.g.SealedBytes() {
		r.put++
		c.to.rows[lot] = c.to.rows[lot].Union(delivery.OneRow(data.Range.Row))
		r.changed(c.to, lot)
	}
}

// changed tells the sender of f's lot, and has rows pass between its holders.
func (r *rig) changed(f *fake, lot int) {
	r.say(f.home, frame.Have{Lot: frame.Lot{Index: lot}, Rows: f.rows[lot], Signed: r.signed(f).Has(lot), Rooted: f.rooted[r.g.Stripe(lot)]})
	r.answerRoll(f)
	for _, from := range r.fakes {
		for _, to := range r.fakes {
			if rows := from.rows[lot].Without(to.rows[lot]); (from == f || to == f) && rows.Len() > 0 {
				r.after(r.spread, func() { r.pass(from, to, lot, rows) })
			}
		}
	}
}

func (r *rig) pass(from, to *fake, lot int, rows delivery.RowSet) {
	if has, holds := to.rows[lot]; holds && rows.Without(has).Len() > 0 && !from.hoards && !from.down && !to.pullsNothing && !to.down {
		if to.rowTime > 0 {
			all := rows
			r.after(to.rowTime/4, func() { r.pass(from, to, lot, all) })
			if r.now.Sub(to.pulledAt) < to.rowTime {
				return
			}
			row, _ := first(rows.Without(has))
			rows, to.pulledAt = delivery.OneRow(row), r.now
		}
		to.rows[lot] = has.Union(rows)
		r.changed(to, lot)
	}
}

func (r *rig) signed(f *fake) delivery.LotSet {
	var lots []int
	for lot, rows := range f.rows {
		if rows.Len() == r.g.LotRows(lot) && f.rooted[r.g.Stripe(lot)] {
			lots = append(lots, lot)
		}
	}
	return delivery.Lots(lots...)
}

func (r *rig) answerRoll(f *fake) {
	if f.roll == nil {
		return
	}
	for lot := range f.roll.Lots.Without(r.signed(f)).All() {
		if _, fills := f.rows[lot]; fills {
			return
		}
	}
	f.roll, f.signedAt = nil, r.now
	if home := f.home; f.proofTime > 0 {
		r.after(f.proofTime, func() { r.say(home, frame.Receipt{}) })
		return
	}
	r.say(f.home, frame.Receipt{Draining: f.Draining})
}

// stop ends f's program, and with it the lots that it was filling.
func (r *rig) stop(f *fake) {
	signed := r.signed(f)
	f.down, f.roll = true, nil
	maps.DeleteFunc(f.rows, func(lot int, _ delivery.RowSet) bool { return !signed.Has(lot) })
	for _, conn := range slices.Sorted(maps.Keys(r.conns)) {
		if r.conns[conn].to == f {
			delete(r.conns, conn)
			r.tell(machine.Closed{Conn: conn, Err: errors.New("connection reset")})
		}
	}
}

// holders returns how many running relays have a lot.
func (r *rig) holders(lot int) (n int) {
	for _, f := range r.fakes {
		if !f.down && r.signed(f).Has(lot) {
			n++
		}
	}
	return n
}
