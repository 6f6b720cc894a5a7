package lotstore

import (
	"container/list"
	"sync"

	"baton/internal/mech/buffer"
)

// recent keeps the sender's pieces in memory until the lot's other holders have
// read them, so that a handoff reads nothing back from the disk. Readers copy,
// and so a slow one pins nothing.
type recent struct {
	pool  *buffer.Pool
	limit int

	mu      sync.Mutex
	pieces  map[*Lot]map[int]*recentPiece
	settled list.List // of *recentPiece that are on disk too, oldest first
	bytes   int       // of those
}

type recentPiece struct {
	lot    *Lot
	row    int
	sealed []byte
	owed   int           // bytes that peers have yet to read
	users  int           // the cache, the writer and readers
	place  *list.Element // nil while it is being written
}

func (r *recent) init(pool *buffer.Pool, limit int) {
	r.pool, r.limit, r.pieces = pool, limit, map[*Lot]map[int]*recentPiece{}
}

// add takes over sealed, which the caller may use until it calls settle.
func (r *recent) add(lot *Lot, row int, sealed []byte, readers int) *recentPiece {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.evict(r.pieces[lot][row])
	if r.pieces[lot] == nil {
		r.pieces[lot] = map[int]*recentPiece{}
	}
	p := &recentPiece{lot: lot, row: row, sealed: sealed, owed: readers * len(sealed), users: 2}
	r.pieces[lot][row] = p
	return p
}

// settle notes that the write of p has ended.
func (r *recent) settle(p *recentPiece) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.pieces[p.lot][p.row] == p {
		p.place = r.settled.PushBack(p)
		r.bytes += cap(p.sealed)
		if p.owed <= 0 {
			r.evict(p)
		}
	}
	r.leave(p)
	for r.bytes > r.limit {
		r.evict(r.settled.Front().Value.(*recentPiece))
	}
}

// read fills into from a piece, if it is in memory.
func (r *recent) read(lot *Lot, row, offset int, into []byte) bool {
	r.mu.Lock()
	p := r.pieces[lot][row]
	if p == nil {
		r.mu.Unlock()
		return false
	}
	p.users++
	if p.owed -= len(into); p.owed <= 0 && p.place != nil {
		r.evict(p)
	}
	r.mu.Unlock()
	copy(into, p.sealed[offset:])
	r.mu.Lock()
	defer r.mu.Unlock()
	r.leave(p)
	return true
}

func (r *recent) forget(lot *Lot) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.pieces[lot] {
		r.evict(p)
	}
}

func (r *recent) evict(p *recentPiece) {
	if p == nil {
		return
	}
	if delete(r.pieces[p.lot], p.row); len(r.pieces[p.lot]) == 0 {
		delete(r.pieces, p.lot)
	}
	if p.place != nil {
		r.settled.Remove(p.place)
		r.bytes -= cap(p.sealed)
	}
	r.leave(p)
}

func (r *recent) leave(p *recentPiece) {
	if p.users--; p.users == 0 {
		r.pool.Put(p.sealed)
	}
}
