package liar

import (
	"context"
	"crypto/rand"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/lies/front"
	"baton/internal/system/wait"
)

func offerOf(a *front.Actor, g geometry.Geometry, copies int) signed.Message {
	offer := statement.Offer{Geometry: g, Copies: copies, Member: a.Member.Unnamed(), Time: time.Now().UnixMilli()}
	rand.Read(offer.Salt[:])
	return a.Sign(offer)
}

// OfferIdly puts an offer on record, and uploads nothing.
func OfferIdly(ctx context.Context, a *front.Actor, g geometry.Geometry) (delivery.ID, error) {
	grant, err := putOnRecord(ctx, a, offerOf(a, g, copies))
	return grant.ID(), err
}

func putOnRecord(ctx context.Context, a *front.Actor, offer signed.Message) (statement.Grant, error) {
	grant, err := a.Records.Admit(ctx, offer)
	if err != nil {
		return grant, err
	}
	return grant, a.Records.Confirm(ctx, grant)
}

// OfferMany returns the idle offers that it put on record before any error. If bank
// is not 0, it gets the votes for all with [BankGrant], and uses them that much later.
func OfferMany(ctx context.Context, a *front.Actor, g geometry.Geometry, offers int, bank time.Duration) (ids []delivery.ID, err error) {
	var banked []statement.Grant
	for range offers {
		var grant statement.Grant
		if bank > 0 {
			grant, err = BankGrant(ctx, a, g)
			banked = append(banked, grant)
		} else if grant, err = putOnRecord(ctx, a, offerOf(a, g, copies)); err == nil {
			ids = append(ids, grant.ID())
		}
		if err != nil {
			return ids, err
		}
	}
	if err := wait.Sleep(ctx, bank); err != nil {
		return ids, err
	}
	for _, grant := range banked {
		if err := a.Records.Confirm(ctx, grant); err != nil {
			return ids, err
		}
		ids = append(ids, grant.ID())
	}
	return ids, nil
}

// BankGrant gets the votes for an offer, and tells the record nodes that it got none.
func BankGrant(ctx context.Context, a *front.Actor, g geometry.Geometry) (statement.Grant, error) {
	offer := offerOf(a, g, copies)
	grant := statement.Grant{Offer: offer}
	for _, node := range a.Network.Records {
		reply, err := front.Ask(ctx, a, node, wire.RecordAdmit, wire.AdmitRequest{Offer: offer})
		if err == nil {
			_, err = front.Ask(ctx, a, node, wire.RecordAdmit, wire.AdmitRequest{Offer: offer, Yield: true})
		}
		if err != nil {
			return grant, err
		}
		grant.Votes = append(grant.Votes, reply.Votes...)
	}
	grant.Votes = grant.Votes[:a.Network.Quorum()]
	return grant, nil
}
