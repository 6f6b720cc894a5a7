package hold_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/build"
	"baton/internal/engine/frame"
	"baton/internal/engine/hold"
	"baton/internal/engine/machine"
	"baton/internal/engine/rebuild"
	"baton/internal/lab/lies/babble"
	"baton/internal/lab/seeded/world"
)

// A rig is relays on modelled lines, and users that do just what a test tells them.
type rig struct {
	*world.World
	t       *testing.T
	relays  []*relay
	roster  *roster.Roster
	parcels map[delivery.ID]*parcel
	users   int
}

func newRig(t *testing.T) *rig {
	return &rig{World: world.New(1, world.Regions(100*time.Millisecond)), t: t, parcels: map[delivery.ID]*parcel{}}
}

func (r *rig) run(d time.Duration) { r.until("", d, nil) }

func (r *rig) until(what string, limit time.Duration, done func() bool) {
	r.t.Helper()
	if err := r.Run(limit, done); err != nil {
		r.t.Fatalf("%s: %v", what, err)
	}
}

// A relay has a disk that is always quick and sound.
type relay struct {
	*world.Node
	rig      *rig
	machine  *hold.Machine
	signed   map[frame.Lot]bool
	outcomes []hold.Outcome
	answer   hold.Answer
	short    bool // what its surveys say
	fault    fault
	bars     identity.ID // the relay that it keeps from restricted deliveries
}

// A fault may take an event from the relay's machine, and act in its place.
type fault func(n *relay, event machine.Event, out *machine.Effects) (taken bool)

func mbit(n float64) world.Line {
	return world.Line{Up: n * 1e6, Down: n * 1e6, Delay: 10 * time.Millisecond}
}

func (r *rig) relay(bandwidth world.Line, stored ...frame.Lot) *relay {
	n := &relay{Node: r.Add(fmt.Sprint("relay", len(r.relays)), bandwidth), rig: r, signed: map[frame.Lot]bool{}, short: true}
	r.relays = append(r.relays, n)
	var listed []roster.Relay
	for _, other := range r.relays {
		listed = append(listed, roster.Relay{ID: other.ID, Volunteer: other.Name, RankKey: roster.NameRankKey(other.Name), Addr: other.Peer().Addr, Capacity: 1 << 40, Free: 1 << 40})
	}
	r.roster = roster.New(listed)
	timers := network.Timers{Probe: time.Minute, Reserve: 30 * time.Minute, Grace: time.Minute}
	config := hold.Config{Self: n.ID, Network: &network.Network{Timers: timers}, Capacity: 1 << 40, Uplink: int64(bandwidth.Up / 8), Facts: n}
	for _, name := range stored {
		n.signed[name], config.Stored = true, append(config.Stored, hold.Stored{Lot: name, State: hold.Signed})
	}
	n.machine = hold.New(config)
	n.Start(n, babble.Beside(n.Node, n.do))
	return n
}

func (n *relay) Step(now time.Time, event machine.Event, out *machine.Effects) {
	if n.fault == nil || !n.fault(n, event, out) {
		n.machine.Step(now, event, out)
	}
}

func (n *relay) do(job machine.Job) {
	switch j := job.(type) {
	case hold.Open:
		n.Tell(hold.Known{Delivery: j.Delivery, Admitted: n.rig.parcels[j.Delivery].Admitted})
	case hold.Read:
		n.Buffer(j.Buffer).Put(0, j.Range, true)
		n.Tell(hold.Loaded{Buffer: j.Buffer})
	case hold.Write:
		n.TellAfter(time.Millisecond, hold.Written{Buffer: j.Buffer, False: !n.Buffer(j.Buffer).Verify(j.Piece, n.Buffer(j.Buffer).Bytes)})
	case hold.Commit:
		n.signed[j.Lot] = true
		n.Tell(hold.Committed{Lot: j.Lot})
	case hold.ReadHashes:
		rows := n.rig.parcels[j.Want.Lot.Delivery].Geometry.LotRows(j.Want.Lot.Index)
		n.Tell(hold.Reply{Conn: j.Conn, Frame: frame.Hashes{Lot: j.Want.Lot, Pieces: make([]digest.Hash, rows), Roots: &signed.Message{}}})
	case hold.Attest:
		n.Tell(hold.Reply{Conn: j.Conn, Frame: frame.Receipt{Delivery: j.Roll.Delivery}})
	case hold.Measure:
		n.Tell(hold.Measured{Acked: n.Acked()})
	case hold.Survey:
		n.Tell(hold.Surveyed{Lot: frame.Lot{Delivery: j.Delivery.ID, Index: j.Lot}, Short: n.short})
	case hold.Locate:
		n.TellAfter(time.Second, hold.Located{Peer: j.Peer})
	case rebuild.Fold:
		n.fold(j)
	case build.Check:
		n.Tell(build.Checked{First: j.Pieces[0].Buffer, False: j.Pieces[0].Signature != signedParity})
	case hold.Answer:
		n.answer = j
	case hold.RepairEnded:
		n.outcomes = append(n.outcomes, j.Outcome)
	}
}

func (n *relay) fold(job rebuild.Fold) {
	folded, bytes := rebuild.Folded{Row: job.Row}, job.Recipe.Geometry.SealedBytes()
	for _, part := range job.Parts {
		if part.Buffer != 0 && !n.Buffer(part.Buffer).Verify(job.Recipe.Piece(part.Column), bytes) {
			folded.False = append(folded.False, part.Column)
		}
	}
	for i, column := range job.Recipe.Wanted {
		n.Buffer(job.Sums[i]).Fill(job.Recipe.Piece(column), bytes, true)
	}
	n.Tell(folded)
}

func (n *relay) Roster() *roster.Roster           { return n.rig.roster }
func (*relay) Free() (int64, *wire.Refusal)       { return 1 << 40, nil }
func (*relay) Released(delivery.ID) *wire.Refusal { return nil }

func (*relay) CheckRoots(_ *statement.Admitted, roots frame.Roots) error {
	if roots.Signed.Signature != (identity.Signature{}) {
		return errors.New("forged")
	}
	return nil
}

func (*relay) CheckHead(a *statement.Admitted, lot int, head custody.Head) error {
	if len(head.Pieces) != a.Geometry.LotRows(lot) {
		return errors.New("forged")
	}
	return nil
}

func (n *relay) OpenGrant(grant statement.Grant) (*statement.Admitted, error) {
	return n.rig.parcels[grant.ID()].Admitted, nil
}

func (*relay) CheckPlacement(_ *statement.Admitted, p custody.Placement) error {
	if p.Signature != (identity.Signature{1}) {
		return errors.New("forged")
	}
	return nil
}

// placing returns a true placement of some lots.
func placing(lots ...int) custody.Placement {
	return custody.Placement{Lots: delivery.Lots(lots...), Signature: identity.Signature{1}}
}

// placingAll returns a true placement of all of p's lots.
func (p *parcel) placingAll() custody.Placement {
	lots := make([]int, p.Geometry.Lots())
	for lot := range lots {
		lots[lot] = lot
	}
	return placing(lots...)
}

func (*relay) CheckTicket(_ *statement.Admitted, _ identity.ID, ticket identity.Signature) error {
	if ticket != (identity.Signature{1}) {
		return errors.New("forged")
	}
	return nil
}

// order has n repair a lot of p, as a keeper would.
func (n *relay) order(p *parcel, order wire.RepairOrder) {
	n.Tell(hold.Order{From: n.rig.relays[0].ID, Delivery: p.Admitted, Lots: []wire.RepairOrder{order}})
}

func peers(relays ...*relay) (peers []network.Peer) {
	for _, n := range relays {
		peers = append(peers, n.Peer())
	}
	return peers
}

// A user keeps all frames that it gets but those of data, which it counts.
type user struct {
	*world.Node
	conns  machine.Conn
	budget machine.Budget
	got    []frame.Frame
	credit int
	on     func(frame.Frame, machine.Conn, *machine.Effects) // if not nil, it sees every frame
}

type act struct {
	machine.News
	do func(*machine.Effects)
}

func (r *rig) user(bandwidth world.Line) *user {
	r.users++
	u := &user{Node: r.Add(fmt.Sprint("user", r.users), bandwidth), budget: machine.Budget{Limit: 1 << 50}}
	u.Start(u, nil)
	return u
}

func (u *user) Step(_ time.Time, event machine.Event, out *machine.Effects) {
	switch e := event.(type) {
	case act:
		e.do(out)
	case machine.Got:
		if credit, ok := e.Frame.(frame.Credit); ok {
			u.credit = credit.Bytes
		}
		if _, data := e.Frame.(frame.Data); !data {
			u.got = append(u.got, e.Frame)
		}
		if u.on != nil {
			u.on(e.Frame, e.Conn, out)
		}
	}
}

func (u *user) dial(n *relay, frames ...frame.Frame) machine.Conn {
	u.conns++
	conn := u.conns
	u.Tell(act{do: func(out *machine.Effects) { out.Add(machine.Dial{Conn: conn, To: n.Peer()}) }})
	u.say(conn, frames...)
	return conn
}

// say sends frames, and with each Data the true bytes.
func (u *user) say(conn machine.Conn, frames ...frame.Frame) {
	u.Tell(act{do: func(out *machine.Effects) {
		for _, f := range frames {
			if data, ok := f.(frame.Data); ok {
				buffer, _ := u.budget.Lend(data.Range.Length, out)
				u.After(0, func() { u.Buffer(buffer).Put(0, data.Range, true) })
				u.Tell(act{do: func(out *machine.Effects) { out.Add(machine.SendData{Conn: conn, Range: data.Range, From: buffer}) }})
			} else {
				out.Add(machine.Send{Conn: conn, Frame: f})
			}
		}
	}})
}

func all[F frame.Frame](u *user) (frames []F) {
	for _, f := range u.got {
		if f, ok := f.(F); ok {
			frames = append(frames, f)
		}
	}
	return frames
}

// A parcel is a delivery of one stripe, and its sender.
type parcel struct {
	*statement.Admitted
	sender *user
}

func (r *rig) parcel(data, parity, rows, pieceBytes int) *parcel {
	g := geometry.Geometry{ListingBytes: 1, ContentBytes: int64(data*rows-1) * int64(pieceBytes), PieceBytes: pieceBytes, Data: data, Parity: parity, StripeRows: rows}
	p := &parcel{Admitted: &statement.Admitted{Offer: statement.Offer{Geometry: g, Copies: 3}}, sender: r.user(mbit(1000))}
	p.Grant.Offer.Body = []byte(p.sender.Name)
	p.ID, p.Sender = p.Grant.ID(), p.sender.ID
	r.parcels[p.ID] = p
	return p
}

func (p *parcel) lot(index int) frame.Lot { return frame.Lot{Delivery: p.ID, Index: index} }

func (p *parcel) lots(from, to int) (lots []frame.Lot) {
	for index := from; index < to; index++ {
		lots = append(lots, p.lot(index))
	}
	return lots
}

func (p *parcel) whole(lot, row int) frame.Range {
	return frame.Range{Piece: frame.Piece{Lot: p.lot(lot), Row: row}, Length: p.Geometry.SealedBytes()}
}

// reserve has the sender place a lot on n, with its roots, and returns the connection.
func (p *parcel) reserve(n *relay, lot int, others ...*relay) machine.Conn {
	reserve := frame.Reserve{Delivery: p.ID, Grant: &p.Grant, Placement: p.placingAll(), Lots: []wire.LotOrder{{Lot: lot, Peers: peers(others...)}}}
	return p.sender.dial(n, reserve, frame.Roots{Delivery: p.ID})
}

func (p *parcel) put(conn machine.Conn, r frame.Range) {
	p.sender.say(conn, frame.Put{Piece: r.Piece}, frame.Data{Range: r})
}

func (p *parcel) ticket() frame.Ticket {
	return frame.Ticket{Delivery: p.ID, Signature: identity.Signature{1}}
}

// drain has u want the first piece of p again and again, on some connections.
func (u *user) drain(n *relay, p *parcel, conns int, priority wire.Priority, first ...frame.Frame) {
	want := frame.Want{Range: p.whole(0, 0), Priority: priority}
	u.on = func(f frame.Frame, conn machine.Conn, out *machine.Effects) {
		if data, ok := f.(frame.Data); ok && data.Range.End() == want.Range.End() {
			out.Add(machine.Send{Conn: conn, Frame: want})
		}
	}
	for range conns {
		u.say(u.dial(n, first...), want, want, want, want)
	}
}

// settles fails the test unless every relay gives its buffers back.
func (r *rig) settles() {
	r.t.Helper()
	r.run(2 * time.Minute)
	for _, n := range r.relays {
		if n.Memory > 0 && n.fault == nil {
			r.t.Errorf("%s keeps %d bytes", n.Name, n.Memory)
		}
	}
}

func (n *relay) Allows(_ *statement.Admitted, id identity.ID) bool { return id != n.bars }
