package dest

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
)

// A Difference is ranges of the contents that were checked as one, and of which at least one byte is wrong.
type Difference []Range

// Conflicts returns an error, never nil, that names the files with wrong bytes, or narrows them down as far as it can.
func (v *View) Conflicts(wrong []Difference) error {
	_, err := v.describe(wrong)
	return err
}

// describe returns an error that lists the files that differ, or the likeliest to, and returns those files.
func (v *View) describe(wrong []Difference) (entries []int, _ error) {
	certain := v.suspects(wrong)
	var sure tree.Problems
	var unsure []int
	for _, i := range slices.Sorted(maps.Keys(certain)) {
		if certain[i] {
			entries = append(entries, i)
			sure.Add(v.tree.Path(i), "has other content")
		} else {
			unsure = append(unsure, i)
		}
	}
	heading := printable.Text(v.tree.Path(0)) + " differs from what was sent"
	err := sure.Err(heading)
	if err == nil {
		err = fault.Local.Errorf("%s", heading)
	}
	likeliest, doubts := v.describeUnsure(unsure)
	return slices.Sorted(slices.Values(append(entries, likeliest...))), errors.Join(err, doubts)
}

func (v *View) suspects(wrong []Difference) map[int]bool { return Suspects(v.layout, v.only, wrong) }

// Suspects returns the wanted files in the differences, and for each whether it is certainly wrong, being the only file
// in some difference.
func Suspects(layout listing.Layout, only listing.Selection, wrong []Difference) (certain map[int]bool) {
	certain = map[int]bool{}
	for _, difference := range wrong {
		files := map[int]bool{}
		for _, r := range difference {
			for span := range layout.Spans(r) {
				if only.Has(span.Entry) {
					files[span.Entry] = true
				}
			}
		}
		for i := range files {
			certain[i] = certain[i] || len(files) == 1
		}
	}
	return certain
}

// describeUnsure names the files that have another time than was sent, if that singles some out.
func (v *View) describeUnsure(unsure []int) (named []int, _ error) {
	defer v.tree.Release()
	var all, modified tree.Problems
	for _, i := range unsure {
		all.Add(v.tree.Path(i), "may differ")
		info, err := v.tree.Lstat(i)
		if err == nil && !sameTime(info.ModTime(), time.Unix(0, v.listing.Entries[i].ModTime)) {
			modified.Add(v.tree.Path(i), "may differ, and has another modification time than was sent")
			named = append(named, i)
		}
	}
	heading := fmt.Sprintf("hashes that fail cover %s in groups, so it can't be told which of those differ", english.Plural(len(unsure), "file", ""))
	if 0 < len(named) && len(named) < len(unsure) {
		return named, modified.Err(heading + "; the likeliest are")
	}
	return unsure, all.Err(heading)
}

// sameTime allows for a file system that keeps only whole seconds, or FAT's two.
func sameTime(stored, sent time.Time) bool {
	if stored.Nanosecond()%int(10*time.Millisecond) == 0 {
		return stored.Sub(sent).Abs() <= timeSlack
	}
	return stored.Sub(sent).Abs() < time.Millisecond
}
