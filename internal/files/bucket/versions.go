package bucket

// This file finds out which objects are other versions', and where an earlier version's bytes may be.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/filesum"
	"baton/internal/core/listing"
	"baton/internal/files/dest"
	"baton/internal/files/objectstore"
	"baton/internal/system/progress"
)

// An otherVersion is what the home knows of another version, in the same place.
type otherVersion struct {
	dest.Version
	entries map[string]int // by key
	saved   map[int]voucher
	partial bool // see [Use]
}

func (d *deposit) recallOthers() (all []otherVersion, _ error) {
	for _, v := range slices.Concat(d.Earlier, d.Later) {
		dropLogins(d.Notes(v.ID))
		r, err := recall(d.notesFile(v.ID, d.top))
		if err != nil {
			return nil, err
		}
		other := otherVersion{v, make(map[string]int, len(v.Listing.Entries)), r.saved, len(r.uploads) > 0}
		for i := range v.Listing.Entries {
			other.entries[keyOf(d.top, v.Listing, i)] = i
		}
		all = append(all, other)
	}
	return all, nil
}

func (v otherVersion) wasSaved(key string) bool {
	i, had := v.entries[key]
	return had && (v.saved[i].ETag != "" || v.Listing.Entries[i].Size == 0)
}

// entryLike returns the entry that has an object's key and size.
func (v otherVersion) entryLike(o object) (entry int, has bool) {
	i, has := v.entries[o.key]
	return i, has && v.Listing.Entries[i].Size == o.size && v.Listing.Entries[i].Kind != listing.Symlink
}

// seemsToHave goes by the ETag, which is never enough to destroy an object.
func (v otherVersion) seemsToHave(o object) bool {
	i, has := v.entryLike(o)
	return has && len(v.saved) > 0 && (o.size == 0 || o.etag != "" && o.etag == v.saved[i].ETag)
}

func (d *deposit) Holds(id delivery.ID) bool {
	for _, v := range d.others {
		for key := range v.entries {
			if v.ID == id && v.seemsToHave(d.found[key]) {
				return true
			}
		}
	}
	return false
}

// likenessOf compares an object with what v had under its key. sumOf reads it, and is nil if it may not be read.
func (v otherVersion) likenessOf(o object, sumOf func() (filesum.Sum, error)) (dest.Likeness, error) {
	i, has := v.entryLike(o)
	sum, summed := v.Sums[i]
	switch noted := v.saved[i]; {
	case !has:
		return dest.Unlike, nil
	case o.size == 0 || o.etag != "" && noted.covers(o):
		return dest.SameBytes, nil
	case summed && sumOf != nil:
		if now, err := sumOf(); err != nil || now != sum {
			return dest.Unlike, err
		}
		return dest.SameBytes, nil
	case noted.Size == 0 && v.seemsToHave(o): // the note is of a release that kept only the ETag
		return dest.SameMarks, nil
	}
	return dest.SameSize, nil
}

// A likeness is the closest that an object has to any other version's.
type likeness struct {
	dest.Likeness
	onlyLater bool
}

// recognize adds some objects to d.like. Only an update reads them, and only those that no note covers.
func (d *deposit) recognize(ctx context.Context, objects []object) error {
	objects = slices.DeleteFunc(objects, func(o object) bool { _, known := d.like[o.key]; return known || len(d.others) == 0 })
	var mu sync.Mutex
	return each(ctx, objects, func(ctx context.Context, o object) error {
		var sumOf func() (filesum.Sum, error)
		if d.Consent.Update && !slices.ContainsFunc(d.others, func(v otherVersion) bool { like, _ := v.likenessOf(o, nil); return like == dest.SameBytes }) {
			sumOf = sync.OnceValues(func() (filesum.Sum, error) { return d.sumOf(ctx, o) })
		}
		closest := likeness{onlyLater: true}
		for at, v := range d.others {
			like, err := v.likenessOf(o, sumOf)
			if err != nil {
				return err
			}
			closest.Likeness = max(closest.Likeness, like)
			closest.onlyLater = closest.onlyLater && (like == dest.Unlike || at >= len(d.Earlier))
		}
		mu.Lock()
		defer mu.Unlock()
		d.like[o.key] = closest
		return nil
	})
}

// isOwn reports whether an object is as baton has written it for another version.
func (d *deposit) isOwn(o object) bool {
	return slices.ContainsFunc(d.others, func(v otherVersion) bool {
		i, has := v.entryLike(o)
		return has && v.saved[i].Own && v.saved[i].covers(o)
	})
}

// Copies has the objects under the package's name and among this update's old files, then those under the earlier
// version's own name, and then those at each other place where the home has noted that version.
func (d *deposit) Copies(ctx context.Context, v dest.Version) (copies []objectstore.Files, _ error) {
	add := func(top place, candidates func(entry int) []object) {
		for _, objects := range choices(v.Listing, candidates) {
			r := d.newReader(ctx, top, v.Listing, listing.Selection{}, objects) // not d.ctx, or a failed upload would pass for missing files
			r.ahead, copies = 2*chunkBytes, append(copies, r)                   // the spool needs the memory
		}
	}
	here, err := d.candidatesHere(ctx, v)
	if err != nil {
		return nil, err
	}
	add(d.top, here)
	places := []place{d.top, d.out.child(v.Listing.Name)}
	for _, use := range Uses(d.Notes(v.ID)) {
		if top, err := parse(use.place); err == nil && use.server == d.server && !slices.Contains(places, top) {
			places = append(places, top)
		}
	}
	for _, top := range slices.Compact(places)[1:] {
		found, err := d.listWithTop(ctx, top)
		if fault.Local.Has(err) && ctx.Err() == nil { // the bucket is gone, or these keys don't reach it
			progress.From(ctx).Warn("an earlier version's objects are passed over: " + err.Error())
		} else if err != nil {
			return copies, err
		}
		add(top, func(i int) []object { return []object{found[keyOf(top, v.Listing, i)]} })
	}
	return copies, nil
}

// candidatesHere returns the objects that may be an entry of v: its copies among the old files, the likeliest first,
// and then the object under its key, unless that has such a copy or has taken the place of one.
func (d *deposit) candidatesHere(ctx context.Context, v dest.Version) (_ func(entry int) []object, err error) {
	var old map[string]object
	if d.notes.oldFiles != "" {
		if old, err = d.listWithTop(ctx, d.oldPlace()); err != nil {
			return nil, err
		}
	}
	suffixed, saved := map[string][]object{}, map[string]bool{}
	for o := range maps.Values(old) {
		if dot := strings.LastIndexByte(o.key, '.'); dot >= 0 && len(o.key)-dot-1 == suffixLength {
			suffixed[o.key[:dot]] = append(suffixed[o.key[:dot]], o)
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, t := range d.targets {
		saved[d.key(i)] = t.state == objectstore.Saved
	}
	return func(i int) []object {
		key, oldKey := keyOf(d.top, v.Listing, i), keyOf(d.oldPlace(), v.Listing, i)
		kept := slices.DeleteFunc(slices.Concat(suffixed[oldKey], []object{old[oldKey]}), func(o object) bool { return !o.exists() || o.size != v.Listing.Entries[i].Size })
		slices.SortStableFunc(kept, func(a, b object) int { return cmp.Compare(b.time, a.time) }) // a file that was put back comes after its damaged self
		if a := d.notes.asides[key]; len(kept) > 0 && (saved[key] || a.Object.covers(d.found[key]) && old[a.CopyKey].exists()) {
			return kept
		}
		return append(kept, d.found[key])
	}, nil
}

// choices returns sets of one object for each entry, until each candidate of the entry's size is in some set. The
// pieces' hashes choose among them. Since a piece may lie in several objects, an entry with no further candidate has its first.
func choices(l *listing.Listing, candidates func(entry int) []object) (sets [][]object) {
	all, most := make([][]object, len(l.Entries)), 0
	for i, e := range l.Entries {
		all[i] = slices.DeleteFunc(candidates(i), func(o object) bool { return o.size != e.Size || o.size == 0 })
		most = max(most, len(all[i]))
	}
	for rank := range most {
		set := make([]object, len(all))
		for i, objects := range all {
			if rank < len(objects) {
				set[i] = objects[rank]
			} else if len(objects) > 0 {
				set[i] = objects[0]
			}
		}
		sets = append(sets, set)
	}
	return sets
}
