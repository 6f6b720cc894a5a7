package lotstore

import (
	"sync"

	"baton/internal/core/geometry"
	"baton/internal/system/cache"
)

const (
	// bandRows lie together in a lot's file, and a recipient that can takes them from one holder.
	// A spinning disk moves them in about three times what a seek takes.
	bandRows = 4
	// aheadRows are remembered as being in the system's cache. A small board's holds about that many.
	aheadRows = 256
	// A further row costs a spinning disk less than half of what it costs with a seek of its own.
	worthFetching = 0.5
	// guessRows is about how many of the latest guesses count.
	guessRows = 32
)

// ahead has whole rows read into the system's cache before any part of them is. Their parts
// are asked for one by one among those of other lots, and each would cost a spinning disk a seek.
type ahead struct {
	mu   sync.Mutex // held while fetching, so that a run's requests stand together in the disk's queue
	rows *cache.Map[rowOf, rowState]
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

// fetch makes sure of a row. While the delivery's readers take runs of rows, it adds the rest of the band.
func (a *ahead) fetch(l *Lot, f File, g geometry.Geometry, row int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	state, _ := a.rows.Get(rowOf{l, row})
	if state == asked {
		return
	}
	a.rows.Add(rowOf{l, row}, asked)
	if row%bandRows > 0 {
		inRun := 0.0
		if before, _ := a.rows.Get(rowOf{l, row - 1}); before == asked {
			inRun = 1
		}
		l.shelf.inRuns += (inRun - l.shelf.inRuns) / guessRows
	}
	if state == fetched {
		return
	}
	end := row + 1
	for ; l.shelf.inRuns > worthFetching && end%bandRows > 0 && end < g.LotRows(l.Index()); end++ {
		if _, known := a.rows.Get(rowOf{l, end}); known {
			break
		}
		a.rows.Add(rowOf{l, end}, fetched)
	}
	f.Prefetch(l.slot(g, row), int64(end-row)*slotBytes(g))
}
