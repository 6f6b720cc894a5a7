package record

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// The errors for an upload link that can no longer be used. Each wraps [ErrConflict].
var (
	ErrRetracted = fmt.Errorf("%w: whoever made the link has revoked it", ErrConflict)
	ErrLinkSpent = fmt.Errorf("%w: the link is spent, since it was already used for its one delivery", ErrConflict)
)

// A Filing is the state that record nodes share about one upload link. Every part can be verified by itself, and
// filings merge in any order to the same result. The link's deliveries have records of their own.
type Filing struct {
	Request    signed.Message     `cbor:"1,keyasint"`
	Member     network.Membership `cbor:"2,keyasint"` // of the link's maker, with her name
	Name       network.Name       `cbor:"3,keyasint"` // the maker's name for the link
	Retraction *signed.Message    `cbor:"4,keyasint,omitzero"`

	// The link gets its owner in the same rounds as a share link.
	Bids  codec.List[signed.Message] `cbor:"5,keyasint,omitzero"` // at most two, of the highest round above the lock
	Lock  *Entry                     `cbor:"6,keyasint,omitzero"`
	Final *Entry                     `cbor:"7,keyasint,omitzero"` // once this is set, Bids and Lock are dropped
}

// ID returns the id of the request.
func (f Filing) ID() delivery.ID { return delivery.ID(f.Request.Hash()) }

// Terms returns the request of a filing that was checked.
func (f Filing) Terms() *statement.Requested { return statement.ReadRequest(f.Request) }

// Owner returns the home that owns the link, or zero.
func (f Filing) Owner() identity.ID {
	if final := checkedClaim(f.Final); final != nil {
		return final.owner
	}
	return identity.ID{}
}

// checkedClaim decodes a claim that was checked earlier. It returns nil if e is nil.
func checkedClaim(e *Entry) (it *item) {
	if e != nil {
		it, _ = parse(*e) // it was parsed when it was checked
	}
	return it
}

func (f Filing) bids() (bids []*item) {
	for _, m := range f.Bids {
		bids = append(bids, checkedClaim(&Entry{Statement: m}))
	}
	return bids
}

// Check verifies all of f.
func (f Filing) Check(net *network.Network) error {
	terms, _, err := statement.OpenRequest(net, f.Request, f.Member)
	if err != nil {
		return err
	} else if f.Name.Hash() != terms.Name || f.Name.Text == "" || len(f.Name.Text) > MaxHouseBytes || len(f.Bids) > 2 {
		return fault.Integrity.Errorf("the upload link has a wrong name, or too many bids")
	}
	err = f.Member.Signed().CheckName(f.Member.Name)
	if f.Retraction != nil && CheckVote(net, *f.Retraction, terms.By, statement.Retraction{Request: terms.ID}) != nil {
		return fault.Integrity.Errorf("only its maker can revoke an upload link")
	}
	for _, m := range f.Bids {
		_, bad := f.openClaim(net, Entry{Statement: m}, false)
		err = cmp.Or(err, bad)
	}
	return cmp.Or(err, f.checkDecided(net, f.Lock, false), f.checkDecided(net, f.Final, true))
}

// openClaim returns the claim in e, if the link's key has signed it. It leaves the votes unchecked.
func (f Filing) openClaim(net *network.Network, e Entry, final bool) (*item, error) {
	claim, err := signed.OpenFrom[statement.LinkClaim](e.Statement, net.ID, f.Terms().Link)
	if err = cmp.Or(err, signed.CheckKnown(e.Statement), fault.Integrity.Wrap(claim.Owner.Check())); err != nil {
		return nil, err
	} else if claim.Delivery != f.ID() || claim.Final != final || claim.Member != nil {
		return nil, fault.Integrity.Errorf("that is no such claim to the upload link")
	}
	return parse(e)
}

func (f Filing) checkDecided(net *network.Network, e *Entry, final bool) error {
	if e == nil {
		return nil
	}
	it, err := f.openClaim(net, *e, final)
	if err != nil {
		return err
	}
	return NewSet(net, f.ID()).checkEffect(it)
}

// Merge returns all that two checked filings of one link say. f may be zero.
func (f Filing) Merge(other Filing) Filing {
	merged := Filing{Request: other.Request, Member: other.Member, Name: other.Name, Retraction: cmp.Or(f.Retraction, other.Retraction)}
	if merged.Final = higher(f.Final, other.Final); merged.Final != nil {
		return merged
	}
	merged.Lock = higher(f.Lock, other.Lock)
	bids, lock := append(f.bids(), other.bids()...), checkedClaim(merged.Lock)
	slices.SortFunc(bids, byRound)
	for _, bid := range slices.CompactFunc(bids, func(a, b *item) bool { return a.hash == b.hash }) {
		if len(merged.Bids) < 2 && bid.seq == bids[0].seq && (lock == nil || bid.seq > lock.seq) {
			merged.Bids = append(merged.Bids, bid.Statement)
		}
	}
	return merged
}

// byRound puts the highest round first.
func byRound(a, b *item) int {
	return cmp.Or(cmp.Compare(b.seq, a.seq), digest.Compare(a.hash, b.hash))
}

func higher(a, b *Entry) *Entry {
	if a == nil || b != nil && byRound(checkedClaim(b), checkedClaim(a)) < 0 {
		return b
	}
	return a
}

// Statements returns what f says, without the votes.
func (f Filing) Statements() []signed.Message {
	all := append([]signed.Message{f.Request}, f.Bids...)
	if f.Retraction != nil {
		all = append(all, *f.Retraction)
	}
	for _, e := range []*Entry{f.Lock, f.Final} {
		if e != nil {
			all = append(all, e.Statement)
		}
	}
	return all
}

// Digest is equal for two filings if neither adds to the other.
func (f Filing) Digest() digest.Hash {
	var hashes []digest.Hash
	for _, m := range f.Statements() {
		hashes = append(hashes, m.Hash())
	}
	return digest.Sum("filing", digest.Join(hashes))
}

// Allows returns an error if home may not use the link at now. It does not take the link's deliveries into account.
func (f Filing) Allows(home identity.ID, now time.Time) error {
	switch owner := f.Owner(); {
	case f.Retraction != nil:
		return ErrRetracted
	case owner != home && owner != identity.ID{}:
		return errLinkUsed
	case !now.Before(f.Terms().Lapses()):
		return ErrLapsed
	}
	return nil
}

// VoteForClaim is like [ReplicaState.VoteForClaim], for an upload link. On an error it returns f unchanged.
func (f Filing) VoteForClaim(net *network.Network, m signed.Message, caller identity.ID, now time.Time) (Filing, error) {
	claim, _ := signed.Decode[statement.LinkClaim](m) // the claim is verified next
	it, err := f.openClaim(net, Entry{Statement: m}, claim.Final)
	if err != nil {
		return f, err
	} else if err := f.Allows(it.owner, now); err != nil || f.Final != nil {
		return f, err
	} else if err := checkRound(it, checkedClaim(f.Lock), f.bids(), caller); err != nil || claim.Final {
		return f, err
	}
	bid := f
	bid.Bids = []signed.Message{m}
	return f.Merge(bid), nil
}

// Contest returns the state of the claims to the link.
func (f Filing) Contest() Contest {
	c := Contest{Lock: f.Lock}
	if len(f.Bids) > 0 {
		c.Bid = &f.Bids[0]
	}
	return c
}

// Use returns what the owner's offer carries in place of a membership. link is the link's key.
func (f Filing) Use(net *network.Network, link *identity.Key, owner identity.ID) network.Membership {
	return network.Membership{Invite: f.Member.Invite, Claim: signed.Sign(link, net.ID, network.LinkUse{Owner: owner, Request: f.Request, Claim: f.Member.Claim})}
}

// checkLinkUse returns the invite to which sender's offer under an upload link is charged.
func checkLinkUse(net *network.Network, offer statement.Offer, sender identity.ID) (network.Issued, error) {
	use, err := signed.OpenFrom[network.LinkUse](offer.Member.Claim, net.ID, offer.Requested().Link)
	if err != nil {
		return network.Issued{}, err
	} else if use.Owner != sender {
		return network.Issued{}, fault.Integrity.Errorf("the upload link's key has not signed for %s", sender.Short())
	}
	terms, invite, err := statement.OpenRequest(net, use.Request, offer.Member.Payer())
	if err != nil {
		return invite, err
	}
	return invite, terms.CheckOffer(offer)
}

// declines reports whether the item is a cancellation by a deputy, or by the maker of the delivery's upload link.
func (s *Set) declines(it *item) bool {
	cancellation, ok := it.body.(statement.Cancellation)
	return ok && cancellation == s.admitted.Declining() && (s.Appointed(it.author) || s.admitted.MayDecline(it.author))
}

// checkRequested refuses what the delivery's upload link, if it has one, does not allow.
func (s *Set) checkRequested(it *item) error {
	if asked := s.admitted.Requested(); asked != nil {
		return asked.CheckStatement(it.body)
	}
	return nil
}
