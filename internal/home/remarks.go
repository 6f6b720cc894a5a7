package home

import (
	"regexp"
	"slices"
	"strings"

	"baton/internal/core/identity"
)

// These match text that has a NUL for each id.
var (
	// idList matches "Crew: id id" and "Ann <id>; Cc: Ben <id>, id".
	idList = regexp.MustCompile(`^([^\x00]*:)?((<\x00>|[\x00\s,;|*'-])*|(((\s*(?i:to|b?cc):)?[^\x00#:]*<\x00>|[\s,;|]*\x00)\s*([,;|]|$))+[\s,;|]*)$`)
	// idLabel matches the words in "Ann (baton id: id)", which are any heading for ids.
	idLabel = regexp.MustCompile(`(?i)\b((baton|recipient|public|user|contact)\W?)?(` + strings.Join(idHeadings, "|") + `)\b[^\pL\d\x00#()\[\]]*\x00`)
	// aside matches what says nothing of an id: "(grade)", "#2", and a tag that ends a cell or stands before "<id>".
	aside = regexp.MustCompile(`[(\[][^)\]\x00]*[)\]]|#\d+[\s:.]|#[^\s,\x00]*(,)|#[^\s,\x00]+\s*(<\x00)`)
	// idInRemark matches "ann # was id", "Ann (ask id)" and "Ann - ask id".
	idInRemark = regexp.MustCompile(`(#|[^:]//).*\x00|[(\[][^)\]]*(\pL[^)\]]*\x00|\x00[^)\]]*\pL)|\pL[^,\x00]*(` + nameEnd.String() + `)[^,\x00]*\pL\s+\x00`)
	// nameEnd matches the punctuation after which words are no longer a name.
	nameEnd = regexp.MustCompile(`\s-|[–—:;=]|#\D`)
)

// listsIDs reports whether r has several ids as equals.
func (r row) listsIDs() bool { return idList.MatchString(markIDs(r.cells)) }

// hasIDInRemark reports whether more than a name leads up to an id. In a table each cell
// speaks for itself. Elsewhere a remark runs to the end of the line, whatever commas it has.
func (r row) hasIDInRemark(header row) bool {
	line := markIDs(r.cells)
	if !header.headsTable() {
		return idInRemark.MatchString(bare(line))
	}
	return strings.HasPrefix(line, "# ") && strings.Contains(line, "\x00") || r.hasOtherNameAtID(header) ||
		slices.ContainsFunc(r.cells, func(cell string) bool { return idInRemark.MatchString(bare(markIDs([]string{cell}))) })
}

// hasOtherNameAtID reports whether the cell for the id has words before that which are not the row's name.
func (r row) hasOtherNameAtID(header row) bool {
	lead, _, found := strings.Cut(bare(markIDs([]string{r.cell(header.column(idHeadings...))})), "\x00")
	said, name := words(strings.ToLower(lead)), words(strings.ToLower(r.join(header.nameColumns())))
	return found && len(said) > 0 && len(name) > 0 && !slices.Contains(name, said[0])
}

// firstWords returns what r begins with, up to where a name would end.
func (r row) firstWords() string { return trim(nameEnd.Split(firstName(r.cells)+" ", 2)[0]) }

// bare takes addresses, labels and asides out of text that has its ids marked.
func bare(text string) string {
	text = aside.ReplaceAllString(address.ReplaceAllString(text, ""), " $1$2")
	return idLabel.ReplaceAllString(text, "\x00")
}

// markIDs joins cells, with a NUL for each id.
func markIDs(cells []string) string {
	marked := slices.Clone(cells)
	for i, cell := range cells {
		for _, word := range append([]string{cell}, words(cell)...) {
			if _, err := identity.ParseID(word); err == nil {
				marked[i] = strings.Replace(marked[i], word, "\x00", 1)
			}
		}
	}
	return strings.Join(marked, ",")
}
