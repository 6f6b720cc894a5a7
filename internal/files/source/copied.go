package source

// A copy of an excluded file has another name and another origin, so only its bytes show it. The excluded file must
// be as the earlier version found it: one that has been written since may itself be the copy, of a file that is sent.

import (
	"context"
	"crypto/sha256"
	"io"
	"os"

	"baton/internal/core/listing"
	"baton/internal/core/printable"
)

// A Stamp is a file's size, and its modification time in nanoseconds since 1970.
type Stamp struct {
	_             struct{} `cbor:",toarray"`
	Size, ModTime int64
}

// A stamped is a file whose bytes may be compared.
type stamped struct {
	Stamp
	inner string // its path below the package's top
	open  func() (*os.File, error)
}

// Stamps returns those of the excluded files that are not empty.
func (s *Source) Stamps() (all []Stamp) {
	for _, f := range s.withheld {
		all = append(all, f.Stamp)
	}
	return all
}

// stamped returns the zero value unless o is a file.
func (o omission) stamped() stamped {
	if !o.mode.IsRegular() {
		return stamped{}
	}
	info, err := os.Stat(o.path)
	if err != nil || !info.Mode().IsRegular() {
		return stamped{}
	}
	return stamped{Stamp{Size: info.Size(), ModTime: modTime(info)}, o.inner, func() (*os.File, error) { return os.Open(o.path) }}
}

// sameSize are files of one size.
type sameSize struct {
	withheld []stamped // are excluded, and have not changed since the earlier version
	added    []stamped // are new in this version
	sent     []stamped // were in the earlier version, perhaps at another path
}

// checkNotCopied refuses a new file with bytes that the earlier version has left out, and has not sent in another file.
func (s *Source) checkNotCopied(ctx context.Context, earlier Replaced) error {
	for _, files := range s.groupBySize(earlier) {
		withheld, sent := twinFinder{files: files.withheld, advance: s.walker.advance}, twinFinder{files: files.sent, advance: s.walker.advance}
		for _, f := range files.added {
			if original := withheld.find(ctx, f); original != "" && sent.find(ctx, f) == "" && ctx.Err() == nil {
				return askForPatterns(printable.Text(s.listing.Name+"/"+f.inner) + " is a copy of " + printable.Text(original) + ", which the earlier version left out")
			}
		}
	}
	return ctx.Err()
}

// groupBySize returns a group for each size that an unchanged excluded file has.
func (s *Source) groupBySize(earlier Replaced) (groups []*sameSize) {
	wasOut, bySize := map[Stamp]bool{}, map[int64]*sameSize{}
	for _, stamp := range earlier.Stamps {
		wasOut[stamp] = true
	}
	for _, f := range s.withheld {
		if !wasOut[f.Stamp] {
			continue
		}
		if bySize[f.Size] == nil {
			bySize[f.Size] = new(sameSize)
			groups = append(groups, bySize[f.Size])
		}
		bySize[f.Size].withheld = append(bySize[f.Size].withheld, f)
	}
	gone := map[Stamp]bool{} // a file that was sent keeps its stamp under a new name
	if earlier.Files != nil {
		for i, e := range earlier.Files.Entries {
			if bySize[e.Size] != nil && !has(s.listing, earlier.Files.Inner(i)) {
				gone[stampOf(e)] = true
			}
		}
	}
	for i, e := range s.listing.Entries {
		group := bySize[e.Size]
		if group == nil {
			continue
		}
		f := stamped{stampOf(e), s.listing.Inner(i), func() (*os.File, error) { return s.tree.Open(i) }}
		if has(earlier.Files, f.inner) || gone[f.Stamp] {
			group.sent = append(group.sent, f)
		} else {
			group.added = append(group.added, f)
		}
	}
	return groups
}

func stampOf(e listing.Entry) Stamp { return Stamp{Size: e.Size, ModTime: e.ModTime} }

// A twinFinder finds a file among others of its size. It reads all of a file only if a sample from its middle matches,
// since thousands of frames can have one size.
type twinFinder struct {
	files   []stamped
	advance func()
	unread  map[checksum][]stamped // by their samples
	read    map[checksum]string
}

type checksum [sha256.Size]byte

// find returns the path of a file with f's bytes, or "". A file that can't be read equals none.
func (b *twinFinder) find(ctx context.Context, f stamped) string {
	const sampleBytes = 4096
	if b.unread == nil {
		b.unread, b.read = map[checksum][]stamped{}, map[checksum]string{}
		for _, other := range b.files {
			if sample, ok := b.sum(ctx, other, sampleBytes); ok {
				b.unread[sample] = append(b.unread[sample], other)
			}
		}
	}
	sample, _ := b.sum(ctx, f, sampleBytes)
	alike, seen := b.unread[sample]
	if !seen {
		return ""
	}
	b.unread[sample] = nil
	for _, other := range alike {
		if whole, ok := b.sum(ctx, other, other.Size); ok {
			b.read[whole] = other.inner
		}
	}
	whole, _ := b.sum(ctx, f, f.Size)
	return b.read[whole]
}

// sum hashes up to length bytes from the middle of f.
func (b *twinFinder) sum(ctx context.Context, f stamped, length int64) (_ checksum, ok bool) {
	const stepBytes = 1 << 20
	if ctx.Err() != nil {
		return checksum{}, false
	}
	file, err := f.open()
	if err != nil {
		return checksum{}, false
	}
	defer file.Close()
	length = min(length, f.Size)
	hash, part := sha256.New(), io.NewSectionReader(file, (f.Size-length)/2, length)
	for ; length > 0; length -= stepBytes {
		if _, err := io.CopyN(hash, part, min(length, stepBytes)); err != nil || ctx.Err() != nil {
			return checksum{}, false
		}
		b.advance()
	}
	return checksum(hash.Sum(nil)), true
}
