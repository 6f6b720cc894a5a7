package home

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
)

// GroupMark starts a group's name where a contact could stand.
const GroupMark = "@"

// Groups are named sets of people. A member is stored as a contact's name, or else as an id. So a group follows a
// contact that gets a new id, and fails rather than send to a contact that was removed.
type Groups map[string][]string

// Groups returns the groups as they are now.
func (h *Home) Groups() (Groups, error) { return loadMap[Groups](h.path(groupsFile)) }

// EditGroups is like [Home.EditContacts], for the groups.
func (h *Home) EditGroups(edit func(Groups) error) error {
	return editMap(h.Disk, h.path(groupsFile), edit)
}

// nameMembers is called with contacts that are about to be removed. Wherever a group lists one of them by id, it puts
// the contact's name instead.
func (h *Home) nameMembers(removed Contacts) error {
	if len(removed) == 0 {
		return nil
	}
	return h.EditGroups(func(groups Groups) error {
		for group, members := range groups {
			for i, member := range members {
				if id, err := identity.ParseID(member); err == nil {
					members[i] = cmp.Or(removed.NameOf(id), member)
				}
			}
			slices.Sort(members)
			groups[group] = slices.Compact(members)
		}
		return nil
	})
}

// Names returns the groups' names in order.
func (g Groups) Names() []string { return slices.Sorted(maps.Keys(g)) }

// Members returns a group's members.
func (g Groups) Members(group string) ([]string, error) {
	members, known := g[group]
	if !known {
		return nil, fault.WithHint(fault.Usage.Errorf("there is no group %.80q", showable(group)), "see `baton group list`")
	}
	return members, nil
}

// Add puts members into a group, which it makes if need be.
func (g Groups) Add(group string, members []string) error {
	if err := CheckName(group); err != nil {
		return err
	}
	g[group] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(g[group], members))))
	return nil
}

// A Book is all the names that a user has given.
type Book struct {
	Contacts Contacts
	Groups   Groups
}

// Book returns the contacts and groups as they are now.
func (h *Home) Book() (book Book, err error) {
	if book.Contacts, err = h.Contacts(); err == nil {
		book.Groups, err = h.Groups()
	}
	return book, err
}

// Resolve returns the ids that who stands for: a contact, an id or a @group.
func (b Book) Resolve(who string) ([]identity.ID, error) {
	group, isGroup := strings.CutPrefix(strings.TrimSpace(who), GroupMark)
	if !isGroup {
		id, err := b.Contacts.Resolve(who)
		if _, meant := b.Groups[group]; err != nil && meant {
			err = fault.WithHint(err, "write "+GroupMark+group+" for the group")
		}
		return []identity.ID{id}, err
	}
	members, err := b.Groups.Members(group)
	ids := make([]identity.ID, len(members))
	for i, member := range members {
		if ids[i], err = b.Contacts.Resolve(member); err != nil {
			return nil, fault.WithHint(fmt.Errorf("in the group %q, %w", group, err), "add the contact again, or take it out with `baton group remove`")
		}
	}
	return ids, err
}

// Members returns the entries to store in a group for the people named by who and by the lists in files, as for
// [Home.People]. An id may have several contact names, so the name that was given is kept.
func (b Book) Members(who []string, files ...string) (members []string, _ error) {
	for _, word := range Words(who) {
		ids, err := b.Resolve(word)
		if err != nil {
			return nil, err
		}
		if group, isGroup := strings.CutPrefix(word, GroupMark); isGroup {
			theirs, _ := b.Groups.Members(group) // it has just been resolved
			members = append(members, theirs...)
		} else {
			members = append(members, cmp.Or(b.contactIn([]string{word}, ids[0]), b.member(ids[0])))
		}
	}
	for _, file := range files {
		listed, err := b.ReadList(file)
		if err != nil {
			return nil, err
		}
		for _, person := range listed {
			members = append(members, cmp.Or(person.Contact, b.member(person.ID)))
		}
	}
	return members, nil
}

func (b Book) member(id identity.ID) string { return cmp.Or(b.Contacts.NameOf(id), id.String()) }

// RemoveMembers takes people out of a group under every name that they have in
// it. A group that is left empty is removed.
func (b Book) RemoveMembers(group string, who []string) error {
	members, err := b.Groups.Members(group)
	if err != nil {
		return err
	}
	for _, name := range who {
		id, unknown := b.Contacts.Resolve(name)
		before := len(members)
		members = slices.DeleteFunc(members, func(member string) bool {
			theirs, err := b.Contacts.Resolve(member)
			return member == name || unknown == nil && err == nil && theirs == id
		})
		if len(members) == before {
			return fault.Usage.Errorf("%.80q is not in the group %q", showable(name), group)
		}
	}
	if b.Groups[group] = members; len(members) == 0 {
		delete(b.Groups, group)
	}
	return nil
}
