// Package rebuild makes missing pieces from the rest of their row, for recipients
// and for relays. It needs one buffer for each missing piece, and each input only
// until it has been checked and added.
package rebuild

import (
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
)

// A Row is one attempt to rebuild pieces of a row, with inputs that are fixed beforehand. If one of them can't be
// had, the machine closes the Row and starts another.
type Row struct {
	recipe  *Recipe
	budget  *machine.Budget
	sums    []machine.Buffer
	lacking []int  // inputs that have not been given
	given   []Part // inputs that were given, and wait for the next job
	running []Part
	begun   bool
	closed  bool
}

// New lends a buffer for each wanted column, or returns nil if there is no room.
// inputs are Data other columns of the stripe.
func New(id delivery.ID, g geometry.Geometry, stripe, row int, wanted, inputs []int, budget *machine.Budget, out *machine.Effects) *Row {
	if budget.Room() < len(wanted)*g.SealedBytes() {
		return nil
	}
	r := &Row{recipe: &Recipe{Delivery: id, Geometry: g, Stripe: stripe, Row: row, Wanted: wanted, Inputs: inputs}, budget: budget, lacking: slices.Clone(inputs)}
	for range wanted {
		sum, _ := budget.Lend(g.SealedBytes(), out)
		r.sums = append(r.sums, sum)
	}
	return r
}

// Recipe says what r makes, and from what.
func (r *Row) Recipe() *Recipe { return r.recipe }

// Lacking returns the inputs that are still to be given. The next call of a method may change the slice.
func (r *Row) Lacking() []int { return r.lacking }

// Busy reports whether a job of r's is running.
func (r *Row) Busy() bool { return r.running != nil }

// Buffers returns how many inputs r has in buffers.
func (r *Row) Buffers() (n int) {
	for _, part := range slices.Concat(r.given, r.running) {
		if part.Buffer != 0 {
			n++
		}
	}
	return n
}

// Give takes inputs that are lacking, and their buffers with them.
func (r *Row) Give(out *machine.Effects, parts ...Part) {
	for _, part := range parts {
		r.lacking = slices.DeleteFunc(r.lacking, func(column int) bool { return column == part.Column })
	}
	r.given = append(r.given, parts...)
	r.fold(out)
}

// mostReads bounds the parts that one job reads from a disk, so that a Row stops using the disk soon after it is closed.
const mostReads = 4

// fold runs one job at a time, since all write to the same sums.
func (r *Row) fold(out *machine.Effects) {
	if r.running != nil || len(r.given) == 0 {
		return
	}
	n := len(r.given)
	if n-r.Buffers() > mostReads {
		n = mostReads
	}
	out.Add(Fold{Row: r, Recipe: r.recipe, Sums: r.sums, Parts: r.given[:n], First: !r.begun})
	r.running, r.given, r.begun = r.given[:n], r.given[n:], true
}

// Folded must be called at the end of each of r's jobs, even after [Row.Close]. Inputs that failed their check are
// lacking again. Once all inputs are in, Folded closes r and returns the rebuilt pieces, unchecked and in the
// order of wanted. The caller then owns their buffers.
func (r *Row) Folded(event Folded, out *machine.Effects) (rebuilt []machine.Buffer) {
	r.giveBack(r.running, out)
	r.running, r.lacking = nil, append(r.lacking, event.False...)
	switch {
	case r.closed:
		r.Close(out)
	case len(r.lacking)+len(r.given) == 0:
		rebuilt, r.sums, r.closed = r.sums, nil, true
	default:
		r.fold(out)
	}
	return rebuilt
}

// Close gives up. Buffers that a job uses are returned when it ends.
func (r *Row) Close(out *machine.Effects) {
	r.giveBack(r.given, out)
	r.given, r.lacking, r.closed = nil, nil, true
	if r.running == nil {
		for _, sum := range r.sums {
			r.budget.Return(sum, out)
		}
		r.sums = nil
	}
}

func (r *Row) giveBack(parts []Part, out *machine.Effects) {
	for _, part := range parts {
		if part.Buffer != 0 {
			r.budget.Return(part.Buffer, out)
		}
	}
}

// A Part is one input.
type Part struct {
	Column int
	Buffer machine.Buffer // 0 if the host has the piece by other means
	Hash   *digest.Hash   // nil if it needs no check
}

// Fold is the job that checks inputs, and adds those that pass to the sums, which become the rebuilt pieces.
// [Fold.Do] performs it.
type Fold struct {
	machine.Work
	Row    *Row // only for the event
	Recipe *Recipe
	Sums   []machine.Buffer // for each of Recipe.Wanted
	Parts  []Part
	First  bool // the sums start as zeros
}

// Folded ends a [Fold].
type Folded struct {
	machine.News
	Row   *Row
	False []int // the columns of the parts that were left out
}

// Piece names a column's piece in the recipe's row.
func (r *Recipe) Piece(column int) frame.Piece {
	return frame.Piece{Lot: frame.Lot{Delivery: r.Delivery, Index: r.Geometry.Lot(r.Stripe, column)}, Row: r.Row}
}
