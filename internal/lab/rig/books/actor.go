package books

import (
	"bytes"
	"context"
	"crypto/rand"
	"log/slog"
	mathrand "math/rand/v2"
	"net/http"
	"sync"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/remote/quorum"
	"baton/internal/system/wait"
)

// An actor is a made-up relay. It has its own key, address and connections, and
// signs for lots that don't exist.
type actor struct {
	*recordtest.Member
	troupe *troupe
	addr   string
	client *transport.Client
	leave  context.CancelFunc
	// passesBy says that it holds no lots, and may leave.
	passesBy bool

	mu    sync.Mutex
	state state
	held  map[delivery.ID]delivery.LotSet
	told  map[delivery.ID]signed.Message // the announcements since its last start
}

// A state is what changes in an actor's entry.
type state struct {
	boot roster.Boot
	free int64
}

func (a *actor) now() state {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.state
}

// newActor returns the troupe's nth actor, which has not started.
func (t *troupe) newActor(n int) *actor {
	return &actor{
		Member: t.Relay(t.First + n), troupe: t, addr: t.addr(t.First + n), passesBy: n%passerBy == 0,
		held: map[delivery.ID]delivery.LotSet{}, told: map[delivery.ID]signed.Message{},
	}
}

func (a *actor) restart() {
	var boot roster.Boot
	rand.Read(boot[:])
	a.setBoot(boot)
}

func (a *actor) setBoot(boot roster.Boot) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.state.boot = boot
	clear(a.told)
}

func (a *actor) reportSpace() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.state.free = capacity - mathrand.Int64N(capacity/16)
}

func (a *actor) hold(id delivery.ID, lots delivery.LotSet) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.held[id] = lots
}

// custody shows no placement, since repair made all copies.
func (a *actor) custody(id delivery.ID, nonce custody.Nonce) (wire.CustodyReply, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, held := a.held[id]
	return wire.CustodyReply{Record: a.record(id, nonce)}, held
}

// announcement signs once, so that a played keeper answers as quickly as a real one.
func (a *actor) announcement(id delivery.ID) signed.Message {
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, ok := a.told[id]; !ok {
		a.told[id] = a.record(id, custody.Nonce{})
	}
	return a.told[id]
}

// record needs a.mu.
func (a *actor) record(id delivery.ID, nonce custody.Nonce) signed.Message {
	return a.troupe.Sign(a.Key, custody.Record{Delivery: id, Boot: a.state.boot, Seq: 1, Lots: a.held[id], Nonce: nonce})
}

// listen answers dial-backs, probes and lookups until ctx ends.
func (a *actor) listen(ctx context.Context) error {
	mux := http.NewServeMux()
	transport.Handle(mux, wire.DialBack, func(context.Context, identity.ID, wire.None) (roster.Boot, error) {
		return a.now().boot, nil
	})
	transport.Handle(mux, wire.Custody, func(ctx context.Context, from identity.ID, q wire.CustodyRequest) (wire.CustodyReply, error) {
		return a.troupe.answerProbe(ctx, from, custodyQuestion{a.ID(), q})
	})
	transport.Handle(mux, custodyOf, a.troupe.answerProbe)
	transport.Handle(mux, booted, a.troupe.noteBoot)
	transport.Handle(mux, wire.Lookup, a.lookup)
	listener, err := transport.Listen(ctx, a.addr)
	if err != nil {
		return err
	}
	// The prompter needs many connections.
	server := transport.Server{Key: a.Key, Line: a.client.Line(), Handler: mux, MaxConns: 4096, Log: slog.New(slog.DiscardHandler)}
	a.troupe.running.Go(func() { _ = server.Serve(ctx, listener) }) // the record nodes drop an actor that fails
	return nil
}

// join leaves no connection open.
func (a *actor) join(ctx context.Context) error {
	client := transport.NewClient(a.Key, a.client.Line())
	defer client.Close()
	return quorum.New(a.troupe.Net, a.Key, client).JoinAsRelay(ctx, a.Membership)
}

func (a *actor) checkIn(ctx context.Context, node network.Peer, name string) (state, error) {
	now := a.now()
	return now, a.troupe.watch.time(ctx, name, func() error {
		_, err := transport.Do(ctx, a.client, node, wire.CheckIn, wire.CheckInRequest{
			Member: a.Membership, Addr: a.addr, Boot: now.boot, Capacity: capacity, Free: now.free, Uplink: uplink, Time: time.Now().Unix(),
		})
		if wire.Unknown.Has(err) { // the join did not wait for this node
			return fault.Later.Errorf("%s", err.Error())
		}
		return err
	})
}

// follow holds a poll open at a record node until ctx ends. Unlike a real relay
// it checks in between two polls, so that one connection is enough. It neither fetches editions
// nor passes them on, so the few real relays fetch theirs from the node, as the top of the tree would.
func (a *actor) follow(ctx context.Context, node network.Peer, at roster.Cursor) {
	pace := roster.PaceFor(a.troupe.Net.Timers, a.troupe.Relays)
	_ = wait.Sleep(ctx, mathrand.N(pace.Push)) // real relays did not start in step
	for told, waits := a.now(), true; ctx.Err() == nil; {
		began := time.Now()
		reply, err := a.poll(ctx, node, wire.WatchRequest{From: at, Wait: waits, Boot: told.boot, Editions: waits})
		if wire.Busy.Has(err) {
			told, _ = a.checkIn(ctx, node, "check-in with dial-back") // the next poll asks again
		}
		if waits = err == nil; !waits {
			_ = wait.Sleep(ctx, pace.Push+mathrand.N(pace.Push))
			continue
		}
		at = reply.At
		if len(reply.Editions) > 0 {
			last, _ := signed.Decode[roster.Edition](reply.Editions[len(reply.Editions)-1]) // the nodes are honest
			at = last.At
		}
		if now := a.now(); now.boot != told.boot || reply.CheckIn {
			if now.boot != told.boot {
				a.client.Close()
			}
			told, _ = a.checkIn(ctx, node, "check-in with dial-back") // the next poll asks again
		} else if now != told {
			told, _ = a.checkIn(ctx, node, "check-in")
		}
		pause := pace.Push / 8
		if reply.Rest {
			pause = reply.Interval
		}
		_ = wait.Sleep(ctx, pause-time.Since(began))
	}
}

// skimmed is what an actor decodes of a [wire.WatchReply].
type skimmed struct {
	At            roster.Cursor
	CheckIn, Rest bool
	Interval      time.Duration
	Editions      []signed.Message
}

// poll reads the reply into one of the troupe's few buffers, since thousands of
// actors may be sent the whole roster at once.
func (a *actor) poll(ctx context.Context, node network.Peer, request wire.WatchRequest) (skimmed, error) {
	req, err := transport.NewRequest(ctx, http.MethodPost, node, wire.Watch.Path, bytes.NewReader(codec.Encode(request)))
	if err != nil {
		return skimmed{}, err
	}
	resp, err := a.client.Send(req)
	if err != nil {
		return skimmed{}, err
	}
	defer resp.Body.Close()
	buffer := <-a.troupe.buffers
	defer func() { buffer.Reset(); a.troupe.buffers <- buffer }()
	size, err := buffer.ReadFrom(resp.Body)
	if err != nil {
		return skimmed{}, err
	}
	a.troupe.polls.Add(1)
	a.troupe.polledBytes.Add(size)
	return codec.Decode[skimmed](buffer.Bytes())
}
