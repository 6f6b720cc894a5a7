package sender

// This file compares a new version with the one that it replaces, before anything is uploaded.

import (
	"fmt"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/home/memo"
)

// nameLeftOut names those recipients of replaced whom the command leaves out, other than the revoked.
func (s *send) nameLeftOut(replaced *record.Record) {
	heirs, to := heirsOf(replaced), s.addressees().with(s.Later)
	var out Addressees
	for _, p := range heirs.except(Addressees{To: to.ids()}).people() {
		if line, _ := replaced.Recipient(p.id); !to.hasHouse(line.Link) && !hasHouse(to.Links, p.team) {
			out.add(p)
		}
	}
	for _, name := range heirs.Links {
		if !to.hasHouse(name) {
			out.Links = append(out.Links, name)
		}
	}
	if out = out.without(out.within(s.versions.barred())); !out.empty() {
		s.Progress.Warn("the new version is not for " + out.describe(s.Home) + ", whom you have not named; `baton add` gives it to them too")
	}
}

// A comparison is what a new version does to the files of the one that it replaces.
type comparison struct {
	warnings  []string // the last has the files that are removed and added
	lacksMost bool
}

func (s *send) compareWith(replaced *record.Record) (c comparison) {
	if s.Compared {
		return c
	}
	now, then := s.source.Listing(), memo.Files(s.Home, replaced.ID)
	if then == nil {
		const blind = "these files can't be compared with the earlier version's, of which this home has no list"
		return comparison{[]string{blind}, 2*now.ContentBytes() < replaced.Whole().ContentBytes}
	}
	if then.Name != now.Name {
		c.warnings = []string{fmt.Sprintf(`this version is named "%s", and the earlier one "%s", so recipients get it beside their copy`, printable.Text(now.Name), printable.Text(then.Name))}
	}
	d := listing.Compare(then, now)
	if changes := describeDifference(d, then, now); changes != "" {
		c.warnings = append(c.warnings, changes)
	}
	c.lacksMost = d.RemovesMost(then)
	return c
}

// overridesRevocations reports whether Again lets revoked people in. It does not if it is needed for the files, since
// one answer must not settle two questions.
func (s *send) overridesRevocations() bool { return s.Again && !s.compared.lacksMost }

// checkFiles says which files the new version removes and adds. It refuses one that has lost most of the earlier
// version, since an update takes the missing files out of each recipient's folder.
func (s *send) checkFiles() error {
	if c := s.compared; c.lacksMost && !s.Again {
		return fault.WithHint(fault.Usage.Errorf("%s lacks most of delivery %s; %s", printable.Text(s.Path), s.Replaces.Short(), c.warnings[len(c.warnings)-1]),
			"a new version is the whole package, also with --changes-only, so send the folder with all its files; to send it as it is, add --again")
	}
	for _, warning := range s.compared.warnings {
		s.Progress.Warn(warning)
	}
	return nil
}

// describeDifference returns "" if no file is removed, emptied or added.
func describeDifference(d listing.Difference, then, now *listing.Listing) string {
	var clauses []string
	if n := len(d.Removed.Entries); n > 0 {
		clauses = append(clauses, fmt.Sprintf("lacks %d of the earlier one's files: %s", n, firstPaths(then, d.Removed)))
	}
	if len(d.Emptied.Entries) > 0 {
		clauses = append(clauses, "has no data any more in "+firstPaths(then, d.Emptied))
	}
	if n := len(d.Added.Entries); n == 1 {
		clauses = append(clauses, "adds 1 file: "+firstPaths(now, d.Added))
	} else if n > 1 {
		clauses = append(clauses, fmt.Sprintf("adds %d files: %s", n, firstPaths(now, d.Added)))
	}
	if len(clauses) == 0 {
		return ""
	}
	return "this version " + strings.Join(clauses, "; and it ")
}

func firstPaths(l *listing.Listing, s listing.Subset) string {
	const shown = 5
	var paths []string
	for _, i := range s.Entries[:min(len(s.Entries), shown)] {
		if i == 0 {
			paths = append(paths, l.Name)
		} else {
			paths = append(paths, l.Inner(i))
		}
	}
	text := printable.Text(strings.Join(paths, ", "))
	if more := len(s.Entries) - shown; more > 0 {
		text += fmt.Sprintf(" and %d more", more)
	}
	return text
}
