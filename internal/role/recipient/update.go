package recipient

// A delivery may be a later version of one that the user has. This file finds the user's copies of the earlier
// versions, removes from them what the sender has removed (cut), and says what has changed.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/merkle"
	"baton/internal/core/patch"
	"baton/internal/core/record"
	"baton/internal/files/dest"
	"baton/internal/home"
	"baton/internal/home/memo"
	"baton/internal/system/buffer"
	"baton/internal/system/progress"
)

// An earlier is a version before this one, of which the home has received some or all.
type earlier struct {
	record  *record.Record
	listing *listing.Listing
	memo    *memo.Memo
	paths   []string // where its files may be, the likeliest first
	signed  bool     // by the user
	here    bool     // it was received into the destination
	inPlace bool     // something is under the path that it shares with this version
	// cut has the hashes of those of its files that this version lacks, as far as they are known.
	cut map[int]digest.Hash
}

// Changes say how a version differs from an earlier version that the user has received.
type Changes struct {
	Since delivery.ID
	listing.Changes
}

func (s *session) warnIfReplaced() {
	rec := s.record
	if s.SingleNodeRead != nil && s.SingleNodeRead.Whole != nil {
		rec = s.SingleNodeRead.Whole
	}
	if rec.Replaced() {
		s.Progress.Warn(fmt.Sprintf("the sender has replaced delivery %s by a later version, %s", s.Delivery.Short(), rec.ReplacedBy.Short()))
	}
}

// findEarlier sets r.earlier, in the order of [earlier.rank] and then the latest first.
func (r *reception) findEarlier(ctx context.Context) error {
	for _, id := range r.record.Earlier() {
		e := &earlier{listing: memo.Files(r.Home, id)}
		if e.listing == nil {
			continue
		}
		rec, err := progress.Await(ctx, r.Progress, func() (*record.Record, error) { return r.Records.Read(ctx, id) })
		if fault.NotFound.Has(err) {
			continue
		} else if err != nil {
			return err
		}
		// Any sender who knows a delivery's id can name it as an earlier version. That must not get another
		// sender's files read or deleted.
		me, _ := rec.Recipient(r.Home.ID())
		if rec.Sender != r.record.Sender || !me.Collected {
			continue
		}
		if e.memo, err = memo.Open(r.Home, id); err != nil {
			return err
		}
		e.record, e.signed, e.here = rec, me.State == record.Complete, r.arrivedHere(id)
		e.inPlace = e.lookIn(r.Out) && e.listing.Name == r.pkg.listing.Name
		for _, partial := range placesOf(r.Home, id).Folders() {
			if !r.isHere(partial) {
				e.lookIn(filepath.Dir(partial))
			}
		}
		r.earlier = append(r.earlier, e)
	}
	slices.SortStableFunc(r.earlier, func(a, b *earlier) int { return a.rank() - b.rank() })
	return nil
}

// rank is lower for a version that the user more likely has.
func (e *earlier) rank() int {
	nowhereElse := e.inPlace && len(e.paths) == 1
	return slices.Index([]bool{e.signed && e.here, e.signed && nowhereElse, e.signed, e.here, true}, true)
}

func (e *earlier) lookIn(folder string) (found bool) {
	path := filepath.Join(folder, e.listing.Name)
	if _, err := os.Lstat(path); err != nil || slices.Contains(e.paths, path) {
		return false
	}
	e.paths = append(e.paths, path)
	return true
}

// places returns where e has the bytes of a patch's base, if e is that base or another patch on it.
func (e *earlier) places(base delivery.ID) (_ patch.Map, related bool) {
	if own := e.record.Patch(); own != nil && own.Base == base {
		return patch.NewLayout(e.memo.Extents()).Map(true), true
	}
	return patch.Identity(e.listing.ContentBytes()), e.record.ID == base
}

// updateConsent returns the user's consent. In an update, that covers only the paths which the sender has
// put into that folder: whatever else has the name of one of this version's files is the user's own.
func (r *reception) updateConsent() dest.Consent {
	if !r.Consent.Overwrite || !slices.ContainsFunc(r.earlier, func(e *earlier) bool { return e.inPlace }) {
		return r.Consent
	}
	consent := dest.Consent{Update: true}
	for _, files := range r.inFolder() {
		for i, at := range r.pkg.listing.Counterparts(files) {
			if at >= 0 {
				consent.Replace = append(consent.Replace, i)
			}
		}
	}
	return consent
}

// inFolder returns the versions whose files may be in the destination: the latest earlier version that was
// received there and signed for, and what has come there since. A folder that was moved or copied there is judged
// by [earlier.rank].
func (r *reception) inFolder() (versions []*listing.Listing) {
	for _, id := range append([]delivery.ID{r.Delivery}, r.record.Successors...) {
		if files := memo.Files(r.Home, id); files != nil && r.arrivedHere(id) {
			versions = append(versions, files)
		}
	}
	likeliest := r.earlier[slices.IndexFunc(r.earlier, func(e *earlier) bool { return e.inPlace })]
	for _, e := range r.earlier {
		if e == likeliest || e.here && e.inPlace && (!likeliest.here || e.record.Number() >= likeliest.record.Number()) {
			versions = append(versions, e.listing)
		}
	}
	return versions
}

// arrivalsOf returns the places, among those of [placesOf], where the files got their final names. A receive that
// was refused has none.
func arrivalsOf(h *home.Home, id delivery.ID) home.Places { return placesOf(h, id).Arrivals() }

func (r *reception) arrivedHere(id delivery.ID) bool {
	return slices.ContainsFunc(arrivalsOf(r.Home, id).Folders(), r.isHere)
}

// isHere reports whether a receive's hidden folder is, or was, in the destination.
func (r *reception) isHere(partial string) bool {
	out, _ := os.Stat(r.Out) // it may not be there yet
	around, err := os.Stat(filepath.Dir(partial))
	return err == nil && os.SameFile(around, out)
}

// suggestUpdate adds a hint for a user whose earlier version is in the way.
func (r *reception) suggestUpdate(err error) error {
	way, inTheWay := errors.AsType[*dest.InTheWay](err)
	if !inTheWay || way.Blocked || !slices.ContainsFunc(r.earlier, func(e *earlier) bool { return e.inPlace }) {
		return err
	}
	if r.Consent.Overwrite {
		return fault.WithHint(err, "no earlier version had these, so they may be your own: move them away, and run the same command again")
	}
	return fault.WithHint(err, "that looks like an earlier version: add --overwrite to turn it into this one, or receive into another folder")
}

// judgeCut looks at what the earlier versions have left in the destination. It comes before the commit, since a file's bytes can be checked
// only together with its neighbours'. Without consent such files are in the way: nobody should sign for a version with a cut frame among its files.
func (r *reception) judgeCut(ctx context.Context) error {
	removes := r.Consent.ReplacesAny()
	if len(r.earlier) == 0 || !r.pkg.only.All() || !removes && (r.Consent.AddBeside || r.me.State == record.Complete) {
		return nil
	}
	defer r.localWork(ctx)()
	for _, e := range r.earlier {
		if !e.inPlace {
			continue
		}
		cut, err := r.dest.Cut(ctx, e.listing)
		if err == nil && len(cut) > 0 && !removes {
			err = r.dest.RefuseCut(e.listing, cut)
		} else if err == nil && len(cut) > 0 {
			err = r.hashCut(ctx, e, cut)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hashCut sets e.cut for the files that still have the bytes which were delivered. It encrypts their pieces again,
// and compares them with the marks that the home keeps. The hashes are kept for a rerun.
func (r *reception) hashCut(ctx context.Context, e *earlier, cut []int) error {
	e.cut = e.memo.FileHashes()
	layout, hashes := e.listing.Layout(), map[int]digest.Hash{}
	var ranges []listing.Range
	for _, i := range cut {
		if size := e.listing.Entries[i].Size; size > 0 && e.cut[i] == (digest.Hash{}) {
			ranges, hashes[i] = append(ranges, listing.Range{Off: layout[i] - size, Length: size}), digest.Hash{}
		}
	}
	if len(ranges) == 0 {
		return nil
	}
	key, err := PackageKey(ctx, Options{Home: r.Home, Client: r.Client, Progress: progress.New(r.Progress.Warn), Delivery: e.record.ID, Records: r.Records, Record: e.record})
	if err != nil { // the user may have been revoked from it, and the files then stay
		return context.Cause(ctx)
	}
	marks, err := openMarks(e.memo)
	if err != nil {
		return err
	}
	defer marks.close()
	files, g := r.dest.Earlier(e.listing), e.record.Whole()
	defer files.Close()
	p, sealed := &knownPackage{geometry: g, packageKey: key, files: files}, buffer.New(g.SealedBytes())
	for _, index := range piecesOf(g, ranges) {
		spans := layout.Spans(rangeOf(g, index))
		err := p.seal(ctx, index, sealed, func(plain []byte) {
			for span := range spans {
				if before, wanted := hashes[span.Entry]; wanted {
					hashes[span.Entry] = chained(before, plain[span.From:span.To])
				}
			}
		})
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil || !marks.has(index) || !marks.match(index, [markBytes]byte(sealed)) {
			for span := range spans {
				delete(hashes, span.Entry)
			}
		}
	}
	maps.Copy(e.cut, hashes)
	_ = e.memo.KeepFileHashes(e.cut) // at worst a rerun leaves the files
	return nil
}

// chained extends a file's hash by the file's part of one more piece.
func chained(before digest.Hash, part []byte) digest.Hash {
	hash := merkle.Piece(part)
	return digest.Sum("cut file", before[:], hash[:])
}

// removeCut deletes the unchanged files that this version no longer has. It runs after the commit, and before the
// receipt.
func (r *reception) removeCut(ctx context.Context) error {
	for _, e := range r.earlier {
		if e.cut == nil {
			continue
		}
		g, layout := e.record.Whole(), e.listing.Layout()
		room := make([]byte, g.PieceBytes)
		err := r.dest.RemoveCut(ctx, e.listing, func(files *dest.View, i int) bool {
			var hash digest.Hash
			for off, size := layout[i]-e.listing.Entries[i].Size, int64(g.PieceBytes); off < layout[i]; {
				part := room[:min(size-off%size, layout[i]-off)]
				if files.ReadAt(part, off) != nil {
					return false
				}
				hash, off = chained(hash, part), off+int64(len(part))
			}
			return hash == e.cut[i]
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// changes returns nil unless the user has an earlier version and all of this one. Where it had no earlier file in
// place to compare with, a file of the same size counts as changed if its time has changed.
func (r *reception) changes() *Changes {
	if len(r.earlier) == 0 || !r.pkg.only.All() {
		return nil
	}
	e, now := r.earlier[0], r.pkg.listing
	return &Changes{e.record.ID, now.Since(e.listing, func(i, then int) bool {
		if replaced, known := r.dest.Replaced(i); known {
			return replaced
		}
		return now.Entries[i].ModTime != e.listing.Entries[then].ModTime
	})}
}
