package home

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/printable"
	"baton/internal/core/series"
	"baton/internal/system/disk"
)

const (
	maxNameBytes = 128
	shortestID   = 40 // a word this long that does not parse is taken for a damaged id
)

// ErrNoContact means that a name stands for nobody.
var ErrNoContact = errors.New("neither a contact nor an id")

// Contacts are the user's own names for ids. No server can change them.
type Contacts map[string]identity.ID

// Contacts returns the contacts as they are now.
func (h *Home) Contacts() (Contacts, error) { return loadMap[Contacts](h.path(contactsFile)) }

// EditContacts applies edit, and stores the result unless edit fails. Edits by
// several commands at once take turns, so none is lost.
func (h *Home) EditContacts(edit func(Contacts) error) error {
	return editMap(h.Disk, h.path(contactsFile), func(all Contacts) error {
		before := maps.Clone(all)
		if err := edit(all); err != nil {
			return err
		}
		maps.DeleteFunc(before, func(name string, id identity.ID) bool { return all[name] == id })
		if err := h.noteFormer(before); err != nil {
			return err
		}
		maps.DeleteFunc(before, func(_ string, id identity.ID) bool { return all.NameOf(id) != "" })
		return h.nameMembers(before)
	})
}

func loadMap[M ~map[string]V, V any](path string) (M, error) {
	all, err := load[M](path)
	if errors.Is(err, fs.ErrNotExist) || (err == nil && all == nil) {
		return M{}, nil
	}
	return all, err
}

func editMap[M ~map[string]V, V any](d disk.Disk, path string, edit func(M) error) error {
	unlock, err := disk.AwaitLock(path + ".lock")
	if err != nil {
		return err
	}
	defer unlock()
	all, err := loadMap[M](path)
	if err != nil {
		return err
	}
	if err := edit(all); err != nil {
		return err
	}
	return store(d, path, all)
}

// Add gives id a name. It never points a name that is in use at another id.
func (c Contacts) Add(name string, id identity.ID) error {
	if err := CheckName(name); err != nil {
		return err
	}
	name = composed(name)
	if old, taken := c[name]; taken && old != id {
		return fault.WithHint(fault.Usage.Errorf("the contact %q is already %s", name, old), "remove it first with `baton contact remove`")
	}
	c[name] = id
	return nil
}

// Remove forgets a name.
func (c Contacts) Remove(name string) error {
	name = composed(name)
	if _, known := c[name]; !known {
		return unknownContact(name)
	}
	delete(c, name)
	return nil
}

// Names returns the names in order.
func (c Contacts) Names() []string { return slices.Sorted(maps.Keys(c)) }

// NameOf returns the first of id's names, or "".
func (c Contacts) NameOf(id identity.ID) string {
	var first string
	for name, named := range c {
		if named == id && (first == "" || name < first) {
			first = name
		}
	}
	return first
}

// Called returns the contacts' names that a link or a team of this name could be taken for.
func (c Contacts) Called(name string) []string {
	return slices.DeleteFunc(c.Names(), func(other string) bool { return !series.SameHouse(other, name) })
}

// OtherNames returns id's names in order, without name.
func (c Contacts) OtherNames(name string, id identity.ID) []string {
	return slices.DeleteFunc(c.Names(), func(other string) bool { return c[other] != id || other == composed(name) })
}

// Resolve returns the id that who stands for: a contact's name, or an id.
func (c Contacts) Resolve(who string) (identity.ID, error) {
	if id, known := c[composed(strings.TrimSpace(who))]; known {
		return id, nil
	}
	id, err := identity.ParseID(who)
	if err != nil && !looksLikeID(who) {
		return id, unknownContact(who)
	}
	return id, err
}

// CheckName fails unless name can stand in a list of recipients, and can't
// be taken for an id.
func CheckName(name string) error {
	switch {
	case looksLikeID(name) || isSecret(name):
		return fault.Usage.Errorf("a name can't be an id or a key: give the name first, then the id")
	case name == "" || len(name) > maxNameBytes || !utf8.ValidString(name):
		return fault.Usage.Errorf("a name is 1 to %d bytes of UTF-8", maxNameBytes)
	case name != strings.TrimSpace(name) || strings.Contains(name, ",") || name[0] == '@':
		return fault.Usage.Errorf("the name \"%s\" has a comma, starts with @, or has a space at one end", printable.Text(name))
	}
	return nil
}

// looksLikeID tells a damaged id, or a secret, from a name.
func looksLikeID(text string) bool {
	_, err := identity.ParseID(text)
	word := strings.ToLower(strings.TrimSpace(text))
	return err == nil || identity.IsSecret(text) ||
		(strings.HasPrefix(word, "id") && len(word) >= shortestID && !strings.Contains(word, " "))
}

func unknownContact(name string) error {
	return fault.WithHint(fault.Usage.Errorf("%.80q is %w", showable(name), ErrNoContact),
		"see `baton contact list`, or add one with `baton contact add NAME ID`")
}

// composed returns name in Unicode's composed form (NFC), which keyboards type. A Mac may save the decomposed form.
func composed(name string) string { return norm.NFC.String(name) }

func isSecret(text string) bool { return identity.IsSecret(text) || network.IsToken(text) }

// showable keeps a secret that was given as a name out of messages.
func showable(name string) string {
	if isSecret(name) {
		return "(a secret)"
	}
	return name
}
