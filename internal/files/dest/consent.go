package dest

// To give up a file is to give up what it held at that moment, and not what the user has written there since.

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"baton/internal/core/digest"
	"baton/internal/core/listing"
	"baton/internal/files/tree"
)

// Consent says what the user allows to happen to files that are already under the package's name.
type Consent struct {
	Overwrite bool          // any file or symlink that is in the way may be replaced
	Replace   []int         // these entries may be replaced as [Open] finds them, by their index in the listing
	Seen      map[int]Stamp // these may be replaced as an earlier [InTheWay] has found them
	AddBeside bool          // the package may join a folder that has other files; all the others imply it
	Update    bool          // what an earlier version had may be replaced, or removed if this version lacks it

	opened map[int]Stamp // what Open has found of Replace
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
func (c Consent) ReplacesAny() bool {
	return c.Overwrite || c.Update || len(c.Replace)+len(c.Seen) > 0
}

// replaces reports whether entry i may come to be replaced.
func (c Consent) replaces(i int) bool { return c.Update || c.names(i) }

// names reports whether entry i may be replaced although it is no version's, unless it is [Dest.changedSinceConsent].
func (c Consent) names(i int) bool {
	_, seen := c.Seen[i]
	return seen || c.lasts(i)
}

// lasts reports whether the consent for entry i would hold for another run too.
func (c Consent) lasts(i int) bool {
	_, named := slices.BinarySearch(c.Replace, i)
	return c.Overwrite || named
}

// A Stamp stands for what one path has held. Unlike a [fingerprint], it means the same to another process. It goes by
// the file's size and times, since reading all that is in the way could take hours. Zero fits nothing.
type Stamp uint64

// stamp returns zero if nothing is under the name of entry i, or if that can't be examined.
func (d *Dest) stamp(i int) Stamp {
	name := d.nameOf(d.listing, i)
	info, err := d.area.dir.Lstat(name)
	if err != nil {
		return 0
	}
	kind := tree.KindOf(info.Mode())
	facts := fmt.Appendf(nil, "%q %d", d.final.tree.Path(i), kind)
	switch kind {
	case listing.File:
		change, info := d.clock.changeOf(d.area.dir, name, info)
		if facts = fmt.Append(facts, " ", info.Size(), info.ModTime().UnixNano()); d.clock.tells {
			facts = fmt.Append(facts, " ", change.Time, change.Count)
		}
	case listing.Symlink:
		target, err := d.area.dir.Readlink(name)
		if err != nil {
			return 0
		}
		facts = fmt.Append(facts, " ", target)
	}
	sum := digest.Sum("stamp", facts)
	return Stamp(binary.BigEndian.Uint64(sum[:]) | 1)
}

// stamps returns the stamps of some entries as they are now.
func (d *Dest) stamps(ctx context.Context, entries []int) (map[int]Stamp, error) {
	all := make([]Stamp, len(entries))
	err := tree.Each(ctx, len(entries), func(at int) error {
		all[at] = d.stamp(entries[at])
		return nil
	})
	byEntry := make(map[int]Stamp, len(entries))
	for at, i := range entries {
		byEntry[i] = all[at]
	}
	return byEntry, err
}

// lastingStamps is like [Dest.stamps], and returns once any further write would change them.
func (d *Dest) lastingStamps(ctx context.Context, entries []int) (map[int]Stamp, error) {
	stamps, err := d.stamps(ctx, entries)
	if err != nil || len(entries) == 0 {
		return stamps, err
	}
	return stamps, d.clock.awaitTick(ctx)
}

// changedSinceConsent returns the conflicts that the user has given up, but that hold something else by now.
func (d *Dest) changedSinceConsent(ctx context.Context, found findings) (map[int]Stamp, error) {
	c := &d.consent
	if c.Overwrite {
		return nil, nil //nolint:nilnil // no file has to stay as it was
	}
	if c.opened == nil {
		var err error
		if c.opened, err = d.lastingStamps(ctx, c.Replace); err != nil {
			return nil, err
		}
	}
	var given []int
	for i, f := range found {
		if f >= otherContent && c.names(i) {
			given = append(given, i)
		}
	}
	now, err := d.stamps(ctx, given)
	maps.DeleteFunc(now, func(i int, stamp Stamp) bool { return stamp != 0 && (stamp == c.Seen[i] || stamp == c.opened[i]) })
	return now, err
}

// keepToConsent is the last look, before the moves, at the files that the user has given up.
func (d *Dest) keepToConsent(ctx context.Context, found findings) error {
	if changed, err := d.changedSinceConsent(ctx, found); err != nil || len(changed) == 0 {
		return err
	}
	return d.refuseUnproved(ctx, found, false)
}
