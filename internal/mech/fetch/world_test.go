package fetch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/core/parity"
	"baton/internal/core/wire"
	"baton/internal/mech/holder"
	"baton/internal/mech/progress"
)

const mbit = 125_000

// A parcel is a delivery's pieces, by lot and row.
type parcel struct {
	g      geometry.Geometry
	pieces [][][]byte
	hashes [][]digest.Hash
	roots  []digest.Hash
}

var testDelivery = delivery.ID{1}

// newParcel makes rows of random pieces. spoil may change parity before it is hashed.
func newParcel(pieceBytes, data, parities, rows, stripeRows int, spoil func(row [][]byte)) *parcel {
	g := geometry.Geometry{
		ListingBytes: 1, ContentBytes: int64(rows*data-1) * int64(pieceBytes),
		PieceBytes: pieceBytes, Data: data, Parity: parities, StripeRows: stripeRows,
	}
	p := &parcel{g: g, pieces: make([][][]byte, g.Lots()), hashes: make([][]digest.Hash, g.Lots())}
	random, code := rand.NewChaCha8([32]byte{}), parity.New(g)
	for stripe := range g.Stripes() {
		for range g.RowsIn(stripe) {
			row := make([][]byte, g.Width())
			for column := range row {
				row[column] = make([]byte, g.SealedBytes())
				_, _ = random.Read(row[column])
			}
			if err := code.Encode(row); err != nil {
				panic(err)
			}
			if spoil != nil {
				spoil(row)
			}
			for column, piece := range row {
				lot := g.Lot(stripe, column)
				p.pieces[lot], p.hashes[lot] = append(p.pieces[lot], piece), append(p.hashes[lot], merkle.Piece(piece))
			}
		}
	}
	for lot, hashes := range p.hashes {
		p.roots = append(p.roots, merkle.Lot(testDelivery, lot, hashes))
	}
	return p
}

func (p *parcel) at(index int) []byte {
	lot, row := p.g.Locate(index)
	return p.pieces[lot][row]
}

// A mock is a relay. The world's lock guards it.
type mock struct {
	peer   network.Peer
	uplink float64 // bytes a second; 0 is frozen
	dead   bool
	garble func(lot, row int) bool
	refuse func(lot, row int) error
	crawl  func(lot, row int) bool // a byte a second
	hidden bool                    // only a wide search finds it

	idle, gets, audits int
}

// A world is mock relays behind a fluid model of the network, on the fake clock.
// Flows share each link evenly, a new connection costs two round trips, and its
// window doubles each round trip from ten packets.
type world struct {
	*parcel
	roundTrip time.Duration
	tracker   *progress.Tracker

	mu        sync.Mutex
	downlink  float64
	flowCap   float64 // what loss leaves one flow; 0 is no cap
	relays    []*mock
	holders   [][]*mock
	flows     []*flow
	mostFlows int
	sent      int64
	warnings  []string
	got       map[int]bool
	writing   func() // is called for each piece that is delivered
}

type flow struct {
	relay    *mock
	most     float64 // bytes a second
	cold     bool
	size, at float64
	moved    func(n int)
	done     chan error
}

func newWorld(p *parcel, relays, copies int, downlink, uplink float64, roundTrip time.Duration, seed uint64) *world {
	w := &world{parcel: p, roundTrip: roundTrip, downlink: downlink, got: map[int]bool{}, writing: func() {}}
	w.tracker = progress.New(func(message string) { w.change(func() { w.warnings = append(w.warnings, message) }) })
	for i := range relays {
		w.relays = append(w.relays, &mock{peer: network.Peer{ID: identity.ID{byte(i), byte(i >> 8)}, Addr: fmt.Sprint("relay-", i)}, uplink: uplink})
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for range p.g.Lots() {
		var chosen []*mock
		for _, i := range random.Perm(relays)[:copies] {
			chosen = append(chosen, w.relays[i])
		}
		w.holders = append(w.holders, chosen)
	}
	return w
}

func (w *world) change(edit func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	edit()
}

func (w *world) after(d time.Duration, edit func()) { time.AfterFunc(d, func() { w.change(edit) }) }

const step = 5 * time.Millisecond

func (w *world) move() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.mostFlows = max(w.mostFlows, len(w.flows))
	sharing := map[*mock]float64{}
	for _, f := range w.flows {
		sharing[f.relay]++
	}
	demand := func(f *flow) float64 {
		rate := min(f.most, f.relay.uplink/sharing[f.relay])
		if f.cold {
			rate = min(rate, (14_480+f.at)*math.Ln2/w.roundTrip.Seconds())
		}
		return min(rate*step.Seconds(), f.size-f.at)
	}
	slices.SortStableFunc(w.flows, func(a, b *flow) int { return int(demand(a) - demand(b)) })
	room := w.downlink * step.Seconds()
	for i, f := range w.flows {
		share, before := min(demand(f), room/float64(len(w.flows)-i)), int(f.at)
		if room, f.at = room-share, f.at+share; f.size-f.at < 0.5 {
			f.at = f.size
		}
		w.sent += int64(int(f.at) - before)
		f.moved(int(f.at) - before)
	}
	w.flows = slices.DeleteFunc(w.flows, func(f *flow) bool {
		switch {
		case f.relay.dead:
			f.done <- errRefused
		case f.at == f.size && f.relay.uplink > 0:
			f.relay.idle++
			f.done <- nil
		default:
			return false
		}
		return true
	})
}

var errRefused = fault.Later.Errorf("connection refused")

type holdersOf func(lot int) []network.Peer

func (h holdersOf) Of(lot int) []network.Peer { return h(lot) }

func (w *world) Find(_ context.Context, wide bool, found func(Holders)) error {
	found(holdersOf(func(lot int) (peers []network.Peer) {
		w.change(func() {
			for _, m := range w.holders[lot] {
				if wide || !m.hidden {
					peers = append(peers, m.peer)
				}
			}
		})
		return peers
	}))
	return nil
}

func (w *world) relay(peer network.Peer) *mock { return w.relays[int(peer.ID[0])|int(peer.ID[1])<<8] }

func (w *world) Audit(_ context.Context, peer network.Peer, _ holder.Piece) {
	w.change(func() { w.relay(peer).audits++ })
}

func (w *world) Get(ctx context.Context, peer network.Peer, at holder.Piece, get wire.GetPiece, into []byte, moved func(int)) (voucher wire.PieceVoucher, err error) {
	m := w.relay(peer)
	f, wait := &flow{relay: m, most: math.Inf(1), size: float64(len(into)), moved: moved, done: make(chan error, 1)}, w.roundTrip
	w.change(func() {
		if m.gets++; m.idle == 0 {
			f.cold, wait = true, 3*wait
		} else {
			m.idle--
		}
	})
	if err := progress.Sleep(ctx, wait); err != nil {
		return voucher, err
	}
	copy(into, w.pieces[at.Lot][at.Row][get.Offset:])
	w.change(func() {
		if m.garble != nil && m.garble(at.Lot, at.Row) && len(into) > 0 {
			into[0] ^= 1
		}
	})
	if err := w.admit(f, at); err != nil {
		return voucher, err
	}
	select {
	case err = <-f.done:
	case <-ctx.Done():
		w.change(func() { w.flows = slices.DeleteFunc(w.flows, func(other *flow) bool { return other == f }) })
		return voucher, ctx.Err()
	}
	if get.Voucher {
		voucher.Head = &custody.Head{Pieces: w.hashes[at.Lot]}
	}
	return voucher, err
}

func (w *world) admit(f *flow, at holder.Piece) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	m := f.relay
	if m.dead {
		return errRefused
	}
	if m.refuse != nil {
		if err := m.refuse(at.Lot, at.Row); err != nil {
			m.idle++
			return err
		}
	}
	if m.crawl != nil && m.crawl(at.Lot, at.Row) {
		f.most = 1
	} else if w.flowCap > 0 {
		f.most = w.flowCap
	}
	w.flows = append(w.flows, f)
	return nil
}

// An ending is how a fetch went.
type ending struct {
	err     error
	took    time.Duration
	stretch float64 // over the time that the wanted bytes need on the link
	waste   float64 // bytes received beyond those wanted, as a share of them
}

// fetch gets the pieces at indexes, or all, within limit, and checks each.
func (w *world) fetch(t *testing.T, limit time.Duration, indexes ...int) ending {
	t.Helper()
	if indexes == nil {
		for index := range w.g.Pieces() {
			indexes = append(indexes, index)
		}
	}
	ctx, cancel := context.WithTimeoutCause(t.Context(), limit, errTimeout)
	var clock sync.WaitGroup
	defer clock.Wait()
	defer cancel()
	clock.Go(func() {
		for progress.Sleep(ctx, step) == nil {
			w.move()
		}
	})
	f := New(ctx, Config{
		Network: &network.Network{Records: make([]network.Peer, 1), Timers: network.DefaultTimers(1)}, Delivery: testDelivery, Geometry: w.g, LotRoots: w.roots,
		Relays: w, RoundTrip: w.roundTrip, MaxFlows: 768, Progress: w.tracker,
	})
	defer f.Close()
	began, downlink := time.Now(), w.downlink
	err := f.Run(ctx, w.job(indexes))
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil && len(w.got) != len(indexes) {
		t.Errorf("%d of %d pieces were delivered", len(w.got), len(indexes))
	}
	took, wanted := time.Since(began), float64(len(indexes)*w.g.SealedBytes())
	return ending{err, took, took.Seconds() * downlink / wanted, float64(w.sent)/wanted - 1}
}

var (
	errTimeout    = errors.New("out of time")
	errWrongPiece = errors.New("a wrong piece was delivered")
)

func (w *world) job(indexes []int) Job {
	return Job{
		Pieces: slices.Values(indexes), Count: len(indexes),
		Deliver: func(index int, sealed []byte) (err error) {
			w.writing()
			right := bytes.Equal(sealed, w.at(index))
			clear(sealed)
			w.change(func() {
				if w.got[index] || !right && len(w.holders[index%w.g.Data]) > 0 {
					err = fmt.Errorf("piece %d: %w", index, errWrongPiece)
				}
				w.got[index] = right
			})
			return err
		},
		Has: func(index int) (has bool) {
			w.change(func() { has = w.got[index] })
			return has
		},
		Recall: func(index int, sealed []byte) error {
			copy(sealed, w.at(index))
			return nil
		},
	}
}
