package placement

import (
	"math/bits"

	"baton/internal/core/geometry"
	"baton/internal/core/identity"
)

// columns is a set of one stripe's lots.
type columns [(geometry.MaxWidth + 63) / 64]uint64

func (c columns) with(column int) columns {
	c[column/64] |= 1 << (column % 64)
	return c
}

func (c columns) has(column int) bool { return c[column/64]&(1<<(column%64)) != 0 }

func (c columns) and(other columns) columns {
	for i := range c {
		c[i] &= other[i]
	}
	return c
}

func (c columns) count() (n int) {
	for _, word := range c {
		n += bits.OnesCount64(word)
	}
	return n
}

// A stripeView indexes the holders of the stripe that is being placed.
type stripeView struct {
	stripe      int // -1 if none
	byRelay     map[identity.ID]columns
	byVolunteer map[string]columns
}

func (v *stripeView) load(stripe int, held []holding) {
	if v.byRelay == nil {
		v.byRelay, v.byVolunteer = make(map[identity.ID]columns, len(held)), make(map[string]columns, len(held))
	}
	v.stripe = stripe
	clear(v.byRelay)
	clear(v.byVolunteer)
	for _, h := range held {
		v.add(h)
	}
}

func (v *stripeView) add(h holding) {
	v.byRelay[h.id] = v.byRelay[h.id].with(h.column)
	v.byVolunteer[h.volunteer] = v.byVolunteer[h.volunteer].with(h.column)
}
