package dest

// An update destroys only what it can show to be an earlier version's, or what the user has named. The files
// themselves are the evidence: a folder may have been copied, renamed, edited or swapped since baton last saw it.

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/filesum"
	"baton/internal/core/listing"
)

// A Version is what the user's home knows of one version of the package.
type Version struct {
	ID      delivery.ID
	Listing *listing.Listing
	Sums    filesum.ByEntry   // of the files that were verified
	Signed  bool              // the user has received all of it
	Placed  bool              // the home has made some folder this version
	Arrived bool              // that may have been the tree under the final name
	Known   bool              // it was that tree, as far as the drive can tell folders apart
	Undone  bool              // some folder has gone back from it
	Tried   bool              // an earlier receive of it, or of a part, has used that tree
	Sent    time.Time         // its handoff, by this computer's clock; zero if that is not known
	Unmoved map[Sighting]bool // what [Dest.Unmoved] has returned to its receives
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
	proved := map[int]*state{}
	return proved, eachOf(ctx, conflicts, func(i int) error {
		var sent []state
		for _, a := range slices.Concat(d.ancestors, d.successors) {
			if at := a.entryAt[i]; at >= 0 && a.state(at).Summed {
				sent = append(sent, a.state(at))
			}
		}
		now, err := d.area.match(ctx, d.nameOf(d.listing, i), d.clock, how, sent...)
		mu.Lock()
		defer mu.Unlock()
		proved[i] = now
		return err
	})
}

// Base returns the latest earlier version that the tree under the final name may have been as a whole, when d was
// opened. It is nil if there was no tree, or if that may have been this version or a later one. A part hides what the
// files show of this, so the caller keeps it for [Version.Known].
func (d *Dest) Base() *Version {
	if d.series == nil || d.base < 0 || d.present[0] == absent {
		return nil
	}
	return d.series.Earlier[d.base]
}

// reached reports whether the notes say that the tree may have been this version or a later one.
func (s *Series) reached() bool { return s.This.Arrived || slices.ContainsFunc(s.Later, hasArrived) }

func hasArrived(v *Version) bool { return v.Arrived }

// findBase returns the latest version that the tree under the final name may once have been as a whole, by its
// index among the earlier ones, or -1 for this or a later one. If the user has had none, it is the oldest.
func (d *Dest) findBase(ctx context.Context) (int, error) {
	var whole []int
	versions, this := slices.Concat(d.series.Later, []*Version{d.series.This}, d.series.Earlier), len(d.series.Later)
	for at, v := range versions {
		if at != this && v.Signed || v.Placed || at == this && d.series.reached() || at == len(versions)-1 {
			whole = append(whole, at)
		}
	}
	for ; len(whole) > 1 && d.present[0] != absent; whole = whole[1:] {
		if before, err := d.predates(ctx, versions, whole[0]); err != nil || !before {
			return max(whole[0]-this, 0) - 1, err
		}
	}
	return max(whole[0]-this, 0) - 1, nil
}

// predates reports whether the tree can be shown never to have been turned into v, the nth of some versions. It then
// has nothing that v brought, and either something as it was before v, or the home knows it as an older version. A
// path shows nothing if another receive may have left it so.
func (d *Dest) predates(ctx context.Context, versions []*Version, nth int) (bool, error) {
	v, older := versions[nth], versions[nth+1:]
	noted := !slices.ContainsFunc(versions[:nth+1], hasArrived) && slices.ContainsFunc(older, func(o *Version) bool { return o.Known })
	prior := nth + 1 + max(slices.IndexFunc(older, func(o *Version) bool { return o.Signed }), 0)
	places := make([][]int, len(versions))
	for n, o := range versions {
		places[n] = v.Listing.Counterparts(o.Listing)
	}
	before := noted
	for i, at := range places[prior] {
		if v.Listing.Entries[i].Kind == listing.Folder || at >= 0 && !v.differs(i, versions[prior], at) {
			continue
		}
		name := d.nameOf(v.Listing, i)
		isAsIn := func(from, to int, counts func(n int) bool) bool {
			for n := from; n < to; n++ {
				if counts(n) && d.isAs(ctx, name, versions[n], places[n][i]) {
					return true
				}
			}
			return false
		}
		mayHaveLeft := func(n int) bool { return versions[n].Arrived || versions[n].Tried && places[n][i] >= 0 }
		isOlder := func(n int) bool { return places[n][i] >= 0 || at < 0 && !v.Known } // or else the user has deleted it
		if !d.isAs(ctx, name, v, i) {
			before = before || isAsIn(nth+1, len(versions), isOlder) && !isAsIn(0, nth, mayHaveLeft)
		} else if !noted || !isAsIn(0, prior, mayHaveLeft) {
			return false, nil
		}
	}
	return before, context.Cause(ctx)
}

// isAs reports whether a name holds entry i of v, or nothing if i is -1. A path that can't be reached is neither.
func (d *Dest) isAs(ctx context.Context, name string, v *Version, i int) bool {
	if i < 0 {
		_, err := d.area.dir.Lstat(name)
		return isNameless(err) || errors.Is(err, syscall.ENOTDIR)
	}
	now, _ := d.area.match(ctx, name, d.clock, byTime, v.state(i))
	return now != nil
}
