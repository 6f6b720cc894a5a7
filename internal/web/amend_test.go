package web

import (
	"reflect"
	"strings"
	"testing"

	"baton"
)

func TestAnEditKeepsTheUploadOrSaysWhyNot(t *testing.T) {
	bob, carol, dave := baton.ID{1}, baton.ID{2}, baton.ID{3}
	lab := func(name string, members ...baton.ID) []team { return []team{{name, textOf(members)}} }
	first := sendJob{To: []baton.ID{bob}, Teams: lab("Lab", carol), ToLinks: []string{"North"}, Holders: baton.Holders{Regions: []string{"asia"}}}
	status := baton.Status{Holders: first.Holders, Recipients: []baton.Recipient{{ID: bob}, {Name: "Lab", Team: []baton.Recipient{{ID: carol}}}}}
	for name, c := range map[string]struct {
		edit func(*sendJob)
		want string
	}{
		"other terms":                 {func(s *sendJob) { s.Keep, s.Expires = 1, 2 }, ""},
		"another person":              {func(s *sendJob) { s.To = []baton.ID{dave} }, ""},
		"another member":              {func(s *sendJob) { s.Teams = lab("Lab", dave) }, ""},
		"one more region":             {func(s *sendJob) { s.Holders.Regions = []string{"europe", "asia"} }, ""},
		"a renamed team":              {func(s *sendJob) { s.Teams = lab("Grade", carol) }, "nobody can move"},
		"a person moved into a team":  {func(s *sendJob) { s.To, s.Teams = nil, lab("Lab", carol, bob) }, "nobody can move"},
		"no region":                   {func(s *sendJob) { s.Holders.Regions = nil }, "regions"},
		"a first volunteer":           {func(s *sendJob) { s.Holders.Volunteers = []string{"Acme"} }, "volunteers"},
		"a link that is not yet made": {func(s *sendJob) { s.ToLinks = nil }, "before its recipients were on record"},
		"a title":                     {func(s *sendJob) { s.Title = "Reel 2" }, "title"},
		"a pattern":                   {func(s *sendJob) { s.Exclude = []string{"*.tmp"} }, "other files"},
		"fewer copies":                {func(s *sendJob) { s.Copies = 2 }, "copies"},
	} {
		now := first
		c.edit(&now)
		row := transfer{Job: job{Send: &first}}
		got := row.obstacle(job{Send: &now}) + amendment{first.planIn(status), now.plan()}.obstacle(&first, status)
		if (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAFormShowsWhatTheRecordHas(t *testing.T) {
	bob, carol, dave := baton.ID{1}, baton.ID{2}, baton.ID{3}
	first := sendJob{To: []baton.ID{bob, dave}, ToLinks: []string{"North"}, Expires: 1}
	got := first.planIn(baton.Status{KeepSeconds: 60, Recipients: []baton.Recipient{
		{ID: bob, Revoked: true}, {ID: carol}, {Name: "North", Link: true, Revoked: true}, {Name: "North", Link: true},
	}})
	want := plan{terms: terms{Keep: 60}, To: houses{People: textOf([]baton.ID{carol, dave}), Links: []string{"North"}}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
