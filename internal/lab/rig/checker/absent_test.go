package checker

import (
	"slices"
	"testing"
)

func TestOnlyAnAbsentRecipientWhoNeverAskedMayGoWithout(t *testing.T) {
	for _, c := range []struct{ absent, asks, lost bool }{{false, false, true}, {true, true, true}, {true, false, false}} {
		s := goodStory()
		if s.loseDelivery(); c.absent {
			s["job"].Job.Absent = []string{"bo"}
		}
		if !c.asks {
			delete(s, "killed")
			delete(s, "receive")
		}
		if broken := s.broken(0); slices.Contains(broken, Lost) != c.lost {
			t.Errorf("%+v: broke %v", c, broken)
		}
	}
}
