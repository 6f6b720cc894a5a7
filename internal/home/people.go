package home

import (
	"strings"

	"baton/internal/core/identity"
)

// Words returns the contacts, ids and @groups in who, one by one.
func Words(who []string) (words []string) {
	for word := range strings.SplitSeq(strings.Join(who, ","), ",") {
		if word = strings.TrimSpace(word); word != "" {
			words = append(words, word)
		}
	}
	return words
}

// People returns the distinct ids that who and the lists in files stand for. who has contacts, ids and @groups,
// and an element may hold several, separated by commas.
func (h *Home) People(who []string, files ...string) (ids []identity.ID, err error) {
	book, err := h.Book()
	if err != nil {
		return nil, err
	}
	seen := map[identity.ID]bool{}
	add := func(more ...identity.ID) {
		for _, id := range more {
			if !seen[id] {
				seen[id], ids = true, append(ids, id)
			}
		}
	}
	for _, name := range Words(who) {
		named, err := book.Resolve(name)
		if err != nil {
			return nil, err
		}
		add(named...)
	}
	for _, file := range files {
		listed, err := book.ReadList(file)
		if err != nil {
			return nil, err
		}
		for _, person := range listed {
			add(person.ID)
		}
	}
	return ids, nil
}
