// Package record holds the rules of a delivery's record: which statements belong in it, what state they give, how
// a record node votes, when data may be deleted, and what makes a proof. docs/design/record.md gives the reasoning.
//
// An [Entry] is a signed statement with its votes, and a [Set] holds the verified entries of one delivery. A
// [Record] is the state that is computed from a set. A [ReplicaState] is a set together with one record node's
// private notes, and decides what that node votes for. A [Reading] merges a quorum's replies into an [Answer],
// which can be saved as a proof.
//
// The comments use a few more words. A naming is a statement that adds a recipient. A line is one [Recipient] of a
// record: a person, a team's member or a link. A house is a team, or a line that is in no team. A slice is the
// part of a set that one recipient may see. A release is a quorum of votes that lets relays delete the data, and a
// promise is a statement that may oblige them to keep it longer.
package record

import (
	"errors"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// ErrContext means that a statement depends on another that the set lacks: the offer, the seal, the naming of its
// author, or the statement that a timestamp dates.
var ErrContext = errors.New("the record lacks what the statement rests on")

// An Entry is a statement in effect. It is identified by the statement's hash, so two entries that differ only in
// their votes are the same.
type Entry struct {
	_         struct{} `cbor:",toarray"`
	Statement signed.Message
	Votes     codec.List[signed.Message] // exactly a quorum if [NeedsVotes], and otherwise none
}

// The kinds of statement in a record.
var (
	kindOffer        = statement.Offer{}.Kind()
	kindRecipients   = statement.Recipients{}.Kind()
	kindAppointment  = statement.Appointment{}.Kind()
	kindSeal         = statement.Seal{}.Kind()
	kindCertificate  = statement.Certificate{}.Kind()
	kindTerms        = statement.Terms{}.Kind()
	kindAmendment    = statement.Amendment{}.Kind()
	kindRevoke       = statement.Revoke{}.Kind()
	kindCancel       = statement.Cancel{}.Kind()
	kindCancellation = statement.Cancellation{}.Kind()
	kindCollected    = statement.Collected{}.Kind()
	kindProgress     = statement.Progress{}.Kind()
	kindFailed       = statement.Failed{}.Kind()
	kindComplete     = statement.Complete{}.Kind()
	kindLinkClaim    = statement.LinkClaim{}.Kind()
	kindRelease      = statement.ReleaseVote{}.Kind()
	kindTimestamp    = statement.Timestamp{}.Kind()
)

// NeedsVotes reports whether a statement of this kind takes effect only with a
// quorum of votes.
func NeedsVotes(kind signed.Kind) bool { return isProposed(kind) || kind == kindLinkClaim }

// isProposed reports whether the sender puts statements of this kind to the vote.
func isProposed(kind signed.Kind) bool {
	_, budgeted := budgets[kind]
	return budgeted || kind == kindOffer
}

// Group pairs each of messages with the votes for it that are among them. A
// statement that needs votes and has too few is returned in open. Nothing is
// verified.
func Group(net *network.Network, messages []signed.Message) (entries []Entry, open []signed.Message) {
	votes := map[digest.Hash][]signed.Message{}
	var statements []signed.Message
	for _, m := range messages {
		if vote, err := signed.Decode[statement.Vote](m); err == nil {
			votes[vote.For] = append(votes[vote.For], m)
		} else {
			statements = append(statements, m)
		}
	}
	for _, m := range statements {
		got := votes[m.Hash()]
		switch voters, err := net.At(statement.VotedIn(got)); {
		case !NeedsVotes(m.Kind):
			entries = append(entries, Entry{Statement: m})
		case err == nil && len(got) >= voters.Quorum():
			entries = append(entries, Entry{Statement: m, Votes: got[:voters.Quorum()]})
		default:
			open = append(open, m)
		}
	}
	return entries, open
}

// CheckVote reports whether m is voter's signature on exactly body.
func CheckVote[T signed.Body](net *network.Network, m signed.Message, voter identity.ID, body T) error {
	if m.Author.ID() != voter || m.Hash() != signed.Attach(m.Author, body, m.Signature).Hash() {
		return fault.Integrity.Errorf("record node %s signed another %s than was due", voter.Short(), body.Kind())
	}
	return m.Verify(net.ID)
}

// checkVotes accepts exactly a quorum of one epoch's signatures on body, so that a
// proof has no room for unchecked bytes.
func checkVotes[T signed.Body](net *network.Network, in statement.Epoch, votes []signed.Message, body T) error {
	net, err := net.At(in)
	if err != nil {
		return err
	}
	if len(votes) != net.Quorum() {
		return fault.Integrity.Errorf("%d votes where %d are due", len(votes), net.Quorum())
	}
	voters := voterSet{}
	for _, m := range votes {
		if err := errors.Join(voters.add(net, m), CheckVote(net, m, m.Author.ID(), body)); err != nil {
			return err
		}
	}
	return nil
}

// A voterSet collects distinct record nodes.
type voterSet map[identity.ID]bool

func (v voterSet) add(net *network.Network, m signed.Message) error {
	id := m.Author.ID()
	if v[id] || !net.IsRecordNode(id) {
		return fault.Integrity.Errorf("%s signed twice, or is no record node of this network", id.Short())
	}
	v[id] = true
	return nil
}
