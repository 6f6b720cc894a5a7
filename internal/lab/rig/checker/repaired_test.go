package checker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/lab/rig/history"
)

// A stripe of 4+1 lots on 15 volunteers has a share of 3 lots.
func TestCopiesBeyondAShareDoNotCount(t *testing.T) {
	for name, test := range map[string]struct {
		holders [5][]int
		want    []Rule
	}{
		"even":                       {[5][]int{{0, 1, 2}, {3, 4, 5}, {6, 7, 8}, {9, 10, 11}, {12, 13, 14}}, nil},
		"a whole share":              {[5][]int{{0, 1, 2}, {0, 4, 5}, {0, 7, 8}, {9, 10, 11}, {12, 13, 14}}, nil},
		"one lot more":               {[5][]int{{0, 1, 2}, {0, 4, 5}, {0, 7, 8}, {0, 10, 11}, {12, 13, 14}}, []Rule{Share}},
		"the first lot can spare it": {[5][]int{{0, 1, 2, 3}, {0, 4, 5}, {0, 7, 8}, {0, 10, 11}, {12, 13, 14}}, nil},
	} {
		s, disks := goodStory(), make([]history.Disk, 15)
		s["job"].Job.Keep = time.Hour
		answer := &s["custody"].Command.Results[0]
		for i := range disks {
			disks[i] = history.Disk{Node: fmt.Sprint("relay-", i), Lots: map[string]map[int]uint32{"d": {}}}
			answer.Holders = append(answer.Holders, history.Holder{Volunteer: disks[i].Node})
		}
		for lot, holders := range test.holders {
			for _, i := range holders {
				disks[i].Lots["d"][lot] = 7
			}
		}
		delete(s, "second census")
		s["census"] = &history.Event{Start: at(80), End: at(80), Census: &history.Census{Disks: disks}}
		for _, name := range []string{"verify", "forged"} {
			s[name].Command.Lots, s[name].Command.Parity = 5, 1
		}
		if got := s.broken(0); !slices.Equal(got, test.want) {
			t.Errorf("%s: broke %v, want %v", name, got, test.want)
		}
	}
}
