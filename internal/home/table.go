package home

import (
	"cmp"
	"encoding/csv"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
)

// A row is a line of a list that is not blank.
type row struct {
	line  int
	cells []string
}

// remark matches a comment, Excel's note of the separator, or a chat's code fence.
// "#1" and "#," start the rows and the header of a numbered table.
var remark = regexp.MustCompile("^(#($|[^0-9,;|\t])|sep=|```)")

// mayBeRow reports whether a remark such as "#N/A;ID" has cells or an id, and no space after its mark.
func mayBeRow(line string) bool {
	text := strings.TrimLeft(line, "#")
	isID := func(word string) bool {
		_, err := identity.ParseID(word)
		return err == nil
	}
	return text != line && text == trim(text) && (strings.ContainsAny(text, ",;|\t") || slices.ContainsFunc(words(text), isID))
}

// readRows cuts text into rows of trimmed cells. It leaves out comments.
func readRows(text string) (rows []row, err error) {
	if strings.ContainsRune(text, 0) {
		return nil, fault.WithHint(fault.Usage.Errorf("it is not text"), "save it as CSV UTF-8")
	}
	lines := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n")
	for i, line := range lines {
		if isSecret(line) {
			return nil, fault.Usage.Errorf("line %d: that is a secret, not an id: keep it private, and share what `baton id` prints", i+1)
		}
		if line = trim(line); remark.MatchString(line) {
			if mayBeRow(line) {
				return nil, fault.Usage.Errorf("line %d: is that a comment or a row? Put a space after the #, or give the row another name", i+1)
			}
			lines[i] = ""
		}
	}
	reader := csv.NewReader(strings.NewReader(strings.Join(lines, "\n")))
	reader.Comma, reader.FieldsPerRecord = separator(lines), -1
	reader.TrimLeadingSpace = reader.Comma != '\t'
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fault.Usage.Errorf("line %d: a quotation mark is not closed, or stands inside a cell", bad.StartLine)
		} else if err != nil {
			return nil, err
		}
		for i := range cells {
			cells[i] = composed(trim(cells[i]))
		}
		if line, _ := reader.FieldPos(0); strings.ContainsFunc(strings.Join(cells, ""), isText) {
			rows = append(rows, row{line, cells})
		}
	}
}

// separator returns the one that most lines have.
func separator(lines []string) rune {
	count := func(separator rune) (n int) {
		for _, line := range lines {
			if strings.ContainsRune(strings.TrimSpace(line), separator) {
				n++
			}
		}
		return n
	}
	return slices.MaxFunc([]rune("\t;|,"), func(a, b rune) int { return cmp.Compare(count(a), count(b)) })
}

func isInvisible(r rune) bool { return unicode.Is(unicode.Cf, r) }

// isText is false for what rules and end-of-file marks are made of.
func isText(r rune) bool { return !unicode.IsControl(r) && !strings.ContainsRune("-=:_ ", r) }

func trim(cell string) string {
	return strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || isInvisible(r) })
}

func words(cell string) []string {
	return strings.FieldsFunc(cell, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !isInvisible(r) })
}

// The headings that make a row the header, in lower case and without spaces.
var (
	idHeadings   = []string{"batonid", "baton", "recipientid", "publickey", "identity", "id", "ids", "key", "userid", "contactid"}
	nameHeadings = []string{"name", "names", "fullname", "displayname", "contactname", "recipientname", "contact", "contacts", "recipient", "recipients", "who", "to", "person", "user", "username",
		"nom", "nombre", "nome", "naam", "namn", "navn", "nimi", "名前", "氏名", "姓名", "이름", "имя"}
)

// roleHeadings are those that a person's row may have too, as its type or role.
var roleHeadings = []string{"contact", "contacts", "recipient", "recipients", "who", "to", "person", "user", "key"}

// noteHeadings are those of a column whose ids may be anybody's.
var noteHeadings = []string{"note", "notes", "comment", "comments", "remark", "remarks"}

// column returns the index of the cell with the first of headings that r has, or -1.
func (r row) column(headings ...string) int {
	for _, heading := range headings {
		at := slices.IndexFunc(r.cells, func(cell string) bool { return strings.EqualFold(strings.Join(words(cell), ""), heading) })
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

func (r row) isHeader() bool { return r.column(idHeadings...) >= 0 || r.column(nameHeadings...) >= 0 }

// isPlainHeader reports whether r has a heading that is no role.
func (r row) isPlainHeader() bool {
	return slices.ContainsFunc(r.cells, func(cell string) bool {
		alone := row{cells: []string{cell}}
		return alone.isHeader() && alone.column(roleHeadings...) < 0
	})
}

func (r row) headsNamesAndIDs() bool { return r.column(idHeadings...) >= 0 && len(r.nameColumns()) > 0 }

// headsTable reports whether the header r surely has columns, unlike ",Recipients," or "Recipients, reel 2".
func (r row) headsTable() bool { return r.filled() > 1 && (r.isPlainHeader() || r.headsNamesAndIDs()) }

// filled counts the cells that are not blank.
func (r row) filled() int {
	return len(slices.DeleteFunc(slices.Clone(r.cells), func(cell string) bool { return cell == "" }))
}

// outranks reports whether r is the header, and above only a title. Or else r is a person's row that has a word such as "contact".
// A header for names and ids that has rows below it stays, since they may be people who have no id yet.
func (r row) outranks(above row, adjacent bool) bool {
	both, filled := row.headsNamesAndIDs, row.filled
	switch {
	case slices.Equal(r.cells, above.cells), both(above) && !adjacent:
		return false
	case !both(r) && !r.isPlainHeader() && (filled(above) > 1 || above.isPlainHeader()):
		return false
	}
	first := r
	first.cells = r.cells[:min(len(r.cells), 1)]
	return both(r) || !both(above) && (filled(r) > filled(above) || first.isHeader() || r.column("id") >= 0)
}

// nameColumns returns the columns that the header r has for a name, or for its parts.
func (r row) nameColumns() []int {
	if whole := r.column(nameHeadings...); whole >= 0 {
		return []int{whole}
	}
	parts := []int{r.column("firstname", "givenname"), r.column("lastname", "familyname", "surname")}
	return slices.DeleteFunc(parts, func(column int) bool { return column < 0 })
}

// join returns the cells in columns, with spaces between them.
func (r row) join(columns []int) (text string) {
	for _, column := range columns {
		text += " " + r.cell(column)
	}
	return trim(text)
}
