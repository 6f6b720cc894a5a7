package record_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

var borrower = delivery.ID{7}

func (s scene) loan() signed.Message {
	return s.Sign(s.Sender.Key, statement.Loan{Delivery: s.ID, Seq: 9, To: borrower})
}

func TestALentDeliveryExpiresAndIsReleasedOnlyWithItsBorrower(t *testing.T) {
	s := newScene(5, statement.Offer{Expires: time.Hour})
	set, late := s.after(s.loan()), 2*time.Hour
	var rs record.ReplicaState
	for _, node := range s.Nodes[:s.Net.Quorum()] {
		rs = record.ReplicaState{Node: node.ID(), Set: set}
		if set.Record().Ended() || rs.Expiring(time.Minute) {
			t.Fatal("it ends early")
		}
		rs = rs.Expire(node, late)
		if _, err := rs.Vote(s.Name(s.carol), late); !errors.Is(err, record.ErrConflict) {
			t.Fatalf("a node that has signed its expiry votes for a promise: %v", err)
		}
		set = rs.Set
	}
	if _, due := rs.Due(late); due || !set.Record().OnlyLent() || set.Record().State != record.Expired {
		t.Fatalf("while it is lent, it is %s and its release is due: %v", set.Record().State, due)
	}
	rs.Repaid = []delivery.ID{borrower}
	if vote, due := rs.Due(late); !due || vote.Reason != statement.Expired {
		t.Errorf("once it is repaid, its release is due: %v, as %s", due, vote.Reason)
	}
}

func TestRelaysServeACancelledLenderOnlyToItsBorrowersRecipients(t *testing.T) {
	s := newScene(5, statement.Offer{})
	lender, nobody := s.after(s.Name(s.carol), s.loan(), s.Cancel()).Record(), func(identity.ID) bool { return false }
	readers := lender.WithBorrowers([]*record.Record{s.after(s.Name(s.carol), s.Revoke(s.bob)).Record()}).Readers(nobody, nobody)
	if bob, carol := readers.Bars(s.ID, s.bob.ID()), readers.Bars(s.ID, s.carol.ID()); !bob || carol {
		t.Errorf("bob is barred: %v; carol is: %v", bob, carol)
	}
}

// Otherwise a sender could hold a version statement back until the receipts, and then prove other files by it.
func TestOnlyARootThatCoversAPatchVouchesForIt(t *testing.T) {
	r := *newScene(5, statement.Offer{}).after().Record()
	lots := make([]digest.Hash, r.Admitted.Geometry.Lots())
	version, other := &statement.Version{Patch: &statement.Patch{}}, &statement.Version{Patch: &statement.Patch{Root: digest.Hash{1}}}
	for sealedAs, roots := range map[*statement.Version][]digest.Hash{nil: lots, version: append(slices.Clip(lots), version.Binding())} {
		r.Seal = &statement.Seal{Root: merkle.Root(r.ID, roots)}
		for _, r.Version = range []*statement.Version{nil, version, other} {
			if _, err := r.OpenSeal(digest.Join(roots)); (err == nil) != (r.Version == sealedAs) {
				t.Errorf("sealed as %v and read as %v: %v", sealedAs, r.Version, err)
			}
		}
	}
}
