package whohas

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"pgregory.net/rapid"
)

const (
	sender = "alice"
	guest  = "gus" // has not joined

	short = 3 * time.Second // a term that runs out within a story
	long  = time.Hour       // and one that does not
)

var (
	members = []string{"bob", "carol", "dave"}
	people  = []string{"bob", "carol", "dave", guest}
	// names serve for links, teams and contacts alike, so that they clash.
	names = []string{"north", "south", "bob", "carol"}
)

// A house is what one flag of send or add names: a person, a link or a team.
type house struct {
	kind    string
	name    string // of a link or a team
	members string // the person or the team's, with commas between
}

func (h house) people() []string {
	return strings.FieldsFunc(h.members, func(r rune) bool { return r == ',' })
}

func (h house) String() string {
	return strings.Join(strings.Fields(h.kind+" "+h.name+" "+h.members), " ")
}

// A step means the same wherever it stands, so that a story stays one when steps are left out.
type step struct {
	verb     string
	who      string
	name     string
	house    house
	how      string
	term     time.Duration
	byDeputy bool
}

func (s step) String() string {
	text := fmt.Sprint(s.verb, " ", s.who, " ", s.name, " ", s.house, " ", s.how)
	if s.verb == "keep" || s.verb == "expire" || s.how == "keep" {
		text += " " + s.term.String()
	}
	if s.byDeputy {
		text += " by the deputy"
	}
	return strings.Join(strings.Fields(text), " ")
}

// A story begins with a send. Its steps are about the delivery that the last send made or reported.
type story struct {
	to    []house
	keep  time.Duration
	steps []step
}

func (s story) String() string {
	lines := []string{fmt.Sprintf("send to %v, keep %v", s.to, s.keep)}
	for _, step := range s.steps {
		lines = append(lines, step.String())
	}
	return "\t" + strings.Join(lines, "\n\t")
}

// partOf reports whether s is whole with some houses and steps left out.
func (s story) partOf(whole story) bool {
	return s.keep == whole.keep && subsequence(s.to, whole.to) && subsequence(s.steps, whole.steps)
}

func subsequence[T comparable](part, whole []T) bool {
	for _, item := range whole {
		if len(part) > 0 && part[0] == item {
			part = part[1:]
		}
	}
	return len(part) == 0
}

// pick draws evenly, where rapid's own choices favour the first and the last.
func pick[T any](t *rapid.T, from ...T) T {
	const bits = 8
	n := 0
	for range bits {
		if n *= 2; rapid.Bool().Draw(t, "") {
			n++
		}
	}
	return from[n*len(from)>>bits]
}

func drawHouse(t *rapid.T) house {
	switch kind := pick(t, "person", "person", "link", "link", "link", "team"); kind {
	case "person":
		return house{kind: kind, members: pick(t, members...)}
	case "link":
		return house{kind: kind, name: pick(t, names...)}
	}
	return house{"team", pick(t, names...), pick(t, "bob,carol", "carol,dave", "bob,dave", "bob,carol,dave", "dave")}
}

// drawStep draws a step that is mostly about the cast.
func drawStep(t *rapid.T, cast []house) step {
	h, who := pick(t, cast...), pick(t, people...)
	if h.kind != "link" && pick(t, true, true, true, true, false) {
		who = pick(t, h.people()...)
	}
	switch verb := pick(t,
		"take", "take", "take", "take", "take", "take", "take", "take", "take", "take", "take", "revoke", "revoke", "revoke", "revoke", "revoke",
		"add", "add", "add", "add", "add", "rerun", "rerun", "rerun", "wait", "wait", "contact", "terms", "end"); verb {
	case "take":
		s := step{verb: "receive", who: who, how: pick(t, "", "", "", "", "", "", "", "only a", "only b", "fails")}
		if h.kind == "link" {
			s.name, s.verb = h.name, pick(t, "use link", "use link", "use link", "use link", "use first link")
		}
		return s
	case "revoke":
		if h.kind != "person" && pick(t, true, true, false) {
			return step{verb: verb, name: h.name}
		}
		return step{verb: verb, who: who, how: pick(t, "", "", "", "by id")}
	case "add":
		if h.kind == "team" && pick(t, true, false) {
			h.members = pick(t, "bob", "carol", "dave", "bob,carol", "carol,dave", "bob,dave")
		} else if pick(t, false, false, false, true) {
			h = drawHouse(t)
		}
		return step{verb: verb, house: h}
	case "rerun":
		return pick(t, step{verb: verb}, step{verb: verb}, step{verb: verb}, step{verb: verb, how: "again"}, step{verb: verb, how: "edited"},
			step{verb: verb, how: "keep", term: short}, step{verb: verb, how: "keep", term: long})
	case "contact":
		return step{verb: verb, who: pick(t, members...), name: pick(t, names...)}
	case "terms":
		return step{verb: pick(t, "keep", "expire"), term: pick(t, long, short, 0)}
	case "end":
		return pick(t, step{verb: "cancel"}, step{verb: "withdraw", who: pick(t, members...)}, step{verb: "withdraw", who: sender})
	}
	return step{verb: "wait"}
}

var stories = rapid.Custom(func(t *rapid.T) story {
	var cast []house
	s := story{keep: pick(t, long, long, short, short, 0)}
	for range pick(t, 1, 2, 2, 2, 3, 3, 4) {
		h := drawHouse(t)
		if cast = append(cast, h); len(s.to) == 0 || pick(t, false, true, true, true) && fits(append(slices.Clone(s.to), h)) {
			s.to = append(s.to, h)
		}
	}
	for range 2 { // rapid's slices have five items on average, and it drops items best from those with no bounds
		s.steps = append(s.steps, rapid.SliceOf(rapid.Custom(func(t *rapid.T) step { return drawStep(t, cast) })).Draw(t, "")...)
	}
	s.steps = withDeputy(t, s.steps)
	return s
})
