package dest

// Where no bytes tell what has become of a file, its change time may.

import (
	"path/filepath"
	"slices"
	"time"

	system "baton/internal/system/disk"
)

// A Sighting is the origin of a package's folder, and that of a cut file in it.
type Sighting = [2]system.Origin

func (d *Dest) sighting(name string) (_ Sighting, known bool) {
	top, file := system.OriginOf(d.final.tree.Path(0)), system.OriginOf(filepath.Join(d.area.dirPath, name))
	return Sighting{top, file}, top.Known() && file.Known()
}

// Unmoved returns the cut files of which only change times show that the user has not put them back. A part, or an
// update that is taken back, changes those times and leaves the files. So the caller keeps this for [Version.Unmoved].
func (d *Dest) Unmoved() (unmoved []Sighting) {
	for n := d.base + 1; n < len(d.ancestors); n++ {
		for _, i := range d.ancestors[n].cut {
			name := d.nameOf(d.ancestors[n].Listing, i)
			if seen, known := d.sighting(name); known && d.neverLeft(name, n) {
				unmoved = append(unmoved, seen)
			}
		}
	}
	return unmoved
}

// neverLeft reports whether a name of the nth ancestor has been in its place since before the next version was sent,
// or had been when a receive last looked. Such a look counts only until the tree's next whole update.
func (d *Dest) neverLeft(name string, n int) bool {
	from, until := d.ancestors[n].Sent, d.series.This.Sent
	if n > 0 {
		until = d.ancestors[n-1].Sent
	}
	if d.clock.keeping != trueTimes || from.IsZero() {
		return false
	} else if d.stayedSince(name, from, until) {
		return true
	}
	seen, known := d.sighting(name)
	return known && (d.base >= 0 || !d.series.reached()) &&
		(d.series.This.Unmoved[seen] || slices.ContainsFunc(d.ancestors[:max(d.base, 0)], func(a *ancestor) bool { return a.Unmoved[seen] }))
}

// stayedSince reports whether an entry is unchanged since until, and no folder above it has moved. A move sets the
// change times of both a folder and its new parent, so either can show that. A time before from shows a wrong clock.
func (d *Dest) stayedSince(name string, from, until time.Time) bool {
	isOld := func(name string) bool {
		info, err := d.area.dir.Lstat(name)
		return err == nil && changeTime(info) >= from.UnixNano() && changeTime(info) < until.UnixNano()
	}
	for folder := filepath.Dir(name); folder != d.listing.Name; folder = filepath.Dir(folder) {
		if !isOld(folder) && !isOld(filepath.Dir(folder)) {
			return false
		}
	}
	return isOld(name)
}
