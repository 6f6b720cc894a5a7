package lotstore

import (
	"sync"
	"time"

	"baton/internal/core/geometry"
	"baton/internal/system/cache"
)

const (
	// aheadRows is how many rows are assumed to be in the page cache. A small single-board computer caches about that many.
	aheadRows = 256
	// worthFetching is the share of sequential reads above which reading ahead pays: a further row costs a
	// spinning disk less than half of what it costs with a seek of its own.
	worthFetching = 0.5
	// guessRows is about how many of the latest rows count towards that share.
	guessRows = 32
)

// ahead prefetches a whole row into the page cache before any part of it is read. Peers ask for a row's parts one
// by one, mixed with parts of other lots, and each part would cost a spinning disk a seek.
type ahead struct {
	rows *cache.Map[rowOf, rowState]
	turn sync.Mutex // keeps a run's requests together in the disk's queue

	// When a row was last newly asked for, and of which delivery. The store's lock guards these.
	latest    time.Time
	latestFor *DeliveryLots
}

type rowOf struct {
	lot *Lot
	row int
}

type rowState uint8

const (
	fetched rowState = iota + 1
	asked
)

// fetch starts to read a row into the cache. While the delivery's readers take rows in sequence, it adds the rest
// of the band.
func (a *ahead) fetch(l *Lot, f File, g geometry.Geometry, row int) {
	l.fetching.Lock()
	defer l.fetching.Unlock()
	state, _ := a.rows.Get(rowOf{l, row})
	if state == asked {
		return
	}
	a.rows.Add(rowOf{l, row}, asked)
	inRuns := a.noteRun(l, row)
	if state == fetched {
		return
	}
	end := row + 1
	for ; inRuns && end%geometry.BandRows > 0 && end < g.LotRows(l.Index()) && !a.rows.Contains(rowOf{l, end}); end++ {
		a.rows.Add(rowOf{l, end}, fetched)
	}
	a.turn.Lock()
	defer a.turn.Unlock()
	f.Prefetch(l.slot(g, row), int64(end-row)*slotBytes(g))
}

// noteRun counts a row that is newly asked for, and reports whether the rest of its band is
// worth fetching: the lot is whole, and most such rows follow the one before them.
func (a *ahead) noteRun(l *Lot, row int) bool {
	follows := 0.0
	if before, _ := a.rows.Peek(rowOf{l, row - 1}); before == asked {
		follows = 1
	}
	h := l.parent
	h.store.mu.Lock()
	defer h.store.mu.Unlock()
	a.latest, a.latestFor = time.Now(), h
	if row%geometry.BandRows > 0 {
		h.inRuns += (follows - h.inRuns) / guessRows
	}
	return h.inRuns > worthFetching && l.state != filling
}
