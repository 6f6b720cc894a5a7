package sender

import (
	"testing"

	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/statement"
)

func TestASendOfChangedFilesTakesThePlaceOfItsDroppedUpload(t *testing.T) {
	s := &send{}
	s.last = &passed{Record: &record.Record{}, attempt: &attempt{Choice: s.choice()}}
	if s.last.State = record.Expired; !s.restarts() {
		t.Error("it keeps no terms")
	}
	if s.Exclude = []string{"*.tmp"}; s.restarts() {
		t.Error("it keeps the terms of a send that chose other files")
	}
}

func TestARestartInheritsTheListThatAnEarlierReleaseDropped(t *testing.T) {
	both := roster.Filter{Regions: []string{"europe"}, Volunteers: []string{"vetted"}}
	first := roster.Filter{Regions: []string{"asia"}}
	s := &send{Options: Options{Holders: first}}
	s.inheritTerms(&record.Record{Holders: both, Admitted: &statement.Admitted{}}, Unstated{})
	s.last = &passed{Record: &record.Record{Holders: first}, attempt: &attempt{GaveWay: true, Edited: &terms{Holders: first}}}
	s.keepTerms()
	if got, want := s.Holders.String(), "relays in asia run by vetted"; got != want {
		t.Fatalf("the restart is for %s, want %s", got, want)
	}
}
