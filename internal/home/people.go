package home

import (
	"regexp"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
)

// People returns the distinct ids that who and the lists in files stand for.
// who has contacts, ids and @groups, several to an element if commas part them.
// An element may also have people as mail programs write them: `Name <id>`.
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
	for _, text := range who {
		named, err := book.resolveAll(text)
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

// bracketed finds an id, whole or not, as in `Name <id>`.
var bracketed = regexp.MustCompile(`(?i)<\s*(id[a-z0-9]{20,})\s*>`)

// BareID returns the id in text if that is one `Name <id>`, and otherwise text.
func BareID(text string) string {
	if found := bracketed.FindAllStringSubmatch(text, 2); len(found) == 1 {
		return found[0][1]
	}
	return text
}

// resolveAll reads one element of [Home.People]. Beside a `Name <id>` a comma may be part of
// the name, so whatever stands there and is someone else is an error.
func (b Book) resolveAll(text string) (ids []identity.ID, _ error) {
	var beside []string
	for name := range strings.SplitSeq(bracketed.ReplaceAllString(text, ",$1,"), ",") {
		if name = strings.TrimSpace(name); name == "" {
			continue
		} else if bracketed.MatchString(text) && !looksLikeID(name) {
			beside = append(beside, strings.Trim(name, `; "'`))
			continue
		}
		named, err := b.Resolve(name)
		if err != nil {
			return nil, err
		}
		ids = append(ids, named...)
	}
	return ids, fault.Usage.Wrap(b.checkOnlyNames(beside, ids))
}
