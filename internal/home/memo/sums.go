package memo

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/filesum"
	"baton/internal/core/listing"
)

const sumsPrefix = "sums-"

type fileSum struct {
	_     struct{} `cbor:",toarray"`
	Entry int
	Sum   filesum.Sum
}

// Sums returns all that [Memo.AddSums] has stored, except what is damaged. It fails if a file can't be read.
func (m *Memo) Sums() (filesum.ByEntry, error) {
	files, err := os.ReadDir(m.Dir)
	if err != nil {
		return nil, fault.Local.Wrap(err)
	}
	sums := filesum.ByEntry{}
	for _, file := range files {
		name, ours := strings.CutSuffix(file.Name(), formatSuffix)
		if !ours || !strings.HasPrefix(name, sumsPrefix) {
			continue
		}
		encoded, err := m.load(name, listing.MaxEntries*digest.Size)
		if err != nil {
			return nil, err
		}
		kept, _ := codec.Decode[[]fileSum](encoded) // a damaged file gives none
		for _, f := range kept {
			sums[f.Entry] = f.Sum
		}
	}
	return sums, nil
}

// AddSums stores the sums of files that were verified. Each call that brings news writes a file of its own, so
// commands that run at once lose nothing of each other's.
func (m *Memo) AddSums(sums filesum.ByEntry) error {
	known, _ := m.Sums() // what can't be read is stored again
	var fresh []fileSum
	for _, entry := range slices.Sorted(maps.Keys(sums)) {
		if _, has := known[entry]; !has {
			fresh = append(fresh, fileSum{Entry: entry, Sum: sums[entry]})
		}
	}
	if len(fresh) == 0 {
		return nil
	}
	encoded := codec.Encode(fresh)
	name := digest.Sum("sums", encoded)
	return m.keep(fmt.Sprintf("%s%x", sumsPrefix, name[:8]), encoded)
}
