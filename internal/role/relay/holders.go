package relay

import (
	"context"
	"maps"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/system/cache"
	"baton/internal/system/wait"
)

// widenings caches the wider holder filters that senders have set with `baton widen`. Until the relay has asked,
// it goes by the offer, which allows fewer holders.
type widenings struct {
	known   *cache.Map[delivery.ID, widening]
	doubted chan doubt
}

// A doubt is a request to ask the record nodes about a delivery's holder filter, unless their last answer is
// younger than maxAge.
type doubt struct {
	*statement.Admitted
	maxAge time.Duration
}

// refusalAge is the maxAge for a refusal, since a sender who has just allowed more relays waits for them.
const refusalAge = 2 * time.Second

type widening struct {
	roster.Filter
	signed  statement.Widenings // never changed once it is known
	askedAt time.Time
}

func newWidenings() widenings {
	const doubts = 64
	return widenings{cache.New[delivery.ID, widening](maxUploads), make(chan doubt, doubts)}
}

// terms returns a delivery's terms as the relay knows them.
func (r *relay) terms(a *statement.Admitted) placement.Terms {
	terms := placement.TermsOf(a)
	if known, asked := r.widenings.known.Get(a.ID); asked {
		terms.Holders = known.Filter
	}
	return terms
}

// doubtTerms is [relay.terms] for a delivery whose known terms are in the way. It also has the record nodes asked
// for newer terms, and does not block.
func (r *relay) doubtTerms(a *statement.Admitted) placement.Terms {
	return r.doubt(doubt{a, r.net.Timers.Probe})
}

// keptTerms is [relay.doubtTerms] for a keeper. It asks now and then even if nothing is short by the
// terms that it knows, since among more volunteers each counts for fewer lots.
func (r *relay) keptTerms(a *statement.Admitted, short bool) placement.Terms {
	if short {
		return r.doubtTerms(a)
	}
	return r.doubt(doubt{a, r.net.Timers.Audit})
}

func (r *relay) doubt(d doubt) placement.Terms {
	if known, _ := r.widenings.known.Get(d.ID); !d.Holders.IsZero() && time.Since(known.askedAt) >= d.maxAge {
		select {
		case r.widenings.doubted <- d:
		default:
		}
	}
	return r.terms(d.Admitted)
}

// allows reports whether a relay may hold a delivery.
func (r *relay) allows(a *statement.Admitted, id identity.ID) bool {
	if a.Holders.IsZero() {
		return true
	}
	entry, listed := r.follower.Roster().Get(id)
	return listed && (r.terms(a).Holders.Allows(&entry) || r.doubt(doubt{a, min(refusalAge, r.net.Timers.Probe)}).Holders.Allows(&entry))
}

func (r *relay) followWidenings(ctx context.Context) error {
	for {
		select {
		case d := <-r.widenings.doubted:
			r.askHolders(ctx, d.Admitted, d.maxAge)
		case <-ctx.Done():
			return nil
		}
	}
}

func (r *relay) askHolders(ctx context.Context, a *statement.Admitted, maxAge time.Duration) {
	known, _ := r.widenings.known.Get(a.ID)
	if time.Since(known.askedAt) < maxAge {
		return
	}
	call, cancel := context.WithTimeout(ctx, askTimeout)
	found, err := r.records.Widenings(call, a)
	cancel()
	if err != nil {
		r.askKeepersForWidenings(ctx, a, found)
	}
	known, _ = r.widenings.known.Get(a.ID)
	maps.Copy(found, known.signed)
	r.widenings.known.Add(a.ID, widening{found.Apply(a.Holders), found, time.Now()})
}

// askKeepersForWidenings adds what the keepers know to found. They ask the record nodes now and then, so repair
// works while no record node answers.
func (r *relay) askKeepersForWidenings(ctx context.Context, a *statement.Admitted, found statement.Widenings) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout/2)
	defer cancel()
	for messages, err := range wait.Each(r.follower.Roster().Taking(a.Format).Keepers(a.ID), func(keeper roster.Relay) (codec.List[signed.Message], error) {
		return transport.Do(ctx, r.peers, keeper.Peer(), wire.Widenings, a.ID)
	}) {
		if err == nil {
			_ = found.Take(messages, r.net.ID, a) // another keeper may be honest
		}
	}
}

func (r *relay) serveWidenings(ctx context.Context, from identity.ID, id delivery.ID) (codec.List[signed.Message], error) {
	if !r.follower.Knows(ctx, from) {
		return nil, r.refusal(wire.Forbidden.Refuse("only relays on the roster ask where a delivery may be held"))
	}
	known, _ := r.widenings.known.Get(id)
	return known.signed.Messages(), nil
}
