package rebuild_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/merkle"
	"baton/internal/core/parity"
	"baton/internal/engine/machine"
	"baton/internal/engine/rebuild"
)

var g = geometry.Geometry{ListingBytes: 1, PieceBytes: geometry.Align, Data: 9, Parity: 4, StripeRows: 1}

// A bench has a row of real pieces, and the memory of a host.
type bench struct {
	row     [][]byte
	budget  machine.Budget
	out     machine.Effects
	buffers map[machine.Buffer][]byte
}

func newBench(t *testing.T) *bench {
	t.Helper()
	b := &bench{budget: machine.Budget{Limit: 1 << 20}, buffers: map[machine.Buffer][]byte{}}
	random := rand.NewChaCha8([32]byte{})
	for range g.Width() {
		piece := make([]byte, g.SealedBytes())
		_, _ = random.Read(piece)
		b.row = append(b.row, piece)
	}
	if err := parity.New(g).Encode(b.row); err != nil {
		t.Fatal(err)
	}
	return b
}

// part gives the bytes of one column as those of another.
func (b *bench) part(column, bytesOf int) rebuild.Part {
	buffer, _ := b.budget.Lend(g.SealedBytes(), &b.out)
	b.buffers[buffer] = b.row[bytesOf]
	return rebuild.Part{Column: column, Buffer: buffer, Hash: new(merkle.Piece(b.row[column]))}
}

// work does the jobs until there are none.
func (b *bench) work() (rebuilt []machine.Buffer) {
	for ; len(b.out.List) > 0; b.out.List = b.out.List[1:] {
		if job, ok := b.out.List[0].(rebuild.Fold); ok {
			var sums [][]byte
			for _, sum := range job.Sums {
				if b.buffers[sum] == nil {
					b.buffers[sum] = bytes.Repeat([]byte{7}, g.SealedBytes())
				}
				sums = append(sums, b.buffers[sum])
			}
			rebuilt = job.Row.Folded(job.Do(sums, func(part rebuild.Part) []byte { return b.buffers[part.Buffer] }), &b.out)
		}
	}
	return rebuilt
}

func TestAnyColumnsAreMadeFromAnyOthersAndAFalseInputIsLeftOut(t *testing.T) {
	for seed := range uint64(50) {
		b, order := newBench(t), rand.New(rand.NewPCG(seed, 0)).Perm(g.Width())
		inputs, wanted := order[:g.Data], order[g.Data:][:1+int(seed)%g.Parity]
		r := rebuild.New(delivery.ID{}, g, 0, 0, wanted, inputs, &b.budget, &b.out)
		r.Give(&b.out, b.part(inputs[0], wanted[0]))
		for _, column := range inputs[1:] {
			r.Give(&b.out, b.part(column, column))
		}
		if b.work() != nil || !slices.Equal(r.Lacking(), inputs[:1]) {
			t.Fatalf("seed %d: after a false input it lacks %v", seed, r.Lacking())
		}
		r.Give(&b.out, b.part(inputs[0], inputs[0]))
		rebuilt := b.work()
		for i, column := range wanted {
			if !bytes.Equal(b.buffers[rebuilt[i]], b.row[column]) {
				t.Fatalf("seed %d: column %d is wrong", seed, column)
			}
		}
		if lent := b.budget.Limit - b.budget.Room(); lent != len(wanted)*g.SealedBytes() {
			t.Fatalf("seed %d: %d bytes are still lent", seed, lent)
		}
	}
}

func TestAClosedRowKeepsItsBuffersOnlyWhileAJobRuns(t *testing.T) {
	b := newBench(t)
	r := rebuild.New(delivery.ID{}, g, 0, 0, []int{9}, []int{0, 1, 2, 3, 4, 5, 6, 7, 8}, &b.budget, &b.out)
	r.Give(&b.out, b.part(0, 0))
	r.Give(&b.out, b.part(1, 1))
	r.Close(&b.out)
	if lent := b.budget.Limit - b.budget.Room(); lent != 2*g.SealedBytes() {
		t.Errorf("%d bytes are lent while the job has a sum and one input", lent)
	}
	if b.work() != nil || b.budget.Room() != b.budget.Limit {
		t.Errorf("%d bytes are still lent", b.budget.Limit-b.budget.Room())
	}
}
