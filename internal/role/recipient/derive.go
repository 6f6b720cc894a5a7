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
	"baton/internal/core/listing"
	"baton/internal/core/merkle"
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
	sums, err := r.sumsByMarks(ctx, e, files, wanted)
	if err != nil {
		return err
	}
	// An update by such a release may have been stopped, after it had replaced some neighbours. It has left the hashes
	// of the cut files. It was about to replace the others, and may still do so unless a time singles one out as edited.
	cut, layout := e.memo.CutHashes(), e.Listing.Layout()
	timed := slices.ContainsFunc(looks, func(look dest.Look) bool { return look.SameTime })
	for _, i := range wanted {
		_, proved := sums[i]
		if begun := r.halfMerged && (looks[i].SameTime || !timed); !proved && (begun || cut[i] != digest.Hash{}) {
			size := e.Listing.Entries[i].Size
			if sum, hash, err := hashFile(ctx, files, listing.Range{Off: layout[i] - size, Length: size}, e.record.Whole().PieceBytes); err == nil && (begun || hash == cut[i]) {
				sums[i] = sum
			}
		}
	}
	maps.Copy(e.Sums, sums)
	_ = e.memo.AddSums(sums) // at worst a rerun refuses the files
	return nil
}

// sumsByMarks returns the sums of those wanted files whose pieces all match their marks.
func (r *reception) sumsByMarks(ctx context.Context, e *earlier, files contents, wanted []int) (filesum.ByEntry, error) {
	sums := filesum.ByEntry{}
	key, err := PackageKey(ctx, Options{Home: r.Home, Client: r.Client, Progress: progress.New(r.Progress.Warn), Delivery: e.ID, Records: r.Records, Record: e.record})
	if err != nil { // the user may have been revoked from it
		return sums, context.Cause(ctx)
	}
	marks, err := openMarks(e.memo)
	if err != nil {
		return nil, err
	}
	defer marks.close()
	g, layout := e.record.Whole(), e.Listing.Layout()
	var ranges []listing.Range
	for _, i := range wanted {
		size := e.Listing.Entries[i].Size
		ranges, sums[i] = append(ranges, listing.Range{Off: layout[i] - size, Length: size}), 0
	}
	p, sealed := &knownPackage{geometry: g, packageKey: key, files: files}, buffer.New(g.SealedBytes())
	for _, index := range piecesOf(g, ranges) {
		spans := layout.Spans(rangeOf(g, index))
		read := marks.has(index) && p.seal(ctx, index, sealed, func(plain []byte) {
			for span := range spans {
				if before, open := sums[span.Entry]; open {
					sums[span.Entry] = before.Append(filesum.Of(plain[span.From:span.To]), span.To-span.From)
				}
			}
		}) == nil
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		} else if !read || !marks.match(index, [markBytes]byte(sealed)) {
			for span := range spans {
				delete(sums, span.Entry)
			}
		}
	}
	return sums, nil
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
