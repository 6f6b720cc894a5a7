package recipient

// Releases up to commit 9f0f77b kept no sums of files, and a full home may have lost them. They are derived from the
// marks, by encrypting the files' pieces again. A piece covers a file's neighbours too, so this must be done before
// anything is replaced.

import (
	"context"
	"maps"
	"slices"

	"baton/internal/core/digest"
	"baton/internal/core/filesum"
	"baton/internal/core/geometry"
	"baton/internal/core/listing"
	"baton/internal/core/merkle"
	"baton/internal/engine/download"
	"baton/internal/files/dest"
	"baton/internal/system/buffer"
	"baton/internal/system/progress"
)

// deriveSums adds to the earlier versions' sums what the files in the destination can prove.
func (r *reception) deriveSums(ctx context.Context) error {
	known := slices.Concat(r.later, r.earlier)
	if !slices.ContainsFunc(known, (*earlier).lacksSums) {
		return nil
	}
	defer r.localPhase(ctx, "checking the earlier version")()
	explained := map[string]bool{} // paths that seem to hold a later version's file
	for _, e := range known {
		looks, err := dest.Glance(ctx, r.target(), e.Listing)
		if err != nil {
			continue // its files stay unproved
		}
		var wanted []int
		for i, look := range looks {
			if e.lacksSum(i) && look.Alike && !explained[e.Listing.Inner(i)] {
				wanted = append(wanted, i)
			}
		}
		if err := r.deriveSumsOf(ctx, e, wanted, looks); err != nil {
			return err
		}
		for i, look := range looks {
			if _, derived := slices.BinarySearch(wanted, i); !e.lacksSum(i) && (derived || look.SameTime) {
				explained[e.Listing.Inner(i)] = true
			}
		}
	}
	return context.Cause(ctx)
}

func (e *earlier) lacksSum(i int) bool {
	_, has := e.Sums[i]
	return !has && e.Listing.Entries[i].Size > 0
}

func (e *earlier) lacksSums() bool {
	for range filter(between(0, len(e.Listing.Entries)), e.lacksSum) {
		return true
	}
	return false
}

func (r *reception) deriveSumsOf(ctx context.Context, e *earlier, wanted []int, looks []dest.Look) error {
	if len(wanted) == 0 {
		return nil
	}
	files, err := dest.ViewOf(r.target(), e.Listing, listing.Selection{})
	if err != nil {
		return err
	}
	defer files.Close()
	sums, err := r.sumsByMarks(ctx, e, files, wanted, looks)
	if err != nil {
		return err
	}
	// An update by such a release may have been stopped, after it had replaced some neighbours. It has left the hashes
	// of the cut files. It was about to replace the others, and this run may still do so unless a time singles one out
	// as edited. That proves nothing, so their sums are not kept.
	cut, layout, heirs := e.memo.CutHashes(), e.Listing.Layout(), e.Listing.Counterparts(r.pkg.listing)
	timed := slices.ContainsFunc(looks, func(look dest.Look) bool { return look.SameTime })
	for _, i := range wanted {
		_, proved := sums[i]
		begun := r.halfMerged && heirs[i] >= 0 && (looks[i].SameTime || !timed)
		if proved || !begun && cut[i] == (digest.Hash{}) {
			continue
		}
		size := e.Listing.Entries[i].Size
		sum, hash, err := hashFile(ctx, files, listing.Range{Off: layout[i] - size, Length: size}, e.record.Whole().PieceBytes)
		if err == nil && hash == cut[i] {
			sums[i] = sum
		} else if err == nil && begun {
			e.Sums[i] = sum
		}
	}
	maps.Copy(e.Sums, sums)
	_ = e.memo.AddSums(sums) // at worst a rerun refuses the files
	return nil
}

// pieceSums hold, for each piece whose true bytes were seen, the sum of each file's part of it.
type pieceSums struct {
	geometry geometry.Geometry
	layout   listing.Layout
	parts    [][]filesum.Sum
}

func (p *pieceSums) note(index int, plain []byte) {
	p.parts[index] = nil
	for span := range p.layout.Spans(rangeOf(p.geometry, index)) {
		p.parts[index] = append(p.parts[index], filesum.Of(plain[span.From:span.To]))
	}
}

// join returns the sums of the files whose pieces were all seen.
func (p *pieceSums) join() filesum.ByEntry {
	sums, gapped := filesum.ByEntry{}, map[int]bool{}
	for index := range between(p.geometry.ListingPieces(), len(p.parts)) {
		for at, span := range slices.Collect(p.layout.Spans(rangeOf(p.geometry, index))) {
			if p.parts[index] == nil {
				gapped[span.Entry] = true
			} else {
				sums[span.Entry] = sums[span.Entry].Append(p.parts[index][at], span.To-span.From)
			}
		}
	}
	maps.DeleteFunc(sums, func(entry int, _ filesum.Sum) bool { return gapped[entry] })
	return sums
}

// sumsByMarks returns the sums of the files whose pieces all match their marks. A file that looks untouched may lack
// only its first and last piece, since a neighbour is missing or has changed. Those come from the relays, if they can.
func (r *reception) sumsByMarks(ctx context.Context, e *earlier, files contents, wanted []int, looks []dest.Look) (filesum.ByEntry, error) {
	opts := Options{Home: r.Home, Client: r.Client, Progress: progress.New(r.Progress.Warn), Delivery: e.ID, Records: r.Records, Record: e.record}
	key, err := PackageKey(ctx, opts)
	if err != nil { // the user may have been revoked from it
		return e.sumsByLock(ctx, files, looks), context.Cause(ctx)
	}
	marks, err := openMarks(e.memo)
	if err != nil {
		return nil, err
	}
	defer marks.close()
	g, layout := e.record.Whole(), e.Listing.Layout()
	seen, sealed := &pieceSums{g, layout, make([][]filesum.Sum, g.Pieces())}, buffer.New(g.SealedBytes())
	p, next := &knownPackage{geometry: g, packageKey: key, files: files}, 0
	var edges download.Pieces
	for _, i := range wanted {
		first, last := pieceAt(g, layout[i]-e.Listing.Entries[i].Size), pieceAt(g, layout[i]-1)
		for next = max(next, first); next <= last && ctx.Err() == nil; next++ {
			if !marks.has(next) || p.seal(ctx, next, sealed, func(plain []byte) { seen.note(next, plain) }) != nil || !marks.match(next, [markBytes]byte(sealed)) {
				seen.parts[next] = nil
			}
		}
		gaps := slices.Collect(filter(between(first, last+1), func(index int) bool { return seen.parts[index] == nil }))
		if looks[i].SameTime && !slices.ContainsFunc(gaps, func(index int) bool { return index != first && index != last }) {
			for _, index := range gaps {
				edges.Add(index)
			}
		}
	}
	sums := seen.join()
	if edges.Len() > 0 && fetchPieces(ctx, opts, edges, seen.note) == nil {
		sums = seen.join()
	}
	return sums, context.Cause(ctx)
}

// sumsByLock returns the sums of all files if none has changed, and otherwise of none. It needs no key, since the lock
// that the home keeps for proofs comes from the plain bytes.
func (e *earlier) sumsByLock(ctx context.Context, files contents, looks []dest.Look) filesum.ByEntry {
	kept, _ := e.memo.Lock()
	for i, look := range looks {
		if !kept.CoversAll() || !look.Alike && e.Listing.Entries[i].Size > 0 {
			return filesum.ByEntry{}
		}
	}
	sums := newSums(&knownPackage{geometry: e.record.Whole(), listing: e.Listing, files: files})
	if sums.noteAll(ctx, files, progress.New(nil)) != nil || sums.lock(e.ID).Whole != kept.Whole {
		return filesum.ByEntry{}
	}
	return sums.ofFiles()
}

// hashFile returns the sum of the file that lies at a range of the contents, and its hash as [memo.Memo.CutHashes] has it.
func hashFile(ctx context.Context, files contents, at listing.Range, pieceBytes int) (sum filesum.Sum, hash digest.Hash, _ error) {
	room := make([]byte, min(int64(pieceBytes), at.Length))
	for off, end, size := at.Off, at.Off+at.Length, int64(pieceBytes); off < end && ctx.Err() == nil; {
		part := room[:min(size-off%size, end-off)]
		if err := files.ReadAt(part, off); err != nil {
			return sum, hash, err
		}
		ofPart := merkle.Piece(part)
		sum, hash = sum.Append(filesum.Of(part), int64(len(part))), digest.Sum("cut file", hash[:], ofPart[:])
		off += int64(len(part))
	}
	return sum, hash, context.Cause(ctx)
}
