package home

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"baton/internal/core/identity"
)

// former has the ids for which each name has stood until it was removed.
type former map[string][]identity.ID

// noteFormer is called with contacts that are about to be removed.
func (h *Home) noteFormer(removed Contacts) error {
	if len(removed) == 0 {
		return nil
	}
	return editMap(h.Disk, h.path(formerFile), func(all former) error {
		for name, id := range removed {
			if !slices.Contains(all[name], id) {
				all[name] = append(all[name], id)
			}
		}
		return nil
	})
}

// A KeyChange is a contact's name that no longer stands for an id, or may be outdated.
type KeyChange struct {
	Name string
	Old  identity.ID
	New  identity.ID // zero if the contact was removed, and has no other name
	// Second, if set, says that the name still stands for Old, and that this other contact may be its new id.
	Second string `cbor:",omitempty"`
}

// KeyChanges returns all that this home has seen, in the order of their names. A contact that only got another name
// is not among them.
func (h *Home) KeyChanges() (changes []KeyChange, _ error) {
	contacts, err := h.Contacts() // first, since an edit stores them last
	if err != nil {
		return nil, err
	}
	all, err := loadMap[former](h.path(formerFile))
	for name, ids := range all {
		now := contacts.lookalike(name)
		for _, old := range ids {
			if now != old && (now != identity.ID{} || contacts.NameOf(old) == "") {
				changes = append(changes, KeyChange{Name: name, Old: old, New: now})
			}
		}
	}
	slices.SortFunc(changes, func(a, b KeyChange) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), identity.Compare(a.Old, b.Old))
	})
	return changes, err
}

// Doubts returns [Home.KeyChanges], and then each contact whose name is part of another id's name, as "bob" is of
// "bob-new" and "Bob 2". That is a guess, so it may cause a question, and must never choose a recipient.
func (h *Home) Doubts() ([]KeyChange, error) {
	changes, err := h.KeyChanges()
	contacts, unread := h.Contacts()
	names, byWords := contacts.Names(), map[string][]string{}
	for _, name := range names {
		key := strings.Join(wordsOf(name), " ")
		byWords[key] = append(byWords[key], name)
	}
	for _, second := range names {
		words := wordsOf(second)
		for from := range words {
			for to := from + 1; to <= len(words); to++ {
				for _, name := range byWords[strings.Join(words[from:to], " ")] {
					if contacts[name] != contacts[second] {
						changes = append(changes, KeyChange{Name: name, Old: contacts[name], Second: second})
					}
				}
			}
		}
	}
	return slices.Compact(changes), cmp.Or(err, unread)
}

var word = regexp.MustCompile(`[\pL\pM]+|\pN+`)

func wordsOf(name string) []string { return word.FindAllString(strings.ToLower(name), -1) }

// lookalike returns the id of the contact with this name, or else of one whose name differs only in case, or zero.
func (c Contacts) lookalike(name string) identity.ID {
	if id, has := c[name]; has {
		return id
	}
	if names := c.Namesakes(name, identity.ID{}); len(names) > 0 {
		return c[names[0]]
	}
	return identity.ID{}
}

// Namesakes returns, in order, the names that differ from name only in case, and stand for another id than id.
func (c Contacts) Namesakes(name string, id identity.ID) (names []string) {
	name = composed(name)
	for other, theirs := range c {
		if other != name && theirs != id && strings.EqualFold(other, name) {
			names = append(names, other)
		}
	}
	slices.Sort(names)
	return names
}
