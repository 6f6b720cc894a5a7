package dest

// An update deletes only a file that it replaces, and whose bytes it has seen to be an earlier version's. All else
// that gives way is moved to a folder beside the package. So no note, time or guess can cost the user a file.

import (
	"context"
	"path/filepath"
	"slices"
	"sync"

	"baton/internal/core/delivery"
	"baton/internal/core/filesum"
	"baton/internal/core/listing"
)

// A Version is what the user's home knows of one version of the package.
type Version struct {
	ID      delivery.ID
	Listing *listing.Listing
	Sums    filesum.ByEntry // of the files that were verified
	Signed  bool            // the user has received all of it
}

// A Series says that a package is a later version.
type Series struct {
	This    *Version   // its Sums must cover the wanted files by the time of the commit
	Earlier []*Version // those that the home knows, the latest first
	Later   []*Version // likewise; a user who goes back may replace their files, but removes none
}

func (v *Version) state(i int) state { return stateOf(v.Listing, v.Sums, i) }

// differs reports whether entry i is unlike an entry of another version. Without both sums it goes by the times.
func (v *Version) differs(i int, other *Version, at int) bool {
	a, b := v.state(i), other.state(at)
	if a.Summed && b.Summed {
		return !a.resembles(b) || a.Sum != b.Sum
	}
	return !a.resembles(b) || a.ModTime != b.ModTime
}

// An ancestor is an earlier version, as it fits the tree under the final name.
type ancestor struct {
	*Version
	entryAt []int // for each entry of the package, the ancestor's entry at that place, or -1
	cut     []int // its entries that the package lacks, and that are there with their kind, size and symlink target
}

// nameOf returns where entry i of some version lies in the destination. Each version may have another top name.
func (d *Dest) nameOf(l *listing.Listing, i int) string {
	return filepath.Join(d.listing.Name, filepath.FromSlash(l.Inner(i)))
}

// prove returns the states of those conflicts that an update may replace, since an earlier version had them there.
func (d *Dest) prove(ctx context.Context, found findings, how scrutiny) (map[int]*state, error) {
	var conflicts []int
	for i, f := range found {
		if d.consent.Update && f >= otherContent && !d.consent.names(i) {
			conflicts = append(conflicts, i)
		}
	}
	var mu sync.Mutex
	proved, keepsTimes := map[int]*state{}, sync.OnceValue(d.keepsTimes)
	return proved, eachOf(ctx, conflicts, func(i int) error {
		var sent []state
		for _, a := range slices.Concat(d.ancestors, d.successors) {
			if at := a.entryAt[i]; at >= 0 {
				sent = append(sent, a.state(at))
			}
		}
		now, like, err := d.recognize(ctx, d.nameOf(d.listing, i), how, sent)
		if like == SameSize && !keepsTimes() {
			like = SameMarks
		}
		if verdict := d.rules().Judge(Case{Like: like}); now != nil && verdict != Refuse {
			mu.Lock()
			defer mu.Unlock()
			now.Summed, proved[i] = verdict == Delete, now // see [step.isProved]
		}
		return err
	})
}

// keepsTimes reports whether some file still has the time that an earlier version gave it. A plain copy of a folder
// has none, and there another time is no sign of an edit.
func (d *Dest) keepsTimes() bool {
	for _, a := range slices.Concat(d.ancestors, d.successors) {
		for i, at := range a.entryAt {
			if at >= 0 && a.Listing.Entries[at].Kind == listing.File {
				if now, err := d.area.stateAt(d.nameOf(d.listing, i), d.clock); err == nil && now.hasTimeOf(a.state(at)) {
					return true
				}
			}
		}
	}
	return false
}

// rules never need the old files, since all new ones are staged before the first move.
func (d *Dest) rules() Rules {
	return Rules{Consent: d.consent, Whole: d.only.All(), Signed: d.series != nil && d.series.This.Signed}
}

// recognize returns what is under a name, and how like it is to the likest of some states. It returns nil for [Unlike].
func (d *Dest) recognize(ctx context.Context, name string, how scrutiny, sent []state) (*state, Likeness, error) {
	summed := slices.DeleteFunc(slices.Clone(sent), func(s state) bool { return !s.Summed })
	if now, err := d.area.match(ctx, name, d.clock, how, summed...); err != nil {
		return nil, Unlike, err
	} else if now != nil && now.Summed {
		return now, SameBytes, nil
	} else if now != nil {
		return now, SameMarks, nil
	}
	now, err := d.area.stateAt(name, d.clock)
	sized := slices.DeleteFunc(slices.Clone(sent), func(s state) bool { return err != nil || s.Summed || !s.resembles(now) })
	if len(sized) == 0 {
		return nil, Unlike, nil
	} else if slices.ContainsFunc(sized, now.hasTimeOf) {
		return &now, SameMarks, nil
	}
	return &now, SameSize, nil
}
