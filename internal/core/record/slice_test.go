package record_test

import (
	"testing"

	"baton/internal/core/record"
	"baton/internal/core/statement"
)

func TestASliceStaysValidWhenItsLinksKeyOwnsAnother(t *testing.T) {
	s := newScene(5, statement.Offer{})
	first, second := s.User("first link", 0), s.User("second link", 0)
	set := s.after(s.NameAs(first, statement.Recipients{Link: "first"}), s.NameAs(second, statement.Recipients{Link: "second"}),
		s.Claim(first, s.carol, 1, true), s.Claim(second, first, 1, true), s.Complete(first))
	slice, err := record.NewSet(s.Net, s.ID).Add(set.SeenBy(s.carol.ID()).Entries()...)
	if err != nil {
		t.Fatal(err)
	}
	if lines := slice.Record().Recipients; len(lines) != 1 || lines[0].Owner != s.carol.ID() || lines[0].State != record.Waiting {
		t.Errorf("the slice shows %+v", lines)
	}
}
