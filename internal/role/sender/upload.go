package sender

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/mech/progress"
)

const (
	tick = 100 * time.Millisecond
	// The next stripe is placed this many rows ahead, to hide its round trips.
	rowsAhead = 6
	// The sender waits when this many stripes are still being copied.
	maxOpenStripes = 6
)

// An upload gets every lot of one delivery onto its relays.
//
// One goroutine owns all of its state. Whatever waits on a peer or a disk is
// spawned, and hands back a function that the owner runs. First sending,
// resuming and mending are one rule: a row that no holder has is encoded and sent.
type upload struct {
	Options
	admitted *statement.Admitted
	g        geometry.Geometry
	encoder  *encoder
	roster   *roster.Roster
	placer   *placement.Placer
	counter  *placement.Counter
	// spareBytes is what is left of [placement.SpareBytes].
	spareBytes int64
	// confirmed is closed once the offer is on record. Before that no relay may
	// sign for a lot, since nothing would ever release it.
	confirmed <-chan struct{}

	stripes  []*stripe
	lotRoots []digest.Hash
	waiting  []*stripe // not yet open, in order
	open     []*stripe
	relays   map[identity.ID]*relay

	pusher
	swarmHealth
	encoding      bool
	began         time.Time
	ledgerChanged bool

	ctx     context.Context //nolint:containedctx // set for the length of one fill, for what it spawns
	workers sync.WaitGroup
	results chan func() error
}

func newUpload(opts Options, admitted *statement.Admitted, e *encoder, relays *roster.Roster, confirmed <-chan struct{}) *upload {
	g := admitted.Geometry
	u := &upload{
		Options: opts, admitted: admitted, g: g, encoder: e, roster: relays, confirmed: confirmed,
		placer:      newPlacer(g, admitted.Copies, relays, newRand()),
		counter:     placement.NewCounter(placement.TermsOf(admitted), relays),
		spareBytes:  placement.SpareBytes(g, admitted.Copies, relays),
		lotRoots:    make([]digest.Hash, g.Lots()),
		relays:      map[identity.ID]*relay{},
		began:       time.Now(),
		swarmHealth: swarmHealth{clock: 1, answered: time.Now(), refreshed: time.Now()},
		pusher:      newPusher(g),
	}
	for index := range g.Stripes() {
		s := &stripe{index: index}
		for column := range g.Width() {
			s.lots = append(s.lots, &lot{index: g.Lot(index, column), rows: g.RowsIn(index), stripe: s, wanted: admitted.Copies})
		}
		u.stripes = append(u.stripes, s)
	}
	return u
}

func (u *upload) lot(index int) *lot { return u.stripes[u.g.Stripe(index)].lots[u.g.Column(index)] }

func (u *upload) openLots() iter.Seq[*lot] {
	return func(yield func(*lot) bool) {
		for _, s := range u.open {
			for _, l := range s.lots {
				if !yield(l) {
					return
				}
			}
		}
	}
}

func (s *stripe) done() bool {
	return s.roots != nil && !slices.ContainsFunc(s.lots, func(l *lot) bool { return !l.done() })
}

// fill returns once enough holders say that they have signed for every lot.
func (u *upload) fill(ctx context.Context) error {
	defer u.start(ctx)()
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		now := time.Now()
		if err := u.step(now); err != nil || len(u.open)+len(u.waiting) == 0 {
			return err
		}
		select {
		case result := <-u.results:
			if err := u.collect(result); err != nil {
				return err
			}
		case now := <-ticker.C:
			u.checkHealth(now)
			u.ledgerChanged = true
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// start readies u for one fill. stop ends all that the fill has spawned.
func (u *upload) start(ctx context.Context) (stop func()) {
	var cancel context.CancelFunc
	u.ctx, cancel = context.WithCancel(ctx)
	u.results = make(chan func() error, 256)
	u.waiting, u.open, u.ledgerChanged = nil, nil, true
	for _, s := range u.stripes {
		if s.roots == nil {
			u.waiting = append(u.waiting, s)
		} else if !s.done() {
			u.open = append(u.open, s)
		}
	}
	for _, r := range u.relays {
		u.connect(r)
	}
	return func() {
		cancel()
		go func() {
			u.workers.Wait()
			close(u.results)
		}()
		for result := range u.results {
			_ = result() // only to hand back buffers and clear the marks of work in flight
		}
		u.dropQueue()
	}
}

// spawn runs work beside the owner, and then what it returns in the owner.
func (u *upload) spawn(work func() (then func() error)) {
	u.workers.Go(func() { u.results <- work() })
}

// collect runs first, and the other results that are ready.
func (u *upload) collect(first func() error) error {
	err := first()
	for ready := len(u.results); ready > 0 && err == nil; ready-- {
		err = (<-u.results)()
	}
	return err
}

// step starts whatever the present state calls for.
func (u *upload) step(now time.Time) error {
	if u.ledgerChanged {
		u.ledgerChanged = false
		if err := u.advanceStripes(); err != nil {
			return err
		}
		if err := u.place(now); err != nil {
			return err
		}
		for _, r := range u.relays {
			u.order(r, now)
			u.watch(r, now)
			u.attend(r, now)
		}
		u.encodeNext()
	}
	u.push(now)
	return nil
}

// advanceStripes closes finished stripes, roots encoded ones and opens the next.
func (u *upload) advanceStripes() error {
	for _, s := range u.open {
		u.dismissSpares(s)
	}
	u.open = slices.DeleteFunc(u.open, (*stripe).done)
	unencoded := 0
	for _, s := range u.open {
		unencoded += u.g.RowsIn(s.index) - s.encoded.Len()
	}
	for ; len(u.waiting) > 0 && unencoded < rowsAhead && len(u.open) < maxOpenStripes; u.waiting = u.waiting[1:] {
		s := u.waiting[0]
		var err error
		if s.encoded, _, err = u.encoder.notedRows(s.index); err != nil {
			return err
		}
		for _, l := range s.lots {
			for _, h := range l.holdings { // of an earlier run
				h.linked = u.clock
			}
		}
		unencoded += u.g.RowsIn(s.index) - s.encoded.Len()
		u.open = append(u.open, s)
	}
	for _, s := range u.open {
		u.signRoots(s)
	}
	return nil
}

// signRoots tells the holders of a fully encoded stripe what their lots must hash to.
func (u *upload) signRoots(s *stripe) {
	if s.roots != nil || s.rooting || s.encoded.Len() < u.g.RowsIn(s.index) {
		return
	}
	s.rooting = true
	ctx := u.ctx
	u.spawn(func() func() error {
		roots, err := u.encoder.roots(s.index)
		if err == nil {
			err = progress.Until(ctx, u.confirmed)
		}
		return func() error {
			if s.rooting = false; err != nil {
				return err
			}
			message := signed.Sign(u.Home.Key, u.Home.Network.ID, roots)
			s.roots, s.rooted, u.ledgerChanged = &message, u.clock, true
			if s.index == len(u.stripes)-1 && u.ctx.Err() == nil {
				for _, peer := range u.Home.Network.Records {
					u.warm(peer)
				}
				for _, keeper := range u.roster.Keepers(u.admitted.ID) {
					u.warm(keeper.Peer())
				}
			}
			copy(u.lotRoots[u.g.Lot(s.index, 0):], roots.Roots)
			for _, l := range s.lots {
				l.tellAll()
			}
			return nil
		}
	})
}

// encodeNext encodes the first row that lacks its hashes or a holder of some piece.
func (u *upload) encodeNext() {
	if u.encoding {
		return
	}
	for _, s := range u.open {
		if row, columns, found := s.nextRow(); found {
			u.encode(s, row, columns)
			return
		}
	}
}

func (s *stripe) nextRow() (row int, columns []int, found bool) {
	row = s.lots[0].rows
	first := func(rows delivery.RowSet) int {
		n := 0
		for n < row && rows.Has(n) {
			n++
		}
		return n
	}
	row = first(s.encoded)
	for _, l := range s.lots {
		row = first(l.settled())
	}
	if row == s.lots[0].rows {
		return 0, nil, false
	}
	for column, l := range s.lots {
		if !l.settled().Has(row) {
			columns = append(columns, column)
		}
	}
	return row, columns, true
}

func (u *upload) encode(s *stripe, row int, columns []int) {
	u.encoding = true
	for _, column := range columns {
		s.lots[column].busy.Add(row)
	}
	ctx := u.ctx
	u.spawn(func() func() error {
		pieces, err := u.encoder.encode(ctx, s.index, row, columns)
		return func() error {
			u.encoding, u.ledgerChanged = false, true
			if err != nil {
				for _, column := range columns {
					s.lots[column].busy.Remove(row)
				}
				return err
			}
			if s.encoded.Add(row); u.g.FirstRow(s.index)+row == u.g.Rows()-1 {
				u.slowestFirst(pieces)
			}
			u.enqueue(pieces)
			return nil
		}
	})
}
