package home

import (
	"cmp"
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

// A KeyChange is a contact's name that no longer stands for an id.
type KeyChange struct {
	Name string
	Old  identity.ID
	New  identity.ID // zero if the contact was removed, and has no other name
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
				changes = append(changes, KeyChange{name, old, now})
			}
		}
	}
	slices.SortFunc(changes, func(a, b KeyChange) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), identity.Compare(a.Old, b.Old))
	})
	return changes, err
}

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
