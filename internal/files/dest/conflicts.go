package dest

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
)

const overwriteHint = "receive into another folder, move these away, or replace them with --overwrite"

const fewDoubts = 5

// Consent says what the user allows to happen to files that are already under the package's name.
type Consent struct {
	Overwrite bool  // any file or symlink that is in the way may be replaced
	Replace   []int // these entries may be replaced, by their index in the listing
	AddBeside bool  // the package may join a folder that has other files; all the others imply it
	Update    bool  // what an earlier version had may be replaced, or removed if this version lacks it
}

// ForUpdate returns what c means for a later version, which overwrites only the earlier versions.
func (c Consent) ForUpdate() Consent {
	c.Update, c.Overwrite = c.Update || c.Overwrite, false
	return c
}

func (c Consent) sorted() Consent {
	c.Replace = slices.Sorted(slices.Values(c.Replace))
	return c
}

// ReplacesAny reports whether anything may be replaced.
func (c Consent) ReplacesAny() bool { return c.Overwrite || c.Update || len(c.Replace) > 0 }

// replaces reports whether entry i may come to be replaced.
func (c Consent) replaces(i int) bool { return c.Update || c.names(i) }

// names reports whether entry i may be replaced whatever it holds.
func (c Consent) names(i int) bool {
	_, named := slices.BinarySearch(c.Replace, i)
	return c.Overwrite || named
}

// InTheWay is the error for existing files under the package's name that no [Consent] covers.
type InTheWay struct {
	error
	Entries []int // the entries that the message names or counts as in the way, or as in the way if their content differs
	Extra   int   // files and folders that are not in the package, and would stay; 0 if they were not counted
	Blocked bool  // a folder with things in it is where a file belongs, which no consent cures
}

func (e *InTheWay) Unwrap() error { return e.error }

// Conflicts returns the error for an existing tree with wrong bytes. It is never nil.
func (d *Dest) Conflicts(wrong []Difference) error {
	entries, err := d.final.describe(wrong)
	return &InTheWay{error: fault.WithHint(err, overwriteHint), Entries: entries}
}

// refuseConflicts lists everything in the way that may not be replaced, and sets d.proved. Before the download it
// goes by times, and afterwards by bytes.
func (d *Dest) refuseConflicts(ctx context.Context, found findings, how scrutiny) (err error) {
	if err := d.fitAncestors(ctx, found); err != nil {
		return err
	}
	if err := d.refuseMounts(found); err != nil {
		return err
	}
	if d.proved, err = d.prove(ctx, found, how); err != nil {
		return err
	}
	return d.refuseUnproved(ctx, found, how == byTime && !d.consent.Update)
}

func (d *Dest) refuseUnproved(ctx context.Context, found findings, uncompared bool) error {
	var problems tree.Problems
	refusal := &InTheWay{}
	for i, f := range found {
		switch {
		case f == isFullFolder:
			refusal.Blocked = true
		case f >= otherContent && !d.consent.names(i) && d.proved[i] == nil:
			refusal.Entries = append(refusal.Entries, i)
		default:
			continue
		}
		problems.Add(d.final.tree.Path(i), f.describe(&d.listing.Entries[i]))
	}
	heading := "these are in the way, and nothing was changed"
	if d.consent.Update && !refusal.Blocked {
		heading = "these are in the way and can't be shown to be another version's, so nothing was changed"
	}
	conflicts := problems.Err(heading)
	extra, err := d.foreignFiles(ctx, found)
	if err != nil {
		return err
	}
	if refusal.Extra = len(extra); conflicts == nil && len(extra) == 0 {
		return nil
	}
	refusal.error = d.explain(conflicts, extra, refusal.Blocked)
	if conflicts != nil && uncompared {
		doubtful, err := d.doubts(found)
		refusal.Entries = slices.Sorted(slices.Values(append(refusal.Entries, doubtful...)))
		refusal.error = errors.Join(refusal.error, err)
	}
	return refusal
}

func (d *Dest) explain(conflicts error, extra []string, blocked bool) error {
	if conflicts == nil {
		err := fault.Local.Errorf("%s is in the way: it holds files that are not in the package, such as %s",
			printable.Text(d.final.tree.Path(0)), printable.Text(extra[0]))
		return fault.WithHint(err, "receive into another folder, or add the package to this one with --add-beside")
	}
	if len(extra) > 0 {
		conflicts = fmt.Errorf("%w\nthe folder also holds %s not in the package, such as %s",
			conflicts, english.Plural(len(extra), "file that is", "files that are"), printable.Text(extra[0]))
	}
	if blocked {
		return fault.WithHint(conflicts, "receive into another folder, or move these away")
	}
	return fault.WithHint(conflicts, overwriteHint)
}

// doubts returns the existing files that have the right size, and an error that names them. Until the content has
// arrived they are no reason to refuse, but any of them may become one, so a consent must cover them. A long list
// would bury the real conflicts, so then they are only counted.
func (d *Dest) doubts(found findings) (doubtful []int, _ error) {
	var doubts tree.Problems
	for i, f := range found {
		if f == alike && d.listing.Entries[i].Size > 0 && !d.consent.replaces(i) {
			doubts.Add(d.final.tree.Path(i), "has the right size")
			doubtful = append(doubtful, i)
		}
	}
	if len(doubtful) > fewDoubts {
		return doubtful, fmt.Errorf("%d other files have the right size, and are in the way too if their content differs", len(doubtful))
	}
	return doubtful, doubts.Err("these are in the way too if their content differs")
}

// foreignFiles returns the foreign files that keep a package from being merged into an existing folder, which may be
// something else by the same name. The sender picks that name, and it could be ".ssh", or last week's "reel1".
func (d *Dest) foreignFiles(ctx context.Context, found findings) ([]string, error) {
	if d.consent.AddBeside || d.consent.ReplacesAny() || found[0] != alike || d.listing.Entries[0].Kind != listing.Folder || found.complete() {
		return nil, nil
	}
	return d.final.extra(ctx, found.isAlike, listing.Selection{})
}

// Extra returns the paths under the committed package's name that it does not have, as [View.Extra] does.
func (d *Dest) Extra(ctx context.Context) ([]string, error) {
	if d.present[0] == absent { // it was staged whole
		return nil, nil
	}
	return d.final.Extra(ctx)
}
