package home

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/system/textfile"
)

const (
	maxListBytes  = 16 << 20
	maxListFaults = 20 // that an error shows
)

// A Listed is one person in a list.
type Listed struct {
	Line int
	Name string // what stands beside an id, or ""
	ID   identity.ID
	// Contact is the user's name for ID that the line has, or "".
	Contact string
}

// ReadList reads people from a text or CSV file; docs/guide.md has its forms.
// Below the header no line is passed over: it names people, or the error names
// the line. No error repeats a secret.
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

func (b Book) parseList(text string) (people []Listed, err error) {
	rows, err := readRows(text)
	if err != nil {
		return nil, err
	}
	header, rows := b.cutHeader(rows)
	rows = slices.DeleteFunc(rows, func(r row) bool { return slices.Equal(r.cells, header.cells) }) // two exports, joined
	names, owners := nameColumns(header, rows), owners{}
	unheaded := unheadedIDs(header, rows)
	var faults []error
	for _, r := range rows {
		ids, name, err := b.readRow(header, names, r)
		if err == nil {
			err = r.checkUnheaded(header, unheaded, name)
		}
		if err == nil {
			err = owners.claim(r.line, name, ids)
		}
		if err != nil && len(faults) < maxListFaults {
			faults = append(faults, fmt.Errorf("line %d: %w", r.line, err))
		}
		for _, id := range ids {
			people = append(people, Listed{r.line, name, id, b.contactIn(append([]string{name, r.join(names)}, r.cells...), id)})
		}
	}
	if len(people)+len(faults) == 0 {
		faults = append(faults, errors.New("it names nobody"))
	}
	if len(faults) > 0 {
		return nil, fault.WithHint(fault.Usage.Wrap(errors.Join(faults...)),
			`a line holds one person's id, a contact or a @group; start other lines with #, or put them above a header such as "name,id"`)
	}
	return people, nil
}

// cutHeader returns the best header above the first person, and the rows below it.
func (b Book) cutHeader(rows []row) (header row, below []row) {
	below = rows
	for i, r := range rows {
		if slices.ContainsFunc(r.cells, b.namesSomeone) {
			break
		} else if r.isHeader() && r.outranks(header, len(below) == len(rows)-i) {
			header, below = r, rows[i+1:]
		}
	}
	return header, below
}

func (b Book) namesSomeone(cell string) bool {
	ids, _, damaged := cutIDs(cell)
	_, unknown := b.Resolve(cell)
	return len(ids) > 0 || damaged != nil || unknown == nil
}

func (b Book) contactIn(words []string, id identity.ID) string {
	for _, word := range words {
		if word = composed(strings.TrimSpace(word)); b.Contacts[word] == id {
			return word
		}
	}
	return ""
}

func (b Book) readRow(header row, names []int, r row) (ids []identity.ID, name string, err error) {
	var others, besideIDs []string
	for _, cell := range r.cells {
		found, rest, err := cutIDs(cell)
		if err != nil {
			return nil, "", err
		}
		if ids = append(ids, found...); rest != "" {
			others = append(others, rest)
		}
		if len(found) > 0 {
			besideIDs = append(besideIDs, rest)
		}
	}
	_, name, _ = cutIDs(r.join(names))
	name = cmp.Or(name, firstName(besideIDs))
	switch hasHeader := header.cells != nil; {
	case hasHeader && len(ids) > 1 && len(header.cells) > 1:
		return nil, "", errors.New("it has more than one id")
	case slices.ContainsFunc(ids, func(id identity.ID) bool { return id != ids[0] }) && !r.listsIDs():
		return nil, "", errors.New("it has more than one id, and words that may say that one is not meant")
	case hasHeader && len(ids) > 0 && !r.hasIDInPlace(header):
		return nil, "", fmt.Errorf("its id does not stand under %q, and may be someone else's", header.cell(header.column(idHeadings...)))
	case r.hasIDInRemark(header):
		return nil, "", errors.New("its id stands in a remark, and may be someone else's")
	case len(ids) > 0 && header.headsTable():
		return ids, name, nil
	case len(ids) > 0:
		if !hasHeader && !isName(name) && r.join(names) != "" { // lines without a header may differ in their order
			name = firstName(others)
		}
		return ids, name, b.checkOnlyNames(append(others, r.firstWords()), ids)
	case len(header.cells) > 1:
		who := cmp.Or(r.cell(header.column(idHeadings...)), r.join(header.nameColumns()))
		if who == "" {
			return nil, "", errors.New("it has no id")
		}
		if err := b.checkAlone(header, who, others); err != nil {
			return nil, "", err
		}
		others = []string{who}
	}
	for _, who := range others {
		found, err := b.Resolve(who)
		if err != nil {
			return nil, "", err
		}
		ids = append(ids, found...)
	}
	return ids, "", nil
}

// checkAlone refuses a cell beside who that may be one more person, if the header may be only a title.
func (b Book) checkAlone(header row, who string, cells []string) error {
	for _, cell := range cells {
		if cell != who && !header.headsTable() && (header.filled() == 1 && isName(cell) || b.namesSomeone(cell)) {
			return fmt.Errorf(`%.80q may be one more person: give each person a line, or head the columns as in "name,role"`, cell)
		}
	}
	return nil
}

// hasIDInPlace reports whether r has an id under the heading for ids or beside its name, if a table has such a heading.
func (r row) hasIDInPlace(header row) bool {
	column := header.column(idHeadings...)
	return column < 0 || len(header.cells) == 1 || len(r.cells) == 1 || slices.ContainsFunc(append(header.nameColumns(), column), func(at int) bool {
		ids, rest, _ := cutIDs(r.cell(at))
		return len(ids) > 0 && (at == column || rest == "" || r.cell(column) == "" || strings.HasSuffix(r.cell(at), ">"))
	})
}

// unheadedIDs returns the columns that have ids, but for the names', in a table with no heading for ids.
func unheadedIDs(header row, rows []row) (columns []int) {
	if len(header.cells) < 2 || header.column(idHeadings...) >= 0 {
		return nil
	}
	for _, r := range rows {
		for at, cell := range r.cells {
			if ids, _, _ := cutIDs(cell); len(ids) > 0 && len(r.cells) > 1 && !slices.Contains(columns, at) && !slices.Contains(header.nameColumns(), at) {
				columns = append(columns, at)
			}
		}
	}
	return columns
}

// checkUnheaded refuses an id in one of those columns, unless that is the only one, and is plainly for the row's own id.
func (r row) checkUnheaded(header row, columns []int, name string) error {
	for _, at := range columns {
		ids, rest, _ := cutIDs(r.cell(at))
		inNotes := row{cells: []string{header.cell(at)}}.column(noteHeadings...) >= 0
		if len(ids) > 0 && len(r.cells) > 1 && (len(columns) > 1 || inNotes || rest != "" && !strings.EqualFold(rest, name)) {
			return fmt.Errorf(`its id stands under %q, and may be someone else's: no column is headed "id"`, header.cell(at))
		}
	}
	return nil
}

// nameColumns returns where a table has its names: under the headings for them,
// or with no header in the first column that has any. So a blank name stays blank, and the
// company beside it does not take its place.
func nameColumns(header row, rows []row) []int {
	if header.cells != nil {
		return header.nameColumns()
	}
	var found []int
	for _, r := range rows {
		at := slices.IndexFunc(r.cells, func(cell string) bool {
			_, rest, _ := cutIDs(cell)
			return isName(rest)
		})
		if at >= 0 && (found == nil || at < found[0]) {
			found = []int{at}
		}
	}
	return found
}

// owners maps an id to the first name that a list gives it.
type owners map[identity.ID]Listed

// claim refuses an id that has another name in the list: one of the two people
// would get nothing.
func (o owners) claim(line int, name string, ids []identity.ID) error {
	for _, id := range ids {
		switch first, named := o[id]; {
		case name == "":
		case !named:
			o[id] = Listed{Line: line, Name: name, ID: id}
		case !strings.EqualFold(first.Name, name):
			return fmt.Errorf("%.80q has the same id as %.80q on line %d", name, first.Name, first.Line)
		}
	}
	return nil
}

// checkOnlyNames refuses a cell beside an id that could be its name, or one more person.
func (b Book) checkOnlyNames(cells []string, ids []identity.ID) error {
	for _, cell := range cells {
		named, err := b.Resolve(cell)
		if err == nil && slices.ContainsFunc(named, func(id identity.ID) bool { return !slices.Contains(ids, id) }) {
			return fmt.Errorf("%q stands for someone other than the id beside it: give each person a line", cell)
		}
	}
	return nil
}

func firstName(cells []string) string {
	for _, cell := range cells {
		if isName(cell) {
			return cell
		}
	}
	return ""
}

func isName(cell string) bool { return strings.ContainsFunc(cell, unicode.IsLetter) }

// cutID matches what is left of an id whose end is cut off, and no word of a language.
var cutID = regexp.MustCompile(`^id[a-z]*[2-7][a-z2-7]*$`)

// address matches an e-mail address or a host's name.
var address = regexp.MustCompile(`[\w.+-]*(@|\w\.[a-z])[\w.@+-]*`)

func isCutID(word, cell string) bool {
	return len(word) >= shortestID/2 && cutID.MatchString(word) && strings.Contains(address.ReplaceAllString(cell, " "), word)
}

// cutIDs returns the ids in a cell such as "Bob <id…>", and the text around
// them. A word that is as long as an id must be one, unless it is a hash in hex.
func cutIDs(cell string) (ids []identity.ID, rest string, err error) {
	if id, err := identity.ParseID(cell); err == nil {
		return []identity.ID{id}, "", nil
	}
	rest = cell
	for _, word := range words(cell) {
		if len(word) < shortestID && !isCutID(word, cell) || strings.Trim(word, "0123456789abcdef") == "" || strings.ContainsFunc(word, isBeyondASCII) {
			continue
		}
		id, err := identity.ParseID(word)
		if err != nil {
			return nil, "", err
		}
		ids, rest = append(ids, id), strings.Trim(trim(strings.Replace(rest, word, "", 1)), ` <>()[]:=,;|-*"'`)
	}
	return ids, rest, nil
}

// isBeyondASCII tells the long words of scripts that use no spaces from ids.
func isBeyondASCII(r rune) bool { return r > unicode.MaxASCII && !isInvisible(r) }

// Import adds the people who have a name as contacts, and returns those that
// are new. A name loses its commas, which part recipients.
func (c Contacts) Import(people []Listed) (added []Listed, err error) {
	lines := map[string]int{}
	for _, person := range people {
		person.Name = strings.Join(strings.Fields(strings.ReplaceAll(person.Name, ",", " ")), " ")
		if old, known := c[person.Name]; known && old == person.ID || person.Name == "" && c.NameOf(person.ID) != "" {
			continue
		}
		switch earlier := lines[person.Name]; {
		case earlier > 0:
			err = fault.Usage.Errorf("%q has another id on line %d", person.Name, earlier)
		case person.Name == "":
			err = fault.WithHint(fault.Usage.Errorf("the id has no name beside it: the list has no Name column, or that is blank here"),
				`give each id a name; under a header, the names' column must be headed "Name"`)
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
