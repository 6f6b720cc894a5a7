package statement

import (
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// A Vote is a record node's consent to one of the sender's statements.
type Vote struct {
	Delivery delivery.ID `cbor:"1,keyasint"`
	For      digest.Hash `cbor:"2,keyasint"`
	Epoch    Epoch       `cbor:"3,keyasint"`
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
	Delivery delivery.ID `cbor:"1,keyasint"`
	Reason   Reason      `cbor:"2,keyasint"`
	Seen     int         `cbor:"3,keyasint,omitzero"` // the highest Seq of the sender's that the node had
	Epoch    Epoch       `cbor:"4,keyasint"`
}

// Kind implements [signed.Body].
func (ReleaseVote) Kind() signed.Kind { return "release" }

// A Release is a quorum of release votes. Nothing else deletes a signed lot.
type Release []signed.Message

// UnmarshalCBOR decodes r within the bounds of a [codec.List].
func (r *Release) UnmarshalCBOR(data []byte) error {
	return (*codec.List[signed.Message])(r).UnmarshalCBOR(data)
}

// Check reports whether r releases the delivery in the newest epoch that is known.
// The keys of an earlier one may since have been lost.
func (r Release) Check(net *network.Network, id delivery.ID) error {
	net = net.Newest()
	_, err := quorumOf(net, r, func(v ReleaseVote) bool { return v.Delivery == id && v.Epoch == net.Epoch })
	return err
}

// Epoch returns the epoch that r claims.
func (r Release) Epoch() Epoch {
	return firstOf[ReleaseVote](r).Epoch
}

// VotedIn returns the epoch that the votes for a statement claim.
func VotedIn(votes []signed.Message) Epoch { return firstOf[Vote](votes).Epoch }

func firstOf[T signed.Body](votes []signed.Message) (first T) {
	if len(votes) > 0 {
		first, _ = signed.Decode[T](votes[0]) // a vote that does not decode is rejected when the votes are counted
	}
	return first
}

// quorumOf returns the votes of distinct record nodes whose body is a T for which counts returns true. It fails
// unless they are a quorum.
func quorumOf[T signed.Body](net *network.Network, votes []signed.Message, counts func(T) bool) ([]signed.Message, error) {
	return quorumBy(net, votes, func(m signed.Message) bool {
		vote, err := signed.Decode[T](m)
		return err == nil && counts(vote)
	})
}

// quorumBy is like [quorumOf], for messages of any kind.
func quorumBy(net *network.Network, votes []signed.Message, counts func(signed.Message) bool) (counted []signed.Message, _ error) {
	voters := map[identity.ID]bool{}
	for _, m := range votes[:min(len(votes), len(net.Records))] {
		voter := m.Author.ID()
		if counts(m) && net.IsRecordNode(voter) && !voters[voter] && m.Verify(net.ID) == nil {
			voters[voter], counted = true, append(counted, m)
		}
	}
	if len(counted) < net.Quorum() {
		return nil, fault.Integrity.Errorf("%d record nodes voted; %d are needed", len(counted), net.Quorum())
	}
	return counted, nil
}
