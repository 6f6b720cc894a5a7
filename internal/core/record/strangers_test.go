package record_test

import (
	"errors"
	"testing"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// The neutral point is a key for which one signature fits every message.
var weakCard, weakSignature = identity.Card{Signing: [32]byte{1}}, identity.Signature{1}

func (s scene) naming(seq int, ids ...identity.ID) signed.Message {
	body := statement.Recipients{Delivery: s.ID, Seq: seq}
	for _, id := range ids {
		body.Named = append(body.Named, statement.Recipient{ID: id})
	}
	return s.Sign(s.Sender.Key, body)
}

// Every merge, read and proof adds up a whole set, so one refused receipt would stop them all.
func TestAWeakKeysReceiptStandsOnlyInFormat1(t *testing.T) {
	for _, format := range []statement.Format{statement.Format1, statement.Format2} {
		s := newScene(5, statement.Offer{Format: format})
		receipt := signed.Attach(weakCard, statement.Complete{Delivery: s.ID, Root: s.Root}, weakSignature)
		stored := append(s.after(s.naming(9, weakCard.ID()), s.Complete(s.bob)).Entries(), record.Entry{Statement: receipt})
		set, _, err := record.NewSet(s.Net, s.ID).AddReadable(stored...)
		if format == statement.Format1 && (err != nil || set.Record().State != record.Delivered) {
			t.Errorf("a record of format 1 no longer opens whole: %v", err)
		} else if format == statement.Format2 && !fault.Integrity.Has(err) {
			t.Errorf("a receipt that anyone could have signed: %v", err)
		}
	}
}

// Votes stay good when a node stops waiting for them. Written all at once, they would
// make a record too large for any node to merge.
func TestSavedVotesStayWithinTheBudget(t *testing.T) {
	s := newScene(5, statement.Offer{Format: statement.Format1})
	const atOnce = 300
	rs, named := s.replicaState(s.after(), 0), 1
	for round := range 10 {
		var crowd []identity.ID
		for i := range atOnce {
			crowd = append(crowd, identity.ID(digest.Sum("crowd", digest.Number(round), digest.Number(i))))
		}
		next, err := rs.Vote(s.naming(9+round, crowd...), 0)
		if errors.Is(err, record.ErrConflict) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
		rs, named = next.Lapse(record.Never), named+atOnce
	}
	if named > statement.MaxRecipients || named+atOnce <= statement.MaxRecipients {
		t.Errorf("the sender has votes for %d recipients; the limit is %d", named, statement.MaxRecipients)
	}
	vote(t, rs, s.Revoke(s.bob), 0)
}
