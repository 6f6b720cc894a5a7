package gateway

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/remote/chain"
	"baton/internal/remote/follow"
	"baton/internal/system/wait"
)

// The roster is fetched every fetchEvery, and after leastGap if a caller names a relay that it lacks.
const fetchEvery, leastGap = 10 * time.Second, 500 * time.Millisecond

var errNotNamed = errors.New("the network does not name this gateway; its operator adds it with `baton network gateways --add CARD`")

// A directory has the addresses of the relays that are on the roster, or were a moment ago.
type directory struct {
	Config
	client *transport.Client
	missed wait.Signal

	mu      sync.Mutex
	relays  map[identity.ID]listing
	fetched chan struct{} // closed at the end of the next fetch to begin
}

type listing struct {
	addr string
	seen time.Time
}

func newDirectory(config Config, client *transport.Client) *directory {
	d := &directory{Config: config, client: client, missed: wait.NewSignal(), relays: map[identity.ID]listing{}, fetched: make(chan struct{})}
	d.take(follow.Saved(config.Node))
	return d
}

func (d *directory) take(latest *roster.Roster) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.relays, func(_ identity.ID, l listing) bool { return time.Since(l.seen) > d.Node.Network.Timers.Grace })
	for _, relay := range latest.Relays() {
		d.relays[relay.ID] = listing{relay.Addr, time.Now()}
	}
}

func (d *directory) peers() (peers []network.Peer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, l := range d.relays {
		peers = append(peers, network.Peer{ID: id, Addr: l.addr})
	}
	return peers
}

func (d *directory) lookUp(id identity.ID) (addr string, fetched <-chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.relays[id].addr, d.fetched
}

// find returns a relay's address. The caller may have a later roster, so a miss has it fetched again.
func (d *directory) find(ctx context.Context, id identity.ID) (string, error) {
	addr, fetched := d.lookUp(id)
	if addr == "" {
		d.missed.Raise()
		_ = wait.Until(ctx, fetched)
		if addr, _ = d.lookUp(id); addr == "" {
			return "", transport.ErrNoSuchNode
		}
	}
	return addr, nil
}

// follow keeps the directory up to date until ctx ends.
func (d *directory) follow(ctx context.Context) {
	var spreading sync.WaitGroup
	defer spreading.Wait()
	spreading.Go(func() { d.spreadGateways(ctx) })
	for failing := false; ctx.Err() == nil; {
		err := d.fetch(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			d.Log.Warn("could not fetch the roster; keeping the last one", "err", err)
		}
		failing = err != nil
		if spoilt := CheckCertificate(d.Node); errors.Is(spoilt, ErrExpired) {
			err = errors.Join(err, spoilt)
		}
		d.Health(err)
		_ = wait.Sleep(ctx, leastGap)
		pause, cancel := context.WithTimeout(ctx, fetchEvery)
		d.missed.Await(pause)
		cancel()
	}
}

func (d *directory) fetch(ctx context.Context) error {
	d.mu.Lock()
	defer close(d.fetched)
	d.fetched = make(chan struct{})
	d.mu.Unlock()
	latest, err := follow.Fetch(ctx, d.Node.Network, d.client, follow.CacheOf(d.Node))
	if !d.Node.Network.IsGateway(d.Node.Key.ID()) {
		return errNotNamed
	} else if err == nil {
		d.take(latest)
	}
	return err
}

// spreadGateways brings the list of gateways to record nodes that were down when it changed, or have lost it.
func (d *directory) spreadGateways(ctx context.Context) {
	for ctx.Err() == nil {
		round, cancel := context.WithTimeout(ctx, reviewEvery(d.Node.Network))
		chain.SwapGateways(round, d.client, d.Node.Network)
		<-round.Done()
		cancel()
	}
}
