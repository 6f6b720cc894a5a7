package home

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/system/textfile"
)

const (
	maxListBytes  = 16 << 20
	maxListFaults = 20 // that an error shows

	listForms = `a list has one id, contact, @group or "Name <id>" on each line, or is a table under a header such as "Name,ID"; start any other line with "# "`
)

// A Listed is one person in a list.
type Listed struct {
	Line int
	Name string // what stands beside an id, or ""
	ID   identity.ID
	// Contact is the user's name for ID that the line has, or "".
	Contact string
}

// ReadList reads people from a file that has one entry a line, or a table whose header has an id column.
// The error gives the number of each line that fits neither form. No error repeats a secret.
func (b Book) ReadList(path string) ([]Listed, error) {
	if isSecret(path) {
		return nil, fault.Usage.Errorf("that is a secret, not the name of a file: keep it private")
	}
	text, err := textfile.Read(path, maxListBytes)
	if err != nil {
		return nil, err
	}
	people, err := b.parseList(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", printable.Text(path), err)
	}
	return people, nil
}

func (b Book) parseList(text string) ([]Listed, error) {
	lines, err := readLines(text, b.Contacts)
	if err != nil {
		return nil, err
	}
	t, err := readTable(lines)
	if err != nil {
		return nil, err
	}
	var people []Listed
	var faults []error
	named := owners{}
	for _, r := range t.rows {
		found, err := b.readRow(t.header, r)
		if err == nil {
			err = named.claim(found)
		}
		if people = append(people, found...); err != nil {
			faults = append(faults, fmt.Errorf("line %d: %w", r.line, err))
		}
		if len(faults) == maxListFaults {
			break
		}
	}
	faults = append(b.checkTitles(t.titles, people), faults...)
	if len(people)+len(faults) == 0 {
		faults = append(faults, errors.New("it names nobody"))
	}
	if len(faults) > 0 {
		return nil, fault.WithHint(fault.Usage.Wrap(errors.Join(faults...)), listForms)
	}
	return people, nil
}

// readRow returns the people whom a row's entry stands for. Without a header of several columns, the entry is the whole line.
func (b Book) readRow(header, r row) ([]Listed, error) {
	if len(header.cells) < 2 {
		entry, err := b.loneEntry(r.cell(0))
		if err != nil {
			return nil, err
		}
		return b.readEntry(r.line, entry, "")
	}
	column := header.column(idHeadings...)
	entry := r.cell(column)
	if entry == "" {
		return nil, fmt.Errorf("it has nothing under %q", header.cell(column))
	} else if strings.HasPrefix(r.cell(0), "# ") {
		return nil, errCommentOrRow // a spreadsheet has put a comment in quotes
	}
	people, err := b.readEntry(r.line, entry, r.join(header.nameColumns()))
	if err != nil {
		return nil, err
	}
	// A heading says what a cell beside an id is. Any other cell may be meant as one more recipient.
	byID := hasID(entry)
	for at, cell := range r.cells {
		switch unheaded := header.cell(at) == ""; {
		case at == column || cell == "" || cell == entry:
		case hasID(cell):
			return nil, fmt.Errorf("it has an id that does not stand under %q", header.cell(column))
		case unheaded && !byID, (unheaded || !byID) && b.namesOthers(cell, people):
			return nil, fmt.Errorf("%.80q may be one more person: give each person a line", cell)
		}
	}
	return people, nil
}

// loneEntry returns a line without the quotes and the empty cells that a spreadsheet puts around one column.
func (b Book) loneEntry(line string) (string, error) {
	if _, known := b.Contacts[line]; known {
		return line, nil
	}
	entry := trim(strings.Trim(line, separators+" "))
	if cells := splitLine(entry, ','); len(cells) == 1 && entry[0] == '"' {
		return cells[0], nil
	}
	if unquoted := entry[strings.LastIndex(entry, `"`)+1:]; strings.ContainsAny(unquoted, separators) {
		return "", errors.New(`it has several cells, and no header above it has an "ID" column`)
	}
	return entry, nil
}

// nameAndID matches `Bob <id>` and `"Lee, Bob" <id>`.
var nameAndID = regexp.MustCompile(`^(?:"([^"<>]*)"\s*|([^"<>]*))<([^<>]*)>$`)

// remark matches a name that may really be a comment or a struck-out line: it has a #, or begins with neither a
// letter nor a digit.
var remark = regexp.MustCompile(`#|^[^\pL\pN]`)

// readEntry returns the people whom an id, a contact, a @group or "Name <id>" stands for. A table's row may give them a name.
func (b Book) readEntry(line int, entry, name string) (people []Listed, _ error) {
	_, isContact := b.Contacts[entry]
	label := ""
	if parts := nameAndID.FindStringSubmatch(entry); parts != nil && !isContact && hasID(parts[3]) {
		if remark.MatchString(trim(parts[2])) {
			return nil, errors.New(`is that a comment or a name? Start the line with # and a space, or write the name in quotes, as "Name" <id>`)
		}
		label, entry = trim(parts[1]+parts[2]), parts[3]
	}
	if name != "" && label != "" && !mentions(name, label) && !mentions(label, name) {
		return nil, fmt.Errorf("it has two names for one id, %.80q and %.80q", name, label)
	}
	if hasID(label) || !isContact && hasID(entry) && !looksLikeID(entry) {
		return nil, errors.New(`it has an id among other words: write the id alone, or as "Name <id>"`)
	}
	ids, err := b.Resolve(entry)
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		person := Listed{Line: line, ID: id, Contact: b.contactIn([]string{entry, name, label}, id)}
		if hasID(entry) {
			person.Name = cmp.Or(name, label)
		}
		people = append(people, person)
	}
	for _, name := range []string{name, label} {
		if b.namesOthers(name, people) || len(ids) == 1 && b.Contacts.hasOtherID(name, ids[0]) {
			return nil, fmt.Errorf("%.80q is already your name for someone other than the id beside it", name)
		}
	}
	return people, nil
}

// checkTitles refuses a line above the header that has an id, or a contact or @group whom the table leaves out.
func (b Book) checkTitles(titles []row, people []Listed) (faults []error) {
	names := b.Contacts.Names()
	for _, group := range b.Groups.Names() {
		names = append(names, GroupMark+group)
	}
	for _, title := range titles {
		text := title.cell(0)
		if hasID(text) {
			faults = append(faults, fmt.Errorf("line %d: it has an id, but is not below the header", title.line))
		} else if at := slices.IndexFunc(names, func(name string) bool { return mentions(text, name) && b.namesOthers(name, people) }); at >= 0 {
			faults = append(faults, fmt.Errorf("line %d: it names %.80q, but is not below the header", title.line, names[at]))
		}
	}
	return faults
}

// mentions reports whether text has name as whole words, in any case.
func mentions(text, name string) bool {
	spaced := func(text string) string {
		return " " + strings.Join(words(strings.ReplaceAll(strings.ToLower(text), GroupMark, " AT")), " ") + " "
	}
	return text == name || len(words(name)) > 0 && strings.Contains(spaced(text), spaced(name))
}

// namesOthers reports whether who is a contact or a @group that stands for someone who is not among people.
func (b Book) namesOthers(who string, people []Listed) bool {
	ids, err := b.Resolve(who)
	return err == nil && slices.ContainsFunc(ids, func(id identity.ID) bool {
		return !slices.ContainsFunc(people, func(person Listed) bool { return person.ID == id })
	})
}

// hasID reports whether text holds an id, or a mistyped one.
func hasID(text string) bool {
	_, err := identity.ParseID(text)
	return err == nil || slices.ContainsFunc(words(text), looksLikeID)
}

func (b Book) contactIn(words []string, id identity.ID) string {
	for _, word := range words {
		if word = composed(strings.TrimSpace(word)); b.Contacts[word] == id {
			return word
		}
	}
	return ""
}

// owners maps an id to the first name that a list gives it.
type owners map[identity.ID]Listed

// claim refuses an id that has another name in the list: one of the two people would get nothing.
func (o owners) claim(people []Listed) error {
	for _, person := range people {
		switch first, named := o[person.ID]; {
		case person.Name == "":
		case !named:
			o[person.ID] = person
		case !strings.EqualFold(first.Name, person.Name):
			return fmt.Errorf("%.80q has the same id as %.80q on line %d", person.Name, first.Name, first.Line)
		}
	}
	return nil
}
