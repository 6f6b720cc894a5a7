package home

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
)

// Import adds the people who have a name as contacts, and returns those that are new.
func (c Contacts) Import(people []Listed) (added []Listed, err error) {
	lines := map[string]int{}
	for _, person := range people {
		person.Name = contactName(person.Name)
		if old, known := c[person.Name]; known && old == person.ID || person.Name == "" && c.NameOf(person.ID) != "" {
			continue
		}
		switch earlier := lines[person.Name]; {
		case earlier > 0:
			err = fault.Usage.Errorf("%q has another id on line %d", person.Name, earlier)
		case person.Name == "":
			err = fault.WithHint(fault.Usage.Errorf("the id has no name beside it: the list has no Name column, or that is blank here"),
				`write "Name <id>", or head the table's column of names "Name"`)
		case strings.ContainsRune(person.Name, unicode.ReplacementChar):
			err = fault.WithHint(fault.Usage.Errorf("the name is not in UTF-8"), "save the file as CSV UTF-8")
		case strings.ContainsFunc(person.Name, unicode.IsControl):
			err = fault.Usage.Errorf("the name has a control character")
		default:
			err = c.Add(person.Name, person.ID)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", person.Line, err)
		}
		added, lines[person.Name] = append(added, person), person.Line
	}
	return added, nil
}

// contactName returns a list's name as a contact has it: with plain spaces, and without commas, which separate recipients.
func contactName(listed string) string {
	return strings.Join(strings.Fields(strings.ReplaceAll(listed, ",", " ")), " ")
}

// hasOtherID reports whether a list's name is that of a contact, and id is not that contact's.
func (c Contacts) hasOtherID(listed string, id identity.ID) (other bool) {
	listed = contactName(listed)
	if known, has := c[listed]; has {
		return known != id
	}
	for name, known := range c {
		if slices.EqualFunc([]rune(listed), []rune(name), mayStandFor) {
			if other = known != id; !other {
				break
			}
		}
	}
	return other
}

// mayStandFor reports whether a list's character may be a contact's: in another case, as another kind of quotation
// mark or dash, or lost by an encoding other than UTF-8.
func mayStandFor(listed, known rune) bool {
	return unicode.ToLower(listed) == unicode.ToLower(known) || unicode.IsPunct(listed) && unicode.IsPunct(known) || listed == unicode.ReplacementChar || listed == '?'
}
