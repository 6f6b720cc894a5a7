package recipient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/patch"
	"baton/internal/core/record"
	"baton/internal/files/dest"
	"baton/internal/home"
	"baton/internal/home/memo"
	"baton/internal/system/buffer"
	"baton/internal/system/progress"
)

// An earlier is what may be a copy of an earlier version, on this machine.
type earlier struct {
	id      delivery.ID
	path    string
	listing *listing.Listing
	patch   *patch.Patch // nil unless it is one, and the home has its recipe
	files   *dest.View
	same    []int // for each entry of the new version, its counterpart
	rank    int   // lower for a likelier one
	whole   bool  // the home has received all of it
	noted   bool  // the home has received some of it there
	inPlace bool  // it has the path that the new version gets
}

// findEarlier looks in the destination, and wherever the home has received each version. The likeliest comes first.
func (r *reception) findEarlier() (found []*earlier) {
	out, err := filepath.Abs(r.Out)
	if r.record.Version == nil || err != nil {
		return nil
	}
	before, after := r.kin()
	r.goesBack = slices.ContainsFunc(after, func(id delivery.ID) bool { return slices.Contains(foldersOf(r.Home, id), out) })
	for _, id := range before {
		kept := memo.Peek(r.Home, id)
		files, err := listing.Decode(kept.Listing())
		if err != nil {
			continue
		}
		folders := foldersOf(r.Home, id)
		_, whole := kept.Sample()
		p, _ := kept.Patch(files)
		for _, folder := range slices.Compact(slices.Sorted(slices.Values(append(folders, out)))) {
			e := &earlier{id: id, path: filepath.Join(folder, files.Name), listing: files, patch: p, whole: whole, noted: slices.Contains(folders, folder)}
			e.inPlace = folder == out && files.Name == r.pkg.listing.Name
			if _, err := os.Lstat(e.path); err != nil {
				continue
			}
			for _, unlikely := range []bool{!whole, folder != out, !e.noted} {
				if e.rank *= 2; unlikely {
					e.rank++
				}
			}
			e.files, e.same, found = dest.Glance(e.path, files), r.pkg.listing.Counterparts(files), append(found, e)
		}
	}
	slices.SortStableFunc(found, func(a, b *earlier) int { return a.rank - b.rank })
	return found
}

// kin returns the versions that this one may take the place of, the latest first, and those received that follow it. Besides
// its ancestors, those are the received ones of other branches, as when the sender has cancelled one and sent another.
func (r *reception) kin() (before, after []delivery.ID) {
	ancestors, received := r.record.Version.Earlier, memo.Descents(r.Home)
	branches := map[delivery.ID][]delivery.ID{} // by their latest common ancestor
	for id, d := range received {
		fork := slices.IndexFunc(d.Earlier, func(id delivery.ID) bool { return slices.Contains(ancestors, id) })
		switch {
		case d.Sender != r.record.Sender || id == r.Delivery || slices.Contains(ancestors, id):
		case slices.Contains(d.Earlier, r.Delivery):
			after = append(after, id)
		case fork >= 0:
			branches[d.Earlier[fork]] = append(branches[d.Earlier[fork]], id)
		}
	}
	for _, id := range ancestors {
		before = append(before, slices.SortedFunc(slices.Values(branches[id]), func(a, b delivery.ID) int {
			return cmp.Or(len(received[b].Earlier)-len(received[a].Earlier), bytes.Compare(a[:], b[:]))
		})...)
		if d, known := received[id]; !known || d.Sender == r.record.Sender { // anyone who knows an id can name it
			before = append(before, id)
		}
	}
	return before, after
}

// keepDescent notes what [reception.kin] needs.
func (r *reception) keepDescent() {
	d := memo.Descent{Sender: r.record.Sender}
	if r.record.Version != nil {
		d.Earlier = r.record.Version.Earlier
	}
	_ = r.pkg.memo.KeepDescent(d) // at worst another branch takes these files for the user's own
}

// foldersOf returns those into which the home has received a delivery.
func foldersOf(h *home.Home, id delivery.ID) (folders []string) {
	for _, partial := range placesOf(h, id).Folders() {
		folders = append(folders, filepath.Dir(partial))
	}
	return folders
}

// wasFolder reports whether an earlier version in the destination has a folder at an entry's path.
func (r *reception) wasFolder(entry int) bool {
	return slices.ContainsFunc(r.earlier, func(e *earlier) bool {
		return e.inPlace && e.same[entry] >= 0 && e.listing.Entries[e.same[entry]].Kind == listing.Folder
	})
}

// usersOwn returns a test for the paths that no earlier version had, if one is being turned into the new. Whatever
// else is there did not come from the sender, unless this version has been there before. It may return nil.
func (r *reception) usersOwn() func(entry int) bool {
	updated := slices.DeleteFunc(slices.Clone(r.earlier), func(e *earlier) bool { return !e.inPlace || !e.whole && !e.noted })
	if len(updated) == 0 || r.pkg.memo.Reached(updated[0].path) {
		return nil
	}
	return func(entry int) bool {
		return !slices.ContainsFunc(updated, func(e *earlier) bool { return e.same[entry] >= 0 })
	}
}

// suggestUpdate helps one whose earlier version is in the way.
func (r *reception) suggestUpdate(err error) error {
	refusal, inTheWay := errors.AsType[*dest.InTheWay](err)
	if !inTheWay || r.Consent.Overwrite || !slices.ContainsFunc(r.earlier, func(e *earlier) bool { return e.inPlace }) {
		return err
	}
	refusal.Earlier = true
	return fault.WithHint(err, "that looks like an earlier version: add --overwrite to turn it into this one, or receive into another folder")
}

// readBlock fills p from the file that has the block's path, if that has kept its size.
func (e *earlier) readBlock(p []byte, b patch.Block, size int64) bool {
	at := e.same[b.Entry]
	return at >= 0 && e.listing.Entries[at].Size == size && e.files.ReadFile(at, p, b.FileOff) == nil
}

// places returns where e has the bytes of a lender's.
func (e *earlier) places(lender delivery.ID) patch.Map {
	switch {
	case e.patch == nil && e.id == lender && !e.listing.IsPatch():
		return patch.Identity(e.listing.ContentBytes())
	case e.patch != nil && e.id == lender:
		return e.patch.Map(patch.Own)
	case e.patch != nil && slices.Contains(e.patch.Lenders, lender):
		return e.patch.Map(1 + slices.Index(e.patch.Lenders, lender))
	}
	return patch.Map{}
}

// readPart fills p with a part of a lender's contents, whose places in e are given.
func (e *earlier) readPart(p []byte, part patch.Part, places patch.Map) bool {
	next := part.Off
	for place := range places.Within(listing.Range{Off: part.Off, Length: part.Length}) {
		if place.Off > next || e.files.ReadAt(p[place.Off-part.Off:][:place.Length], place.At) != nil {
			return false
		}
		if next = max(next, place.Off+place.Length); next == part.Off+part.Length {
			return true
		}
	}
	return false
}

// findObsolete judges what the earlier versions have left in the destination. That comes before the
// commit, since a file's bytes can be checked only together with its neighbours'. With no
// consent to remove it, it is in the way: nobody should sign for a version while a cut frame lies among its files.
func (r *reception) findObsolete(ctx context.Context) error {
	consent := *cmp.Or(r.lastPart, &r.Consent)
	stays := !consent.Overwrite && (consent.AddBeside || consent.ReplacesAny() || r.me.State == record.Complete)
	if r.obsolete = nil; stays || !r.pkg.only.All() {
		return nil
	}
	for _, e := range r.earlier {
		if !e.inPlace {
			continue
		}
		o, err := r.dest.FindObsolete(ctx, e.listing)
		if err != nil {
			return err
		} else if o == nil {
			continue
		}
		if err := o.Spare(ctx, r.delivered(ctx, e, o)); err != nil {
			return err
		}
		if consent.Overwrite {
			r.obsolete = append(r.obsolete, o)
		} else if err := o.Refuse(); err != nil {
			return err
		}
	}
	for _, o := range r.obsolete {
		if err := o.Clear(ctx); err != nil {
			return err
		}
	}
	return nil
}

// delivered returns a test for whether a file of e has the bytes that were delivered. Where
// the bytes can't be checked, it goes by the file's size and time.
func (r *reception) delivered(ctx context.Context, e *earlier, o *dest.Obsolete) func(i int) bool {
	if e.patch != nil {
		return func(i int) bool {
			for n := range between(e.patch.Of(i)) {
				if right, _ := holdsBlock(e.patch, n, o); !right {
					return false
				}
			}
			return true
		}
	}
	layout, judged := e.listing.Layout(), map[int]bool{}
	marked := sync.OnceValue(func() *markedPackage { return r.markedPackage(ctx, e, o) })
	return func(i int) bool {
		p, size, sure := marked(), e.listing.Entries[i].Size, true
		if p == nil {
			return o.Untouched(i)
		}
		first, last := patch.PiecesOf(p.geometry, patch.Part{Off: layout[i] - size, Length: size})
		for index := first; index <= last; index++ {
			if _, known := judged[index]; !known {
				judged[index] = p.matches(ctx, index)
			}
			if judged[index] {
				continue
			}
			explained := p.mark(index) == [markBytes]byte{}
			for span := range layout.Spans(p.ranges([]int{index})[0]) {
				explained = explained || span.Entry != i && !o.Untouched(span.Entry)
			}
			if sure = false; !explained {
				return false
			}
		}
		return sure || o.Untouched(i)
	}
}

// A markedPackage is one that the home has received, with the marks that it noted then.
type markedPackage struct {
	knownPackage
	marks  []byte
	sealed []byte
}

// markedPackage returns nil unless the user can have e's key.
func (r *reception) markedPackage(ctx context.Context, e *earlier, files contents) *markedPackage {
	marks, err := os.ReadFile(marksFile(memo.Peek(r.Home, e.id)))
	if err != nil || e.listing.IsPatch() {
		return nil
	}
	s := newSession(ctx, Options{Home: r.Home, Client: r.Client, Progress: progress.New(func(string) {}), Delivery: e.id, Records: r.Records, Roster: r.Roster})
	defer s.close()
	if s.loadCollected(ctx) != nil {
		return nil
	}
	key, err := s.collect(ctx)
	if err != nil {
		return nil
	}
	return &markedPackage{knownPackage{geometry: s.geometry, packageKey: key, files: files}, marks, buffer.New(s.geometry.SealedBytes())}
}

func (p *markedPackage) mark(index int) (mark [markBytes]byte) {
	copy(mark[:], p.marks[min(index*markBytes, len(p.marks)):])
	return mark
}

func (p *markedPackage) matches(ctx context.Context, index int) bool {
	return p.seal(ctx, index, p.sealed) == nil && p.mark(index) == [markBytes]byte(p.sealed)
}

// removeObsolete follows the commit, and comes before the receipt.
func (r *reception) removeObsolete(ctx context.Context) error {
	for _, o := range r.obsolete {
		if err := o.Remove(ctx); err != nil {
			return err
		}
	}
	if r.record.Version != nil && r.pkg.only.All() {
		_ = r.pkg.memo.NoteReached(r.path) // at worst a damaged new file is later taken for the user's own
	}
	return nil
}

// changes says how the package differs from the user's copy of an earlier version, or returns nil if that is not known.
func (r *reception) changes() *Changes {
	if len(r.earlier) == 0 || !r.pkg.only.All() {
		return nil
	}
	e, otherBytes := r.earlier[0], r.dest.Replaced
	if r.patching != nil {
		otherBytes = func(i int) bool { return r.patching.changed[i] != 0 }
	} else if !e.inPlace {
		return nil
	}
	return &Changes{e.id, r.pkg.listing.Since(e.listing, otherBytes)}
}

// Changes say how a version differs from the user's copy of an earlier one.
type Changes struct {
	Since delivery.ID `json:"since"`
	listing.Changes
}
