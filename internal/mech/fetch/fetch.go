// Package fetch gets a delivery's sealed pieces from many relays at once, and
// checks each against the root. It has no keys.
//
// A piece is fetched by a race between attempts on its holders (race.go), inside
// a window that fits the link (window.go, and pacer.go on a far one). An attempt
// moves its bytes on one flow or more (lanes.go). What no holder gives is rebuilt
// from its row or waited for (mend.go), or reported as lost (loss.go).
package fetch

import (
	"context"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/parity"
	"baton/internal/core/wire"
	"baton/internal/mech/buffer"
	"baton/internal/mech/cache"
	"baton/internal/mech/holder"
	"baton/internal/mech/progress"
)

const (
	// poolBytes holds the widest window and second attempts beside it.
	poolBytes = 144 << 20
	// maxOpenRows bounds the rows that are begun and not finished. When that many
	// wait for holders, so does the rest of the package.
	maxOpenRows = 512
)

// Relays is the network as a [Fetcher] sees it. [Remote] is the real one.
type Relays interface {
	// Find passes on who holds what as it learns it, maybe concurrently. A wide
	// search asks every relay, and fails if it can't know who they are. It
	// gives [ErrReleased] if it learns that the delivery is over.
	Find(ctx context.Context, wide bool, found func(Holders)) error
	// Get is [holder.Get].
	Get(ctx context.Context, peer network.Peer, at holder.Piece, get wire.GetPiece, into []byte, moved func(n int)) (wire.PieceVoucher, error)
	// Audit makes peer read a piece of its own that arrived damaged.
	Audit(ctx context.Context, peer network.Peer, at holder.Piece)
}

// Holders says which relays claim a lot.
type Holders interface{ Of(lot int) []network.Peer }

// Config describes one delivery and the way to it.
type Config struct {
	Network   *network.Network
	Delivery  delivery.ID
	Geometry  geometry.Geometry
	LotRoots  []digest.Hash // checked against the root
	Relays    Relays
	RoundTrip time.Duration // a first guess, until relays have answered
	MaxFlows  int
	// Uplink, if set, gives the rate that a relay declares, or 0. It must not block.
	Uplink    func(identity.ID) int64
	AlignedAt int               // the offset in a piece that Deliver finds at the start of a page, for direct writes
	Progress  *progress.Tracker // is told of signs of life and of waits, not of bytes
}

// A Job is a set of data pieces and what to do with them. Its functions are
// called concurrently, and must not keep sealed.
type Job struct {
	Pieces iter.Seq[int] // indexes in the plain stream, rising
	Count  int           // of Pieces

	// Deliver takes a checked piece, once, and may overwrite it. A rebuilt piece
	// of a lot that has no holder at all comes before its lot's root can be
	// checked, so the caller must not rely on any until Run has succeeded.
	Deliver func(index int, sealed []byte) error

	// Has and Recall, if set, spare the network when a row is rebuilt. Recall
	// makes a piece that the caller has again. What it gives is checked.
	Has    func(index int) bool
	Recall func(index int, sealed []byte) error

	// Lead and Pad, if set, spare the network a piece's padding. Only its first
	// Lead bytes are fetched, and Pad makes the rest. The whole is checked.
	Lead func(index int) int
	Pad  func(index int, sealed []byte) error
}

// A Fetcher serves one delivery. It is safe for concurrent use.
type Fetcher struct {
	cfg     Config
	code    *parity.Code
	pool    *buffer.Pool
	holders *directory
	hashes  *cache.Map[int, []digest.Hash] // checked, of the lots that were seen last
	window  *window
	search  *searcher
	scratch chan *scratch

	background func(task func(context.Context))
	stop       func()
}

// New starts looking for holders. The caller must close the Fetcher.
func New(ctx context.Context, cfg Config) *Fetcher {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	f := &Fetcher{
		cfg:        cfg,
		code:       parity.New(cfg.Geometry),
		pool:       buffer.NewPool(poolBytes),
		holders:    newDirectory(cfg.Geometry.Lots(), cfg.Uplink),
		hashes:     cache.New[int, []digest.Hash](maxCachedLots),
		window:     newWindow(cfg.Geometry, cfg.MaxFlows, cfg.RoundTrip, time.Now()),
		scratch:    newScratches(cfg.Geometry),
		background: func(task func(context.Context)) { tasks.Go(func() { task(ctx) }) },
		stop:       func() { cancel(); tasks.Wait() },
	}
	f.search = newSearcher(cfg.Relays, f.holders)
	f.background(f.search.run)
	return f
}

// Close ends the work in the background. No other call may be running.
func (f *Fetcher) Close() { f.stop() }

// Run fetches a job's pieces. It waits for holders that can't be reached until
// ctx ends. A piece that can't be recovered gives an error of class
// fault.Integrity, and a proven release one that is [ErrReleased].
func (f *Fetcher) Run(ctx context.Context, job Job) error {
	r := &run{Fetcher: f, job: job, blind: map[int]*blindLot{}}
	if err := f.search.ready(ctx); err != nil {
		return err
	}
	if err := r.fetchRows(ctx); err != nil {
		return err
	}
	return r.settle(ctx)
}

// A run is one call of [Fetcher.Run].
type run struct {
	*Fetcher
	job Job

	mu    sync.Mutex
	blind map[int]*blindLot
}

// fetchRows starts the pieces in order as the window lets it. Each row then
// mends on its own what its holders did not give.
func (r *run) fetchRows(ctx context.Context) error {
	rows, ctx := errgroup.WithContext(ctx)
	rows.SetLimit(maxOpenRows)
	left := r.job.Count
	for wanted := range r.rows() {
		first := r.newGathering(ctx, hasty, r.deliver)
		for _, p := range wanted.missing {
			first.start(p, left)
			left--
		}
		rows.Go(func() (err error) {
			if wanted.missing, err = first.wait(); err != nil {
				return err
			}
			return r.mend(ctx, wanted, r.deliver)
		})
		if ctx.Err() != nil {
			rows.Go(func() error { return context.Cause(ctx) })
			break
		}
	}
	return rows.Wait()
}

// rows groups the job's pieces.
func (r *run) rows() iter.Seq[*row] {
	g := r.cfg.Geometry
	return func(yield func(*row) bool) {
		var open *row
		for index := range r.job.Pieces {
			lot, at := g.Locate(index)
			if open == nil || open.stripe != g.Stripe(lot) || open.row != at {
				if open != nil && !yield(open) {
					return
				}
				open = r.newRow(g.Stripe(lot), at)
			}
			open.missing = append(open.missing, open.pieces[g.Column(lot)])
		}
		if open != nil {
			yield(open)
		}
	}
}

func (r *run) deliver(p *piece, sealed []byte) error {
	return r.job.Deliver(r.cfg.Geometry.Index(p.Lot, p.Row), sealed)
}
