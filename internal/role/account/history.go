package account

import (
	"slices"
	"strings"
)

// againMark separates an event's id from the number of times that it has happened before.
const againMark = ".again"

// A History is the ids of the events that have been reported for one delivery, oldest first.
type History []string

// A Told is an event as far as its id shows it. about and turn are those of an event about a recipient.
type Told struct {
	Kind        EventKind
	about, turn string
}

func parseID(id string) Told {
	id, _, _ = strings.Cut(id, againMark)
	parts := append(strings.Split(id, "."), "", "", "")
	return Told{EventKind(parts[1]), parts[2], parts[3]}
}

// Has reports whether an event of a kind has been told.
func (h History) Has(kind EventKind) bool {
	return slices.ContainsFunc(h, func(id string) bool { return parseID(id).Kind == kind })
}

// Turns returns the turn of each event of a kind that is about no recipient.
func (h History) Turns(kind EventKind) (turns []string) {
	for _, id := range h {
		if told := parseID(id); told.Kind == kind {
			turns = append(turns, told.about)
		}
	}
	return turns
}

// Anew reports whether e is new: it was never reported, or something that undoes it has been reported since. If
// so, it returns e with an unused id. undoes may be nil.
func (h History) Anew(e Event, undoes func(Told) bool) (_ Event, news bool) {
	first, since := e.ID(), 0
	for i, id := range h {
		if rest, same := strings.CutPrefix(id, first); same && (rest == "" || strings.HasPrefix(rest, againMark)) {
			e.again, since = e.again+1, i+1
		}
	}
	return e, e.again == 0 || undoes != nil && slices.ContainsFunc(h[since:], func(id string) bool { return undoes(parseID(id)) })
}
