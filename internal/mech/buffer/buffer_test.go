package buffer

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"
)

func TestBuffersAreAlignedAndStayWithinTheBudget(t *testing.T) {
	const budget = 64 * PageBytes
	p, rng := NewPool(budget), rand.New(rand.NewPCG(1, 1))
	var lent [][]byte
	for range 5000 {
		n := rng.IntN(10 * PageBytes)
		b, ok := p.TryGet(n)
		if !ok {
			p.Put(lent[0][:0])
			lent = lent[1:]
			continue
		}
		lent = append(lent, b)
		held := 0
		for _, b := range lent {
			held += cap(b)
		}
		for size, idle := range p.idle {
			held += size * len(idle)
		}
		if len(b) != n || cap(b) != RoundUp(n) || uintptr(unsafe.Pointer(unsafe.SliceData(b)))%PageBytes != 0 || held > budget {
			t.Fatalf("asked for %d bytes, got %d of %d at %p, with %d held", n, len(b), cap(b), b, held)
		}
	}
}

func TestGetWaitsForABufferAndReusesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(PageBytes)
		if _, err := p.Get(t.Context(), PageBytes+1); err == nil {
			t.Fatal("a buffer over the budget was lent")
		}
		first, _ := p.Get(t.Context(), 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := p.Get(ctx, 1); err == nil {
			t.Fatal("a spent budget lent a buffer")
		}
		time.AfterFunc(time.Hour, func() { p.Put(first) })
		if second, err := p.Get(t.Context(), 2); err != nil || &second[0] != &first[0] {
			t.Fatalf("the buffer was not reused: %v", err)
		}
	})
}
