package sender

import (
	"slices"
	"testing"

	"baton/internal/core/identity"
)

func TestAnEarlierReleasesPardonCoversTheTeam(t *testing.T) {
	bob, carol := []identity.ID{{1}}, []identity.ID{{2}}
	s := &send{attempt: &attempt{Edition: &edition{Pardoned: Addressees{To: bob}}}}
	s.address(Addressees{Teams: []Team{{"Sound", bob}, {"Grade", carol}}})
	gone := Addressees{To: bob, Links: []string{"Sound", "Grade"}}.except(s.pardoned())
	if len(gone.To) > 0 || !slices.Equal(gone.Links, []string{"Grade"}) {
		t.Fatalf("the send would revoke %v, want only Grade", gone)
	}
}
