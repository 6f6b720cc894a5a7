package swarm_test

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/share"
	"baton/internal/core/wire"
	"baton/internal/lab/lotkit"
	"baton/internal/mech/buffer"
	"baton/internal/mech/holder"
	"baton/internal/mech/lotstore"
	"baton/internal/mech/swarm"
	"baton/internal/mech/transport"
)

const poolBytes = 64 << 20

var quiet = slog.New(slog.DiscardHandler)

// A rig is one swarm, and a delivery that scripted peers hold.
type rig struct {
	*swarm.Swarm
	t        *testing.T
	world    *lotkit.World
	delivery *lotkit.Delivery
	store    *lotstore.Store
	running  sync.WaitGroup
}

func newRig(t *testing.T, data, rows, pieceBytes int) *rig {
	t.Parallel()
	r, pool := &rig{t: t, world: lotkit.NewWorld(1, 1)}, buffer.NewPool(poolBytes)
	r.delivery = r.world.NewDelivery(lotkit.Shape(data, 2, rows, pieceBytes), 3)
	var err error
	r.store, err = lotstore.Open(lotstore.Config{FS: lotkit.NewDisk(), Network: r.world.Network, Capacity: 1 << 30, Pool: pool, Changed: func(delivery.ID, int) {}, Log: quiet})
	if err != nil {
		t.Fatal(err)
	}
	r.Swarm = swarm.New(swarm.Config{
		Client: transport.NewClient(r.world.NewKey(), transport.NewLink(0, 0)), Pool: pool, Log: quiet, Refused: func(delivery.ID, error) {},
		Locate: func(_ context.Context, p network.Peer) (network.Peer, bool) { return p, true },
	})
	r.running.Go(func() { _ = r.Run(t.Context()) })
	t.Cleanup(func() {
		r.running.Wait()
		r.store.Close()
		r.Client.Close()
		if _, whole := pool.TryGet(poolBytes); !whole {
			t.Error("a buffer was not given back")
		}
	})
	return r
}

// A peer has signed for every lot, or lists only some rows. give sends a piece's body.
type peer struct {
	rows        *delivery.RowSet
	give        func(w http.ResponseWriter, req *http.Request, row int, piece []byte)
	polls, gets atomic.Int64
}

func honest(w http.ResponseWriter, _ *http.Request, _ int, piece []byte) { _, _ = w.Write(piece) }

func (r *rig) start(p *peer) network.Peer {
	mux, d, key := http.NewServeMux(), r.delivery, r.world.NewKey()
	transport.Handle(mux, wire.Haves, func(ctx context.Context, _ identity.ID, request wire.HavesRequest) (wire.HavesReply, error) {
		if p.polls.Add(1); request.After != 0 {
			<-ctx.Done()
		}
		if p.rows != nil {
			return wire.HavesReply{Version: 1, Filling: []wire.Have{{Rows: *p.rows}}}, nil
		}
		return wire.HavesReply{Version: 1, Signed: request.Lots}, nil
	})
	mux.HandleFunc(wire.PiecePattern, func(w http.ResponseWriter, req *http.Request) {
		lot, _ := strconv.Atoi(req.PathValue("lot"))
		row, _ := strconv.Atoi(req.PathValue("row"))
		p.gets.Add(1)
		if get, _ := holder.Header[wire.GetPiece](req.Header); get.Voucher && p.rows != nil {
			holder.SetHeader(w.Header(), wire.PieceVoucher{Signature: new(d.Signature(lot, row))})
		} else if get.Voucher {
			holder.SetHeader(w.Header(), wire.PieceVoucher{Head: new(d.Head(lot))})
		}
		p.give(w, req, row, d.Pieces[lot][row])
	})
	listener, err := transport.Listen(r.t.Context(), "127.0.0.1:0")
	if err != nil {
		r.t.Fatal(err)
	}
	server := transport.Server{Key: key, Link: transport.NewLink(0, 0), Handler: mux, MaxConns: 500, Log: quiet}
	r.running.Go(func() { _ = server.Serve(r.t.Context(), listener) })
	return network.Peer{ID: key.ID(), Addr: listener.Addr().String()}
}

func (r *rig) reserve(index int) *lotstore.Lot {
	lot, err := r.store.Reserve(r.delivery.Admitted, index)
	if err != nil {
		r.t.Fatal(err)
	}
	return lot
}

func (r *rig) await(lot *lotstore.Lot) {
	r.t.Helper()
	select {
	case <-lot.Progress().Done:
	case <-time.After(time.Minute):
		r.t.Fatalf("the lot has %d rows", lot.Progress().Rows.Len())
	}
	sealed := buffer.New(r.delivery.Geometry.SealedBytes())
	for row, want := range r.delivery.Pieces[lot.Index()] {
		if _, err := lot.Verify(row, sealed); err != nil || !bytes.Equal(sealed, want) {
			r.t.Fatalf("row %d is wrong: %v", row, err)
		}
	}
}

var faults = map[string]func(http.ResponseWriter, *http.Request, int, []byte){
	"frozen":  func(_ http.ResponseWriter, req *http.Request, _ int, _ []byte) { <-req.Context().Done() },
	"lying":   func(w http.ResponseWriter, _ *http.Request, _ int, p []byte) { _, _ = w.Write(make([]byte, len(p))) },
	"cut off": func(w http.ResponseWriter, _ *http.Request, _ int, p []byte) { _, _ = w.Write(p[:100]) },
	"empty-handed": func(w http.ResponseWriter, _ *http.Request, _ int, _ []byte) {
		transport.Refuse(w, wire.Unknown.Refuse("no"))
	},
}

func TestItMovesOnFromABadPeer(t *testing.T) {
	all := map[string]func(http.ResponseWriter, *http.Request, int, []byte){
		"busy": func(w http.ResponseWriter, _ *http.Request, _ int, _ []byte) {
			transport.Refuse(w, wire.Busy.Refuse("no"))
		},
		"trickling": func(w http.ResponseWriter, req *http.Request, _ int, piece []byte) {
			for i := 0; req.Context().Err() == nil; i++ {
				_, _ = w.Write(piece[i:][:1])
				_ = http.NewResponseController(w).Flush()
				time.Sleep(50 * time.Millisecond)
			}
		},
	}
	maps.Copy(all, faults)
	for name, give := range all {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, 40, 16<<10)
			bad, lot := &peer{give: give}, r.reserve(0)
			r.Fill(lot, []network.Peer{r.start(bad)}, wire.Handoff)
			for bad.gets.Load() == 0 {
				time.Sleep(time.Millisecond)
			}
			r.Extend(lot, []network.Peer{r.start(&peer{give: honest})}, share.Account{}, wire.Handoff)
			r.await(lot)
		})
	}
}

func TestALotWithOnlyABadPeerStarves(t *testing.T) {
	for name, give := range faults {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, 4, 4096)
			lot := r.reserve(0)
			r.Fill(lot, []network.Peer{r.start(&peer{give: give})}, wire.Repair)
			for deadline := time.Now().Add(time.Minute); r.Starved(lot) < time.Second; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("the peer still counts as a supply")
				}
			}
			if rows := lot.Progress().Rows.Len(); rows > 0 {
				t.Fatalf("it took %d rows", rows)
			}
		})
	}
}

func TestOnePollCoversAllLotsAndManyPiecesAreInFlight(t *testing.T) {
	const lots, together = 20, 16
	r := newRig(t, lots, 2, 4096)
	var arrived atomic.Int64
	crowd := make(chan struct{})
	// Nothing is given until many pulls wait at once, as over a long link.
	far := &peer{give: func(w http.ResponseWriter, req *http.Request, row int, piece []byte) {
		if arrived.Add(1) == together {
			close(crowd)
		}
		select {
		case <-crowd:
			honest(w, req, row, piece)
		case <-req.Context().Done():
			arrived.Add(-1)
		}
	}}
	peers := []network.Peer{r.start(far)}
	var all []*lotstore.Lot
	for index := range lots {
		all = append(all, r.reserve(index))
	}
	for _, lot := range all {
		r.Fill(lot, peers, wire.Handoff)
	}
	for _, lot := range all {
		r.await(lot)
	}
	if polls := far.polls.Load(); polls > lots/2 {
		t.Fatalf("%d polls for %d lots", polls, lots)
	}
}

func TestSignedPiecesOfUnsignedLotsAreJoined(t *testing.T) {
	r := newRig(t, 1, 6, 4096)
	var even, odd delivery.RowSet
	for row := 0; row < 6; row += 2 {
		even.Add(row)
		odd.Add(row + 1)
	}
	a, b, lot := &peer{rows: &even, give: honest}, &peer{rows: &odd, give: honest}, r.reserve(0)
	r.Fill(lot, []network.Peer{r.start(a), r.start(b)}, wire.Handoff)
	if err := r.store.Shelf(r.delivery.ID).SetRoots(r.delivery.Roots(0)); err != nil {
		t.Fatal(err)
	}
	r.await(lot)
	if a.gets.Load() != 3 || b.gets.Load() != 3 {
		t.Fatalf("the peers were asked for %d and %d pieces", a.gets.Load(), b.gets.Load())
	}
}

func TestARebuildPassesOverBadHolders(t *testing.T) {
	for name, give := range faults {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 5, 3, 8192)
			good, bad := r.start(&peer{give: honest}), r.start(&peer{give: give})
			holders := map[int][]network.Peer{0: {bad}, 2: {bad, good}, 3: {good}, 4: {good}, 5: {good}, 6: {good}}
			stripe := r.Stripe(r.delivery.Admitted, 0, func(lot int) []network.Peer { return holders[lot] }, wire.Endangered)
			lot := r.reserve(1)
			if err := stripe.Rebuild(t.Context(), lot, atOnce); err != nil {
				t.Fatal(err)
			}
			r.await(lot)

			delete(holders, 0)
			delete(holders, 2)
			stripe = r.Stripe(r.delivery.Admitted, 0, func(lot int) []network.Peer { return holders[lot] }, wire.Endangered)
			if err := stripe.Rebuild(t.Context(), r.reserve(0), atOnce); !fault.Later.Has(err) {
				t.Fatalf("with too few lots: %v", err)
			}
		})
	}
}

func atOnce(ctx context.Context, row func(context.Context) error) error { return row(ctx) }
