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
	"baton/internal/lab/front"
)

func offerOf(a *front.Actor, g geometry.Geometry) signed.Message {
	offer := statement.Offer{Geometry: g, Copies: copies, Member: a.Member, Time: time.Now().UnixMilli()}
	rand.Read(offer.Salt[:])
	return a.Sign(offer)
}

// OfferIdly puts an offer on record, and uploads nothing.
func OfferIdly(ctx context.Context, a *front.Actor, g geometry.Geometry) (delivery.ID, error) {
	grant, err := a.Records.Admit(ctx, offerOf(a, g))
	if err != nil {
		return delivery.ID{}, err
	}
	return grant.ID(), a.Records.Confirm(ctx, grant)
}

// BankGrant gets the votes for an offer, and tells the record nodes that it got none.
func BankGrant(ctx context.Context, a *front.Actor, g geometry.Geometry) (statement.Grant, error) {
	offer := offerOf(a, g)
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
