// Package build is the part of a relay's machine that makes parity for senders. It pulls
// each data piece of a row from the piece's holders, adds it to one running sum for each
// parity column, and checks the sums against the sender's signatures.
//
// A builder has its own scheduler and connections, since the relay may be filling the same lots. As with a
// scheduler, each step of the machine begins with [Builder.Step] and ends with [Builder.Run].
package build

import (
	"iter"
	"slices"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/core/share"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
	"baton/internal/engine/rebuild"
	"baton/internal/engine/sched"
	"baton/internal/engine/tuning"
)

// firstConn is where the builder's connection numbers begin. The relay's other scheduler never counts that high.
const firstConn machine.Conn = 1 << 48

var (
	errNoRoom = wire.Busy.Refuse("the relay has no memory for another row's parity")
	errOrder  = wire.Malformed.Refuse("the order does not fit the delivery's rows")
	errIdle   = wire.Unavailable.Refuse("the row has taken too long")
	errFalse  = wire.Conflict.Refuse("the row's pieces don't give the parity that its sender signed")
)

// A Config holds what a builder shares with its relay.
type Config struct {
	Self identity.ID
	// Budget must have [tuning.BuildBytes] to spare.
	Budget *machine.Budget
	Limit  float64 // the download limit, or 0
	// Listed returns a relay's address and uplink, if it is on the roster.
	Listed func(identity.ID) (network.Peer, float64, bool)
	// CalledBack reports whether outbound-only holders call the relay back.
	CalledBack func() bool
	// Own reports whether the relay's disk has a piece, and whether it has or fills the piece's lot.
	Own func(frame.Piece) (has, holds bool)
}

// Check is the job that checks a row's sums against the sender's signatures. Without it, a lying sender could make
// the relay pass on a false piece, and other relays would distrust the relay for it.
type Check struct {
	machine.Work
	Delivery *statement.Admitted
	Pieces   []Made
}

// Do performs the job. bytes returns the contents of a buffer.
func (c Check) Do(bytes func(machine.Buffer) []byte) Checked {
	return Checked{First: c.Pieces[0].Buffer, False: slices.ContainsFunc(c.Pieces, func(made Made) bool {
		return c.Delivery.CheckPiece(made.Piece.Lot.Index, made.Piece.Row, merkle.Piece(bytes(made.Buffer)), made.Signature) != nil
	})}
}

// Checked ends a [Check].
type Checked struct {
	machine.News
	First machine.Buffer // the buffer of the first piece, which identifies the row
	False bool
}

// Made is a parity piece.
type Made struct {
	Piece     frame.Piece
	Buffer    machine.Buffer
	Signature identity.Signature
}

// A Result reports on a row. If Pieces is set, the row is built: the relay now owns their buffers, which stay
// charged to the sender until the row is scrapped. If Refusal is set, the builder has given the row up, whether or
// not it was built.
type Result struct {
	Row     frame.Row
	Pieces  []Made
	Refusal *wire.Refusal
}

// A Builder computes the parity of rows, for any number of deliveries.
type Builder struct {
	Config
	now   time.Time
	out   *machine.Effects
	sched *sched.Scheduler

	tasks        []*task // oldest first; includes ended tasks that still have a job running
	sums, inputs *share.Pool
	borrowed     int64 // the bytes of inputs beyond their pool; see [Builder.mayBorrow]
	offered      map[frame.Lot][]identity.ID
	results      []Result
	stale        bool // an input may be able to start
	sweepAt      time.Time
}

// A task is the work on one row.
type task struct {
	name       frame.Row
	of         *statement.Admitted
	signatures []identity.Signature
	inputs     []input   // by column
	taken      int       // inputs that are being pulled or wait to be added
	borrowed   int       // of those
	fedAt      time.Time // when it last made progress

	row      *rebuild.Row // until all inputs are in
	checking []Made
	ended    bool
}

func (t *task) account() share.Account { return share.Sender(t.of.Sender) }

func (t *task) pieceBytes() int64 { return int64(t.of.Geometry.SealedBytes()) }

func (t *task) piece(column int) frame.Piece {
	return frame.Piece{Lot: frame.Lot{Delivery: t.name.Delivery, Index: t.of.Geometry.Lot(t.name.Stripe, column)}, Row: t.name.Index}
}

// New returns a builder with nothing to do.
func New(config Config) *Builder {
	return &Builder{
		Config: config, sums: share.NewPool(tuning.SumBytes), inputs: share.NewPool(tuning.BuildBytes - tuning.SumBytes), offered: map[frame.Lot][]identity.ID{},
		// Allow many busy flows, since each input comes from a different relay, and memory already bounds the
		// inputs.
		sched: sched.New(sched.Config{
			Budget: config.Budget, Limit: config.Limit, CalledBack: config.CalledBack,
			MaxConns: tuning.MostFlows, FurtherFlows: tuning.FurtherFlows, FirstConn: firstConn, LeastPlaces: 8 * tuning.LeastFlows,
		}),
	}
}

// Step must see every event first. It reports whether the event was the builder's alone.
func (b *Builder) Step(now time.Time, event machine.Event, out *machine.Effects) bool {
	b.now, b.out = now, out
	var conn machine.Conn
	switch e := event.(type) {
	case machine.Got:
		conn = e.Conn
	case machine.Opened:
		conn = e.Conn
	case machine.Closed:
		conn = e.Conn
	case machine.Tick:
		b.sched.Step(now, event, out)
		b.sweep()
		return false
	}
	if conn > firstConn {
		b.sched.Step(now, event, out)
		return true
	}
	b.sched.Step(now, nil, out)
	switch e := event.(type) {
	case rebuild.Folded:
		return b.folded(e)
	case Checked:
		b.checked(e)
		return true
	}
	return false
}

// Run must end every step. It starts what can start, and yields what has happened.
func (b *Builder) Run() iter.Seq[Result] {
	return func(yield func(Result) bool) {
		b.start()
		for notice := range b.sched.Run() {
			if moved, is := notice.(sched.Moved); is {
				b.moved(moved)
			}
		}
		if len(b.tasks) > 0 {
			b.out.Wake(b.sweepAt)
		}
		for len(b.results) > 0 {
			result := b.results[0]
			if b.results = b.results[1:]; !yield(result) {
				return
			}
		}
	}
}

func (b *Builder) task(name frame.Row) *task {
	for _, t := range b.tasks {
		if t.name == name && !t.ended {
			return t
		}
	}
	return nil
}

// Has reports whether a row has been begun, and not scrapped or given up.
func (b *Builder) Has(name frame.Row) bool { return b.task(name) != nil }

// Begin takes on one of a delivery's rows, if its sender's share has room for the sums.
func (b *Builder) Begin(of *statement.Admitted, order frame.Build) *wire.Refusal {
	g, name := of.Geometry, order.Row
	if len(order.Signatures) != g.Parity {
		return errOrder
	}
	t := &task{name: name, of: of, signatures: order.Signatures, inputs: make([]input, g.Data), fedAt: b.now}
	columns := make([]int, g.Width())
	for column := range columns {
		columns[column] = column
	}
	if b.sums.Fits(t.account(), t.sumBytes()) {
		b.reclaim(t.sumBytes())
		t.row = rebuild.New(of.ID, g, name.Stripe, name.Index, columns[g.Data:], columns[:g.Data], b.Budget, b.out)
	}
	if t.row == nil {
		return errNoRoom
	}
	b.sums.Add(t.account(), t.sumBytes())
	b.tasks = append(b.tasks, t)
	return nil
}

// sumBytes returns the memory that is charged for t's sums. There is a minimum charge, since a row of small pieces
// costs more in connections than in memory.
func (t *task) sumBytes() int64 {
	return max(t.pieceBytes()*int64(t.of.Geometry.Parity), tuning.BuildBytes/64)
}

// Scrap ends a row. If the row was built, the relay must already have returned its buffers.
func (b *Builder) Scrap(name frame.Row) {
	if t := b.task(name); t != nil {
		b.end(t, nil)
	}
}

// end gives t up. If why is not nil, it is reported in a [Result].
func (b *Builder) end(t *task, why *wire.Refusal) {
	t.ended = true
	for column := range t.inputs {
		b.stop(t, column)
	}
	if t.row != nil {
		t.row.Close(b.out)
	}
	if why != nil {
		b.results = append(b.results, Result{Row: t.name, Refusal: why})
	}
	b.bury(t)
}

// bury forgets a task that has ended, once no job uses its buffers.
func (b *Builder) bury(t *task) {
	if t.checking != nil || t.row != nil && t.row.Busy() {
		return
	}
	b.refund(t, t.taken)
	b.sums.Add(t.account(), -t.sumBytes())
	b.tasks = slices.DeleteFunc(b.tasks, func(other *task) bool { return other == t })
}

func (b *Builder) folded(e rebuild.Folded) bool {
	i := slices.IndexFunc(b.tasks, func(t *task) bool { return t.row == e.Row })
	if i < 0 {
		return false
	}
	t := b.tasks[i]
	before := t.row.Buffers()
	sums := t.row.Folded(e, b.out)
	b.refund(t, before-t.row.Buffers())
	if t.ended {
		b.bury(t)
		return true
	}
	for _, column := range e.False {
		b.reject(t, column)
	}
	for i, sum := range sums {
		t.checking = append(t.checking, Made{Piece: t.piece(len(t.inputs) + i), Buffer: sum, Signature: t.signatures[i]})
	}
	if sums != nil {
		t.row = nil
		b.out.Add(Check{Delivery: t.of, Pieces: t.checking})
	}
	return true
}

func (b *Builder) checked(e Checked) {
	t := b.tasks[slices.IndexFunc(b.tasks, func(t *task) bool { return t.checking != nil && t.checking[0].Buffer == e.First })]
	pieces := t.checking
	if t.checking = nil; !t.ended && !e.False {
		t.fedAt, b.results = b.now, append(b.results, Result{Row: t.name, Pieces: pieces})
		return
	}
	for _, made := range pieces {
		b.Budget.Return(made.Buffer, b.out)
	}
	if t.ended {
		b.bury(t)
	} else {
		b.end(t, errFalse)
	}
}

// sweep gives up the rows that have made no progress for long, as when their sender has left. For the other rows, it
// asks more holders for overdue inputs.
func (b *Builder) sweep() {
	if b.now.Before(b.sweepAt) {
		return
	}
	b.sweepAt, b.stale = b.now.Add(tuning.Review), true
	for _, t := range slices.Clone(b.tasks) {
		switch {
		case t.ended:
		case b.now.Sub(t.fedAt) > tuning.Stall:
			b.end(t, errIdle)
		default:
			b.widen(t)
		}
	}
}
