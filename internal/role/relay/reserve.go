package relay

import (
	"slices"
	"sync"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/share"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/mech/lotstore"
)

// A desk lets one sender at a time reserve new lots, so that each is judged by all
// that went before.
type desk struct {
	sync.Mutex
	roster *roster.Roster
	crowd  share.Crowd // of that roster
}

// A booking is one request of a sender for lots.
type booking struct {
	*relay
	delivery *statement.Admitted
	offer    share.Offer
	space    *share.Space // nil until a lot is new; from then on the desk is held
	unsigned map[delivery.ID][]*lotstore.Lot
}

func (r *relay) newBooking(a *statement.Admitted) *booking { return &booking{relay: r, delivery: a} }

func (b *booking) begin() {
	b.desk.Lock()
	if relays := b.follower.Roster(); relays != b.desk.roster {
		b.desk.roster, b.desk.crowd = relays, share.CrowdOf(relays)
	}
	a := b.delivery
	invite, _ := signed.Decode[network.Invite](a.Member.Invite) // the record nodes checked it
	b.offer = share.Offer{Sender: share.Sender(a.Sender), Quota: invite.Quota, Geometry: a.Geometry, Copies: a.Copies}
	free := b.store.Free()
	capacity := min(b.store.Capacity, b.store.Usage().Bytes+free) // the disk may hold less than was offered
	b.space = share.NewSpace(capacity, free, b.desk.crowd, b.store.Holdings())
	b.unsigned = map[delivery.ID][]*lotstore.Lot{}
}

func (b *booking) end() {
	if b.space != nil {
		b.desk.Unlock()
	}
}

// reserve sets space aside for a lot, if that is within the sender's share.
func (b *booking) reserve(index int) (*lotstore.Lot, error) {
	shelf := b.store.Shelf(b.delivery.ID)
	// A relay that takes no lots at all says so below, and evicts nothing.
	if isNew := shelf == nil || shelf.Lot(index) == nil; isNew && b.store.Trouble() == nil && !b.drain.active() {
		if b.space == nil {
			b.begin()
		}
		if err := b.space.Reserve(b.delivery.ID, b.offer, index, b.evict); err != nil {
			return nil, err
		}
	}
	return b.relay.reserve(b.delivery, index)
}

// evict drops the lot that a delivery's sender has filled least.
func (b *booking) evict(id delivery.ID) (rows int) {
	lots, listed := b.unsigned[id]
	if shelf := b.store.Shelf(id); shelf != nil && !listed {
		lots = slices.DeleteFunc(shelf.Filling(), b.mender.has)
		slices.SortStableFunc(lots, func(x, y *lotstore.Lot) int { return y.Progress().Rows.Len() - x.Progress().Rows.Len() })
	}
	if b.unsigned[id] = lots[:max(len(lots)-1, 0)]; len(lots) == 0 {
		return 0
	}
	lot := lots[len(lots)-1]
	lot.Abandon()
	return lot.Admitted().Geometry.LotRows(lot.Index())
}

// reserve sets space aside for a lot, unless the relay is leaving or the delivery has ended.
func (r *relay) reserve(a *statement.Admitted, index int) (*lotstore.Lot, error) {
	if r.drain.active() {
		return nil, wire.Full.Refuse("the relay is draining")
	}
	isNew := r.store.Shelf(a.ID) == nil
	lot, err := r.store.Reserve(a, index)
	if err != nil {
		return nil, err
	}
	if err := r.releases.refusal(a.ID); err != nil {
		r.store.Release(a.ID) // the release came in between
		return nil, err
	}
	if isNew {
		r.releases.doubt(a.ID)
	}
	return lot, nil
}
