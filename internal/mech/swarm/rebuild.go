package swarm

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/custody"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/core/parity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/mech/holder"
	"baton/internal/mech/lotstore"
	"baton/internal/mech/progress"
)

const (
	// RebuildBytes is the memory for the inputs of one rebuild, whatever the stripe's width.
	RebuildBytes = 16 << 20
	maxInputs    = 32
	// An input gets this long, and a second more for each slowestRate bytes.
	inputTimeout = 5 * time.Second
	slowestRate  = 64 << 10
	busyRetries  = 20
)

// ErrBadParity means that inputs which match the sender's signed roots rebuild a
// lot that misses its own. The sender's parity is wrong, and no retry can help.
var ErrBadParity = errors.New("the sender's parity does not match its signed roots")

// A Stripe reads checked pieces from the holders of a stripe's signed lots. One
// goroutine uses it at a time.
type Stripe struct {
	swarm    *Swarm
	delivery *statement.Admitted
	index    int
	priority wire.Priority
	code     *parity.Code
	columns  []column
	fetched  atomic.Int64

	mu    sync.Mutex
	roots *signed.Message // every head must be under the same ones
}

type column struct {
	peers  []network.Peer // that have not failed
	hashes []digest.Hash  // nil until a head was checked
}

// Stripe returns a reader of a stripe whose lots may be found at holdersOf.
func (s *Swarm) Stripe(a *statement.Admitted, index int, holdersOf func(lot int) []network.Peer, priority wire.Priority) *Stripe {
	g := a.Geometry
	st := &Stripe{swarm: s, delivery: a, index: index, priority: priority, code: parity.New(g), columns: make([]column, g.Width())}
	for c := range st.columns {
		peers := slices.Clone(holdersOf(g.Lot(index, c)))
		rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		st.columns[c].peers = peers
	}
	return st
}

// Fetched returns the bytes that have come from holders.
func (st *Stripe) Fetched() int64 { return st.fetched.Load() }

// A Turn runs the work on one row, when it sees fit.
type Turn func(ctx context.Context, row func(context.Context) error) error

// Rebuild fills lot from the other lots of the stripe, and hands it to the store
// to be signed if it matches its root. Otherwise the error is [ErrBadParity], or
// says that too few lots could be read. It leaves out the rows that a copy has
// brought meanwhile, and stops once the lot is no longer filling.
func (st *Stripe) Rebuild(ctx context.Context, lot *lotstore.Lot, turn Turn) error {
	var head custody.Head
	for row := range st.delivery.Geometry.LotRows(lot.Index()) {
		err := turn(ctx, func(ctx context.Context) error {
			if has := lot.Progress(); !has.Filling || has.HasHead && has.Rows.Has(row) {
				return nil
			}
			hash, err := st.rebuildPiece(ctx, lot, row)
			head.Pieces = append(head.Pieces, hash)
			return err
		})
		if err != nil {
			return err
		}
	}
	if has := lot.Progress(); !has.Filling || has.HasHead {
		return nil
	}
	head.Roots = *st.roots
	return asBadParity(lot.SetHead(head))
}

func (st *Stripe) rebuildPiece(ctx context.Context, lot *lotstore.Lot, row int) (hash digest.Hash, err error) {
	piece, err := lot.NewPiece(ctx, row)
	if err != nil {
		return hash, err
	}
	defer piece.Release()
	if err := st.rebuildRow(ctx, st.delivery.Geometry.Column(lot.Index()), row, piece.Sealed); err != nil {
		return hash, err
	}
	piece.Rebuilt = true
	return merkle.Piece(piece.Sealed), asBadParity(lot.Put(piece))
}

func asBadParity(err error) error {
	if fault.Integrity.Has(err) {
		return fmt.Errorf("%w: %w", ErrBadParity, err)
	}
	return err
}

// Piece fills sealed with one piece of lot, from a holder or else from the rest
// of its row.
func (st *Stripe) Piece(ctx context.Context, lot, row int, sealed []byte) error {
	c := st.delivery.Geometry.Column(lot)
	if st.read(ctx, c, row, sealed) == nil {
		return nil
	}
	return st.rebuildRow(ctx, c, row, sealed)
}

// rebuildRow starts again with other inputs whenever one has no holder left.
func (st *Stripe) rebuildRow(ctx context.Context, wanted, row int, sum []byte) error {
	g := st.delivery.Geometry
	for ctx.Err() == nil {
		var inputs []int
		for c := range st.columns {
			if c != wanted && len(st.columns[c].peers) > 0 && len(inputs) < g.Data {
				inputs = append(inputs, c)
			}
		}
		if len(inputs) < g.Data {
			return fault.Later.Errorf("stripe %d has %d of the %d lots that a rebuild needs", st.index, len(inputs), g.Data)
		}
		weights, err := st.code.Weights(g.Width(), inputs, wanted)
		if err != nil {
			return err
		}
		if st.combine(ctx, inputs, weights, row, sum) == nil {
			return nil
		}
	}
	return ctx.Err()
}

func (st *Stripe) combine(ctx context.Context, inputs []int, weights []parity.Weight, row int, sum []byte) error {
	clear(sum)
	var adding sync.Mutex
	var group errgroup.Group
	group.SetLimit(min(maxInputs, RebuildBytes/len(sum)))
	for i, c := range inputs {
		group.Go(func() error {
			input, err := st.swarm.Pool.Get(ctx, len(sum))
			if err != nil {
				return err
			}
			defer st.swarm.Pool.Put(input)
			if err := st.read(ctx, c, row, input); err != nil {
				return err
			}
			adding.Lock()
			defer adding.Unlock()
			weights[i].Add(sum, input)
			return nil
		})
	}
	return group.Wait()
}

// read gets a checked piece, and drops each holder of its column that fails.
func (st *Stripe) read(ctx context.Context, c, row int, sealed []byte) error {
	col := &st.columns[c]
	for busy := 0; len(col.peers) > 0 && ctx.Err() == nil; {
		err := st.readFrom(ctx, col.peers[0], c, row, sealed)
		switch {
		case err == nil:
			return nil
		case wire.Released.Has(err):
			st.swarm.Refused(st.delivery.ID, err)
		case wire.Busy.Has(err) && busy < busyRetries:
			busy++
			col.peers = append(col.peers[1:], col.peers[0])
			_ = progress.Sleep(ctx, busyPause)
			continue
		}
		col.peers = col.peers[1:]
	}
	return fault.Later.Errorf("no holder gave row %d of column %d", row, c)
}

func (st *Stripe) readFrom(ctx context.Context, peer network.Peer, c, row int, sealed []byte) error {
	ctx, cancel := context.WithTimeout(ctx, inputTimeout+time.Duration(len(sealed)/slowestRate)*time.Second)
	defer cancel()
	peer, ok := st.swarm.Locate(ctx, peer)
	if !ok {
		return errStranger
	}
	silence := time.AfterFunc(leastSilence, cancel)
	defer silence.Stop()
	col, lot := &st.columns[c], st.delivery.Geometry.Lot(st.index, c)
	at := holder.Piece{Delivery: st.delivery.ID, Lot: lot, Row: row}
	get := wire.GetPiece{Voucher: col.hashes == nil, Priority: st.priority}
	voucher, err := holder.Get(ctx, st.swarm.Client, peer, at, get, sealed, func(n int) {
		st.fetched.Add(int64(n))
		silence.Reset(leastSilence)
	})
	if err == nil && col.hashes == nil {
		col.hashes, err = st.open(voucher.Head, lot)
	}
	if err == nil && merkle.Piece(sealed) != col.hashes[row] {
		err = fault.Integrity.Errorf("row %d of lot %d misses its hash", row, lot)
	}
	return err
}

func (st *Stripe) open(head *custody.Head, lot int) ([]digest.Hash, error) {
	if head == nil {
		return nil, fault.Later.Errorf("the holder has not signed for lot %d", lot)
	}
	if _, err := head.Check(st.delivery, lot); err != nil {
		return nil, err
	}
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.roots == nil {
		st.roots = &head.Roots
	} else if st.roots.Hash() != head.Roots.Hash() {
		return nil, fault.Integrity.Errorf("the sender signed two sets of roots for stripe %d", st.index)
	}
	return head.Pieces, nil
}
