package web

import (
	"testing"

	"baton"
)

func TestAHandoffEndsOnlyARowThatHasNoStepAfterIt(t *testing.T) {
	for name, c := range map[string]struct {
		send sendJob
		rows int
	}{
		"a plain send":                   {sendJob{}, 0},
		"an edit of its own delivery":    {sendJob{Amended: "new"}, 0},
		"a correction":                   {sendJob{Earlier: "old"}, 1},
		"an edit of an earlier delivery": {sendJob{Amended: "old"}, 1},
	} {
		row := &transfer{transferView: transferView{Sending: true, State: stopped, Delivery: "new"}, Job: job{Send: &c.send}}
		ts := &transfers{list: []*transfer{row}}
		if ts.follow(row, &baton.Status{Custody: baton.Safe}); len(ts.list) != c.rows {
			t.Errorf("%s leaves %d rows, and should leave %d", name, len(ts.list), c.rows)
		}
	}
}
