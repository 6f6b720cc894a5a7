package gateway

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
	"baton/internal/system/wait"
)

const (
	// askTimeout leaves a caller the time to reach a record node as a stranger.
	askTimeout = 3 * time.Second
	// Keys cost nothing, so one address has the record nodes asked only so often.
	asksPerSecond, asksAtOnce, maxSources = 10, 200, 1 << 14
	reviewsAtOnce                         = 16
)

// reviewEvery is how long a key that was good is taken to be so.
func reviewEvery(n *network.Network) time.Duration {
	return max(time.Minute/time.Duration(n.TimeScale), time.Second)
}

// keys are the callers for whom the record nodes have vouched. A refusal is
// not kept, since a stranger may join or use a link in the next moment.
type keys struct {
	// ask returns who pays for a key, or zero if it is refused.
	ask    func(context.Context, wire.Caller) (identity.ID, error)
	asking singleflight.Group

	mu      sync.Mutex
	good    map[wire.Caller]*goodKey
	sources *lru.Cache[netip.Prefix, *rate.Limiter]
}

type goodKey struct {
	permit   transport.Permit
	withdraw context.CancelFunc
	open     int  // connections
	used     bool // since the last review
}

func newKeys(ask func(context.Context, wire.Caller) (identity.ID, error)) *keys {
	sources, _ := lru.New[netip.Prefix, *rate.Limiter](maxSources) // the size is valid
	return &keys{ask: ask, good: map[wire.Caller]*goodKey{}, sources: sources}
}

// permit returns one that lacks only its address, if key is good.
func (k *keys) permit(ctx context.Context, key wire.Caller, from netip.Prefix) (transport.Permit, error) {
	if permit, good := k.use(key); good {
		return permit, nil
	}
	_, err, _ := k.asking.Do(string(codec.Encode(key)), func() (any, error) { return nil, k.learn(ctx, key, from) })
	if permit, good := k.use(key); good {
		return permit, nil
	} else if err != nil {
		return transport.Permit{}, err
	}
	return transport.Permit{}, transport.ErrKeyRefused
}

func (k *keys) use(key wire.Caller) (transport.Permit, bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	known := k.good[key]
	if known == nil {
		return transport.Permit{}, false
	}
	known.open, known.used = known.open+1, true
	return known.permit, true
}

func (k *keys) learn(ctx context.Context, key wire.Caller, from netip.Prefix) error {
	if !k.mayAsk(from) {
		return transport.ErrGatewayFull
	}
	payer, err := k.ask(ctx, key)
	k.mu.Lock()
	defer k.mu.Unlock()
	if err != nil || payer == (identity.ID{}) || k.good[key] != nil {
		return err
	}
	withdrawn, withdraw := context.WithCancel(context.Background())
	known := &goodKey{permit: transport.Permit{Payer: payer, Withdrawn: withdrawn}, withdraw: withdraw, used: true}
	known.permit.Release = func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		known.open--
	}
	k.good[key] = known
	return nil
}

func (k *keys) mayAsk(from netip.Prefix) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	limiter, known := k.sources.Get(from)
	if !known {
		limiter = rate.NewLimiter(asksPerSecond, asksAtOnce)
		k.sources.Add(from, limiter)
	}
	return limiter.Allow()
}

// review ends the connections of keys that are no longer good, until ctx ends. While the record nodes are silent a
// key stays good, so that their outage stops no transfer. They answer no gateway that has been taken off the list,
// so such a gateway ends all its connections.
func (k *keys) review(ctx context.Context, every time.Duration) {
	for wait.Sleep(ctx, every) == nil {
		var group errgroup.Group
		group.SetLimit(reviewsAtOnce)
		for key, known := range k.inUse() {
			group.Go(func() error {
				if payer, err := k.ask(ctx, key); err == nil && payer == (identity.ID{}) || errors.Is(err, transport.ErrNotNamed) {
					k.mu.Lock()
					defer k.mu.Unlock()
					delete(k.good, key)
					known.withdraw()
				}
				return nil
			})
		}
		_ = group.Wait()
	}
}

// inUse forgets the keys that have had no connection since the last review, and returns the others.
func (k *keys) inUse() map[wire.Caller]*goodKey {
	k.mu.Lock()
	defer k.mu.Unlock()
	for key, known := range k.good {
		if known.open == 0 && !known.used {
			delete(k.good, key)
		}
		known.used = false
	}
	return maps.Clone(k.good)
}

// askPayer believes a yes or a no from more record nodes than may lie or lag behind a quorum.
func askPayer(ctx context.Context, client *transport.Client, n *network.Network, key wire.Caller) (payer identity.ID, _ error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout)
	time.AfterFunc(askTimeout, cancel) // the slower nodes keep their connections
	n = n.Newest()
	doubtful, named, vouched := len(n.Records)-n.Quorum()+n.Faulty, map[identity.ID]int{}, 0
	for reply, err := range wait.Each(n.Records, func(node network.Peer) (wire.Payer, error) {
		return chain.Do(ctx, client, n, node, wire.RecordPayer, key)
	}) {
		if err != nil {
			continue
		}
		if named[reply.Member]++; reply.Member != (identity.ID{}) {
			if vouched++; vouched == 1 || named[reply.Member] > named[payer] {
				payer = reply.Member
			}
		}
		if vouched > doubtful {
			return payer, nil
		} else if named[identity.ID{}] > doubtful {
			return identity.ID{}, nil
		}
	}
	return identity.ID{}, transport.ErrKeyUnchecked
}
