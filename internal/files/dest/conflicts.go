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

// InTheWay is the error for existing files under the package's name that no [Consent] covers.
type InTheWay struct {
	error
	Entries []int         // the entries that the message lists as in the way; it counts the end of a long list
	Stamps  map[int]Stamp // of those entries, for [Consent.Seen]
	Extra   int           // files and folders that are not in the package, and would stay; 0 if they were not counted
	Blocked bool          // a folder with things in it is where a file belongs, which no consent cures
}

func (e *InTheWay) Unwrap() error { return e.error }

// Conflicts returns the error for an existing tree with wrong bytes. It is never nil.
func (d *Dest) Conflicts(ctx context.Context, wrong []Difference) error {
	entries, err := d.final.describe(wrong)
	return d.stamped(ctx, &InTheWay{error: fault.WithHint(err, overwriteHint), Entries: entries})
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

// refuseUnproved also names the files that the user has given up on sight, if it refuses any. That consent ends with
// this run, so the next question must cover them again.
func (d *Dest) refuseUnproved(ctx context.Context, found findings, uncompared bool) error {
	changed, err := d.changedSinceConsent(ctx, found)
	if err != nil {
		return err
	}
	var problems tree.Problems
	var seen []int
	refusal := &InTheWay{}
	for i, f := range found {
		if f < otherContent {
			continue
		}
		what := f.describe(&d.listing.Entries[i])
		switch _, isNew := changed[i]; {
		case f == isFullFolder:
			refusal.Blocked, what = true, what+", and such a folder is never replaced"
		case isNew:
			refusal.Entries, what = append(refusal.Entries, i), "has changed since it was named"
		case d.proved[i] != nil || d.rules().Judge(Case{Named: d.consent.lasts(i)}) != Refuse:
			continue
		case d.consent.names(i):
			seen = append(seen, i)
			continue
		default:
			refusal.Entries = append(refusal.Entries, i)
		}
		problems.Add(d.final.tree.Path(i), what)
	}
	if len(refusal.Entries) > 0 {
		for _, i := range seen {
			problems.Add(d.final.tree.Path(i), found[i].describe(&d.listing.Entries[i]))
		}
		refusal.Entries = slices.Sorted(slices.Values(append(refusal.Entries, seen...)))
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
		refusal.error = errors.Join(refusal.error, d.doubts(found))
	}
	return d.stamped(ctx, refusal)
}

// stamped returns refusal with its stamps.
func (d *Dest) stamped(ctx context.Context, refusal *InTheWay) (err error) {
	if refusal.Stamps, err = d.lastingStamps(ctx, refusal.Entries); err != nil {
		return err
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

// doubts returns an error that names the existing files that have the right size, or nil. Until the content has
// arrived they are no reason to refuse, but any of them may become one. A long list would bury the real conflicts, so
// then they are only counted.
func (d *Dest) doubts(found findings) error {
	var doubts tree.Problems
	doubtful := d.filesThat(func(i int) bool { return found[i] == alike && !d.consent.replaces(i) })
	if len(doubtful) > fewDoubts {
		return fmt.Errorf("%d other files have the right size, and are in the way too if their content differs", len(doubtful))
	}
	for _, i := range doubtful {
		doubts.Add(d.final.tree.Path(i), "has the right size")
	}
	return doubts.Err("these are in the way too if their content differs")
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
