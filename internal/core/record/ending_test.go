package record_test

import (
	"testing"

	"baton/internal/core/statement"
)

// A release as delivered shows everyone who has not signed as revoked.
func TestACancelIsNoReleaseAsDeliveredWhileANamingIsOpen(t *testing.T) {
	s := newScene(5, statement.Offer{})
	signedFor := s.after(s.Complete(s.bob))
	rs, err := s.replicaState(signedFor, 0).Vote(s.Name(s.carol), 0)
	if err != nil {
		t.Fatal(err)
	}
	cancelled := s.replicaState(s.after(s.Cancel()), 0).Set
	if vote, due := rs.Merge(cancelled, 0).Due(0); !due || vote.Reason != statement.Cancelled {
		t.Errorf("with an open naming: due %v, as %s", due, vote.Reason)
	}
	if vote, due := s.replicaState(signedFor, 0).Merge(cancelled, 0).Due(0); !due || vote.Reason != statement.Delivered {
		t.Errorf("with none: due %v, as %s", due, vote.Reason)
	}
}
