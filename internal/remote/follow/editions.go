package follow

import (
	"cmp"
	"context"
	"slices"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

// A relay in tier 0 waits so long for its forwarder, and then asks the record node. Each higher tier waits one step
// less, so that only the relays just below a silent one turn to the node.
const forwarderWait, forwarderStep = 10 * time.Second, 2 * time.Second

// An edition is one of a record node's latest. It is fetched once, for this relay and all that ask it.
type edition struct {
	roster.Edition
	fetched chan struct{}
	news    []byte // these two are set by then
	err     error
}

// takeEditions brings l's view up to date with the editions that a reply names.
func (f *Follower) takeEditions(ctx context.Context, l *connection, from roster.Cursor, reply wire.WatchReply) error {
	for _, head := range reply.Editions[:min(len(reply.Editions), roster.KeptEditions)] {
		e, err := f.edition(ctx, l, head)
		if err != nil {
			return err
		}
		news, err := codec.Decode[roster.News](e.news)
		if err != nil {
			return err
		}
		reply.At, reply.Delta, reply.Released = e.At, news.Delta, news.Released
		if err := f.take(l, from, reply); err != nil {
			return err
		}
		from = e.At
	}
	return nil
}

// serveNews serves [wire.News]. Only the record node's signature makes the relay fetch anything.
func (f *Follower) serveNews(ctx context.Context, from identity.ID, head signed.Message) ([]byte, error) {
	if _, listed := f.Roster().Get(from); !listed {
		return nil, wire.Forbidden.Refuse("editions are for the relays on the roster")
	}
	l := f.connectionTo(head.Author.ID())
	if l == nil {
		return nil, wire.Unknown.Refuse("this relay does not follow that record node")
	}
	e, err := f.edition(ctx, l, head)
	if err != nil {
		return nil, err
	}
	return e.news, nil
}

// edition returns the edition that head names, with its news.
func (f *Follower) edition(ctx context.Context, l *connection, head signed.Message) (*edition, error) {
	named, err := signed.OpenFrom[roster.Edition](head, l.net.ID, l.peer.ID)
	if err != nil {
		return nil, err
	}
	e, first := f.keep(l, named)
	if e == nil {
		return nil, wire.Unknown.Refuse("that edition is not kept")
	}
	if first { // it goes on if this caller gives up, since others may wait
		go func() {
			defer close(e.fetched)
			e.news, e.err = f.fetchNews(context.WithoutCancel(ctx), l, head, named)
		}()
	}
	if err := wait.Until(ctx, e.fetched); err != nil {
		return nil, err
	}
	return e, e.err
}

// keep returns nil for an edition that is older than those kept, or from another start of the node. So nobody can
// push the latest out with old ones.
func (f *Follower) keep(l *connection, named roster.Edition) (_ *edition, first bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	l.editions = slices.DeleteFunc(l.editions, func(e *edition) bool { return e.At.Epoch != l.at.Epoch })
	at, kept := slices.BinarySearchFunc(l.editions, named.At.Version, func(e *edition, version uint64) int { return cmp.Compare(e.At.Version, version) })
	switch {
	case kept && l.editions[at].Edition == named:
		return l.editions[at], false
	case kept, named.At.Epoch != l.at.Epoch, at == 0 && len(l.editions) == roster.KeptEditions:
		return nil, false
	}
	e := &edition{Edition: named, fetched: make(chan struct{})}
	l.editions = slices.Insert(l.editions, at, e)
	l.editions = slices.Delete(l.editions, 0, max(len(l.editions)-roster.KeptEditions, 0))
	return e, true
}

// fetchNews asks the relay's forwarder, and the record node if that fails or lies.
func (f *Follower) fetchNews(ctx context.Context, l *connection, head signed.Message, named roster.Edition) ([]byte, error) {
	ask := func(ctx context.Context, client *transport.Client, peer network.Peer) ([]byte, error) {
		news, err := transport.Do(ctx, client, peer, wire.News, head)
		if err == nil && roster.NewsHash(news) != named.News {
			return nil, transport.Blame(peer, fault.Integrity.Errorf("its news is not the edition's"))
		}
		return news, err
	}
	relays := f.Roster()
	self, _ := relays.Get(f.config.Node.Key.ID())
	self.ID = f.config.Node.Key.ID()
	if forwarder, ok := relays.Forwarder(named.Draw, self); ok {
		ctx, cancel := context.WithTimeout(ctx, max(forwarderWait-time.Duration(self.Tier(named.Draw))*forwarderStep, forwarderStep))
		defer cancel()
		if news, err := ask(ctx, f.config.Client, forwarder.Peer()); err == nil {
			return news, nil
		}
	}
	ctx, cancel := transport.WhileMoving(ctx, pollSlack)
	defer cancel()
	return ask(ctx, l.spare(), l.peer)
}
