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
		p.mu.Lock()
		for _, b := range p.idle {
			held += cap(b)
		}
		p.mu.Unlock()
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

func TestOnlyBuffersInUseAreKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(8 * PageBytes)
		owned := func() int {
			p.mu.Lock()
			defer p.mu.Unlock()
			return p.owned
		}
		unused, _ := p.TryGet(1)
		used, _ := p.TryGet(1)
		p.Put(unused)
		for range 10 {
			p.Put(used)
			time.Sleep(trimInterval / 3)
			if again, _ := p.TryGet(1); &again[0] != &used[0] {
				t.Fatal("a buffer in steady use was dropped")
			}
		}
		if owned() != PageBytes {
			t.Errorf("the pool owns %d bytes with one buffer in use", owned())
		}
		p.Put(used)
		if time.Sleep(3 * trimInterval); owned() != 0 {
			t.Errorf("an unused pool owns %d bytes", owned())
		}
	})
}
