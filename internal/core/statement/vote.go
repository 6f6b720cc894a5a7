package statement

import (
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// A Vote is a record node's consent to one of the sender's statements.
type Vote struct {
	_        struct{} `cbor:",toarray"`
	Delivery delivery.ID
	For      digest.Hash
}

// Kind implements [signed.Body].
func (Vote) Kind() signed.Kind { return "vote" }

// A Reason is why a delivery may be deleted.
type Reason string

// The only reasons.
const (
	Delivered Reason = "delivered"
	Cancelled Reason = "cancelled"
	Expired   Reason = "expired"
	Abandoned Reason = "abandoned"
)

// A ReleaseVote is a record node's consent to delete a delivery. After it the
// node votes for no later statement of the sender's.
type ReleaseVote struct {
	_        struct{} `cbor:",toarray"`
	Delivery delivery.ID
	Reason   Reason
	Seen     int // the highest Seq of the sender's that the node had
}

// Kind implements [signed.Body].
func (ReleaseVote) Kind() signed.Kind { return "release" }

// A Release is a quorum of release votes. Nothing else deletes a signed lot.
type Release []signed.Message

// Check reports whether r releases the delivery.
func (r Release) Check(net *network.Network, id delivery.ID) error {
	return checkQuorum(net, r, func(v ReleaseVote) bool { return v.Delivery == id })
}

// checkQuorum reports whether a quorum of distinct record nodes signed a T that counts.
func checkQuorum[T signed.Body](net *network.Network, votes []signed.Message, counts func(T) bool) error {
	voters := map[identity.ID]bool{}
	for _, m := range votes[:min(len(votes), len(net.Records))] {
		if vote, err := signed.Open[T](m, net.ID); err == nil && counts(vote) && net.IsRecordNode(m.Author.ID()) {
			voters[m.Author.ID()] = true
		}
	}
	if len(voters) < net.Quorum() {
		return fault.Integrity.Errorf("%d record nodes voted; %d are needed", len(voters), net.Quorum())
	}
	return nil
}
