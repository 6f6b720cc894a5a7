package record_test

import (
	"testing"

	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/recordtest"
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

func TestASlicesVersionIsTheDigestOfWhatIsNotCommon(t *testing.T) {
	s := newScene(5, statement.Offer{})
	dave, erin, link := s.User("dave", 0), s.User("erin", 0), s.User("link", 0)
	team := statement.Recipients{Team: "team"}
	older := s.after(s.NameAs(s.bob, team), s.NameAs(s.carol, team), s.NameAs(dave, team), s.NameAs(erin, team),
		s.NameAs(link, statement.Recipients{Link: "link"}), s.Claim(link, erin, 1, true))
	set, err := older.Add(s.Entries(s.Complete(dave))...)
	if err != nil {
		t.Fatal(err)
	}
	common := s.Set(s.handoff[1:]...).Entries()
	_, versions := set.SliceVersions(older, set.Summary().Outcome)
	for _, reader := range []*recordtest.Member{s.bob, s.carol, dave, erin} {
		if versions[reader.ID()] != record.Digest(record.Lacking(common, set.SeenBy(reader.ID()).Entries())) {
			t.Errorf("%s has the version of another slice", reader.Name)
		}
	}
}
