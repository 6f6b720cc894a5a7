package home

import (
	"encoding/csv"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"baton/internal/core/fault"
)

const (
	separators = ",;\t|"
	maxTitles  = 50 // lines above a header
)

// The headings of a table's columns, in lower case and without spaces. If a header has several from one list, the
// earliest in the list is used.
var (
	idHeadings   = []string{"batonid", "baton", "recipientid", "publickey", "identity", "id", "ids", "key", "userid", "contactid"}
	nameHeadings = []string{"name", "names", "fullname", "displayname", "contactname", "recipientname", "contact", "contacts", "recipient", "recipients", "who", "to", "person", "user", "username",
		"nom", "nombre", "nome", "naam", "namn", "navn", "nimi", "名前", "氏名", "姓名", "이름", "имя"}
)

// A row is a line of a list that is not blank. Outside a table of several columns, its only cell is the whole line.
type row struct {
	line  int
	cells []string
}

// A table is a list cut into rows. One that has no header has no titles either.
type table struct {
	titles []row
	header row
	rows   []row
}

// comment matches a comment, Excel's note of the separator, or a chat's code fence.
// "#1" and "#," start the rows and the header of a numbered table.
var comment = regexp.MustCompile("^(#($|[^0-9,;|\t])|\"?sep=.?\"?[,;|]*$|```[a-z]{0,16}$)")

var errCommentOrRow = errors.New("is that a comment or a row? Start the line with # and a space, or give the row another name")

// readLines returns the lines of text, with comments made blank. A contact's name is no comment.
func readLines(text string, contacts Contacts) ([]string, error) {
	if strings.ContainsRune(text, 0) {
		return nil, fault.WithHint(fault.Usage.Errorf("it is not text"), "save it as CSV UTF-8")
	}
	lines := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n", "\u0085", "\n", "\u2028", "\n", "\u2029", "\n").Replace(composed(text)), "\n")
	for i, line := range lines {
		if isSecret(line) {
			return nil, fault.Usage.Errorf("line %d: that is a secret, not an id: keep it private, and share what `baton id` prints", i+1)
		}
		line = trim(line)
		if _, isContact := contacts[line]; isContact || !comment.MatchString(line) {
			continue
		}
		// A spreadsheet writes "#N/A" for a name that it has not found, and "########" for a date that does not fit.
		if rest := strings.TrimLeft(line, "#"); rest != line && (rest == trim(rest) || rest[0] == '\t') && (strings.ContainsAny(rest, separators) || hasID(rest)) {
			return nil, fault.Usage.Errorf("line %d: %w", i+1, errCommentOrRow)
		}
		lines[i] = ""
	}
	return lines, nil
}

// readTable takes the first line with a heading for ids as the header. If the next line has headings for ids and names, the first was a title.
func readTable(lines []string) (t table, err error) {
	var filled []row
	for i, line := range lines {
		if strings.ContainsFunc(line, isText) {
			filled = append(filled, row{i + 1, []string{trim(line)}})
		}
	}
	var separator rune
	for i, r := range filled[:min(len(filled), maxTitles+1)] {
		cells, cutAt := headings(lines[r.line-1])
		if next := (row{r.line, cells}); cells != nil && (t.header.cells == nil || next.join(next.nameColumns()) != "") {
			t, separator = table{filled[:i:i], next, filled[i+1:]}, cutAt
		} else if t.header.cells != nil {
			break
		}
	}
	switch len(t.header.cells) {
	case 0:
		return table{rows: filled}, nil
	case 1:
		t.titles = append(t.titles, t.header) // it may be a contact's name
	default:
		at := t.header.column(idHeadings...)
		if heading := t.header.cell(at); (row{cells: t.header.cells[at+1:]}).column(plain(heading)) >= 0 {
			return t, fault.Usage.Errorf("line %d: two columns are headed %q: put everyone in one of them", t.header.line, heading)
		}
		t.rows, err = readRows(lines, t.header.line, separator)
	}
	t.rows = slices.DeleteFunc(t.rows, func(r row) bool { return slices.Equal(r.cells, t.header.cells) }) // the header repeats where two exports were joined
	return t, err
}

// headings returns the cells of a header and their separator, or nil if the line is no header.
func headings(line string) (cells []string, separator rune) {
	for _, candidate := range separators {
		if r := (row{cells: splitLine(line, candidate)}); len(r.cells) > len(cells) && r.column(idHeadings...) >= 0 && !hasID(line) {
			cells, separator = r.cells, candidate
		}
	}
	return cells, separator
}

// readRows returns the rows below a line.
func readRows(lines []string, below int, separator rune) (rows []row, _ error) {
	reader := newReader(strings.Join(lines[below:], "\n"), separator)
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fault.Usage.Errorf("line %d: a quotation mark is not closed, or stands inside a cell", below+bad.StartLine)
		} else if err != nil {
			return nil, err
		}
		if line, _ := reader.FieldPos(0); strings.ContainsFunc(strings.Join(cells, ""), isText) {
			rows = append(rows, row{below + line, trimAll(cells)})
		}
	}
}

// splitLine returns a line's cells, or nil if its quotation marks are not those of CSV.
func splitLine(line string, separator rune) []string {
	cells, err := newReader(line, separator).Read()
	if err != nil {
		return nil
	}
	return trimAll(cells)
}

func newReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return reader
}

func isInvisible(r rune) bool { return unicode.Is(unicode.Cf, r) }

// isText is false for the characters that make up empty rows, ruled lines and end-of-file marks.
func isText(r rune) bool {
	return !unicode.IsControl(r) && !unicode.IsSpace(r) && !isInvisible(r) && !strings.ContainsRune(`-=:_"`+separators, r)
}

func trim(cell string) string {
	return strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || isInvisible(r) })
}

func trimAll(cells []string) []string {
	for i := range cells {
		cells[i] = trim(cells[i])
	}
	return cells
}

func words(cell string) []string {
	return strings.FieldsFunc(cell, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !isInvisible(r) })
}

// plain returns a heading without its spaces and marks.
func plain(cell string) string { return strings.Join(words(cell), "") }

// column returns the index of the cell with the first of headings that r has, or -1.
func (r row) column(headings ...string) int {
	for _, heading := range headings {
		at := slices.IndexFunc(r.cells, func(cell string) bool { return strings.EqualFold(plain(cell), heading) })
		if at >= 0 {
			return at
		}
	}
	return -1
}

func (r row) cell(column int) string {
	if column < 0 || column >= len(r.cells) {
		return ""
	}
	return r.cells[column]
}

// nameColumns returns the columns that the header r has for a name, or for its parts.
func (r row) nameColumns() []int {
	if whole := r.column(nameHeadings...); whole >= 0 {
		return []int{whole}
	}
	return []int{r.column("firstname", "givenname"), r.column("lastname", "familyname", "surname")}
}

// join returns the cells in columns, with spaces between them.
func (r row) join(columns []int) (text string) {
	for _, column := range columns {
		text += " " + r.cell(column)
	}
	return trim(text)
}
