package dest

import (
	"cmp"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/listing"
)

// Changes say how a version differs from an earlier one. They name files and symlinks, by their paths below the
// package's name.
type Changes struct {
	Since                   delivery.ID
	Added, Changed, Removed []string
}

// Changes returns nil unless the user has an earlier version, and all of this one is committed.
func (d *Dest) Changes() *Changes {
	if len(d.ancestors) == 0 || !d.only.All() {
		return nil
	}
	base := d.ancestors[max(d.base, 0)]
	c := &Changes{Since: base.ID, Added: []string{}, Changed: []string{}, Removed: []string{}}
	stays := make([]bool, len(base.Listing.Entries))
	for i, at := range base.entryAt {
		if d.listing.Entries[i].Kind == listing.Folder {
			continue
		} else if at < 0 || base.Listing.Entries[at].Kind == listing.Folder {
			c.Added = append(c.Added, shownPath(d.listing, i))
		} else if stays[at] = true; d.present[i] >= otherContent || d.series.This.differs(i, base.Version, at) {
			c.Changed = append(c.Changed, shownPath(d.listing, i))
		}
	}
	for i, e := range base.Listing.Entries {
		if stays[i] || e.Kind == listing.Folder {
			continue
		}
		if info, err := d.area.dir.Lstat(d.nameOf(base.Listing, i)); err != nil || info.IsDir() {
			c.Removed = append(c.Removed, shownPath(base.Listing, i))
		}
	}
	slices.Sort(c.Removed)
	return c
}

func shownPath(l *listing.Listing, i int) string { return cmp.Or(l.Inner(i), l.Name) }
