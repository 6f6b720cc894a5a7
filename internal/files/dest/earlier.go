package dest

// An update destroys only what it can show to be an earlier version's, or what the user has named. The files
// themselves are the evidence: a folder may have been copied, renamed, edited or swapped since baton last saw it.

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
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
	Arrived bool              // the destination's path has once led to all of it
	Tried   bool              // an earlier receive of it, or of a part, has used that path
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

// findBase returns the latest version that the tree under the final name may once have been as a whole, by its
// index among the earlier ones, or -1 for this or a later one. If the user has signed for none, it is the oldest.
func (d *Dest) findBase(ctx context.Context) (int, error) {
	var whole []int
	versions, this := slices.Concat(d.series.Later, []*Version{d.series.This}, d.series.Earlier), len(d.series.Later)
	reached := slices.ContainsFunc(versions[:this+1], func(v *Version) bool { return v.Signed && v.Arrived })
	for at, v := range versions {
		if at != this && v.Signed || at == this && reached || at == len(versions)-1 {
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

// predates reports whether the tree has never been turned into v, the nth of some versions. It then has nothing that v brought, and
// something as it was before v. Where the files can't tell, as when v only cut some or a
// part may have brought them, the arrivals do.
func (d *Dest) predates(ctx context.Context, versions []*Version, nth int) (bool, error) {
	v, older := versions[nth], versions[nth+1:]
	before := !v.Arrived && slices.ContainsFunc(older, func(o *Version) bool { return o.Arrived })
	if before && slices.ContainsFunc(versions[min(nth, len(d.series.Later)):nth+1], func(o *Version) bool { return o.Tried }) &&
		!slices.ContainsFunc(versions[:nth], func(o *Version) bool { return o.Arrived }) {
		return true, nil
	}
	prior := max(slices.IndexFunc(older, func(o *Version) bool { return o.Signed }), 0)
	places := make([][]int, len(older))
	for n, o := range older {
		places[n] = v.Listing.Counterparts(o.Listing)
	}
	for i, at := range places[prior] {
		if v.Listing.Entries[i].Kind == listing.Folder || at >= 0 && !v.differs(i, older[prior], at) {
			continue
		}
		name := d.nameOf(v.Listing, i)
		if brought, _ := d.area.match(ctx, name, d.clock, byTime, v.state(i)); brought != nil { // a path that can't be reached shows nothing
			return false, nil
		}
		for n, o := range older {
			if before = before || at < 0; !before && places[n][i] >= 0 {
				old, _ := d.area.match(ctx, name, d.clock, byTime, o.state(places[n][i]))
				before = old != nil
			}
		}
	}
	return before, context.Cause(ctx)
}
