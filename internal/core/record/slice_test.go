package record_test

import (
	"testing"
	"time"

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
	_, versions := set.SliceVersions(older, false)
	for _, reader := range []*recordtest.Member{s.bob, s.carol, dave, erin} {
		if versions[reader.ID()] != record.Digest(record.Lacking(common, set.SeenBy(reader.ID()).Entries())) {
			t.Errorf("%s has the version of another slice", reader.Name)
		}
	}
}

func TestATeamsNameShowsNoEarlierOrLaterHouse(t *testing.T) {
	s := newScene(5, statement.Offer{})
	dave, erin, frank, team := s.User("dave", 0), s.User("erin", 0), s.User("frank", 0), statement.Recipients{Team: "team"}
	set := s.after(s.NameAs(s.carol, team), s.NameAs(dave, team), s.Revoke(s.carol), s.Revoke(dave),
		s.NameAs(erin, team), s.NameAs(frank, team), s.Revoke(frank), s.Complete(erin))
	_, versions := set.SliceVersions(record.NewSet(s.Net, s.ID), false)
	for reader, fellow := range map[*recordtest.Member]*recordtest.Member{s.carol: dave, dave: s.carol, erin: frank, frank: erin} {
		seen := set.SeenBy(reader.ID()).Record()
		if _, named := seen.Recipient(fellow.ID()); !named || len(seen.Recipients) != 2 {
			t.Errorf("%s sees %d recipients, and %s among them: %t", reader.Name, len(seen.Recipients), fellow.Name, named)
		}
	}
	if versions[dave.ID()] == versions[erin.ID()] {
		t.Error("both houses have one version")
	}
}

func TestAStampChangesTheVersionsOfThoseWhoSeeIt(t *testing.T) {
	s := newScene(5, statement.Offer{})
	older := s.after(s.Name(s.carol), s.Complete(s.bob))
	timestamped := recordtest.Timestamped(older, s.Nodes[0], time.Now())
	commonBefore, before := older.SliceVersions(record.NewSet(s.Net, s.ID), false)
	common, changed := timestamped.SliceVersions(older, false)
	if version, has := changed[s.bob.ID()]; !has || version == before[s.bob.ID()] || len(changed) != 1 || common == commonBefore {
		t.Errorf("the signer has a version: %t, and %d have one; the common one has changed: %t", has, len(changed), common != commonBefore)
	}
}
