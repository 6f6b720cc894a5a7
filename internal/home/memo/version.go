package memo

import (
	"maps"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/listing"
	"baton/internal/core/patch"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/home"
	"baton/internal/system/disk"
)

type fileHash struct {
	_     struct{} `cbor:",toarray"`
	Entry int
	Hash  digest.Hash
}

// CutHashes returns, by entry, the hashes that commit 9f0f77b kept of the files that a later version had cut.
func (m *Memo) CutHashes() map[int]digest.Hash {
	kept, _ := codec.Decode[[]fileHash](m.read("cut", listing.MaxEntries*2*digest.Size)) // a missing file gives none
	hashes := map[int]digest.Hash{}
	for _, file := range kept {
		hashes[file.Entry] = file.Hash
	}
	return hashes
}

// NoteLater notes in the memo of a first version that the home receives a later one. The first one's record does not
// say so if that send was stopped just after its handoff.
func NoteLater(h *home.Home, first, later delivery.ID) error {
	m, err := Open(h, first)
	if known := Later(h, first); err == nil && !slices.Contains(known, later) {
		return m.keep("later", codec.Encode(append(known, later)))
	}
	return err
}

// Later returns the deliveries that [NoteLater] has noted. Any sender may have named the first as an earlier version.
func Later(h *home.Home, first delivery.ID) []delivery.ID {
	m := &Memo{h.WorkPath(Kind, first.String()), first}
	ids, _ := codec.Decode[[]delivery.ID](m.read("later", record.MaxAttachmentBytes)) // a missing file gives none
	return ids
}

// Unmoved returns all that [Memo.AddUnmoved] has stored.
func (m *Memo) Unmoved() map[[2]disk.Origin]bool {
	kept, _ := codec.Decode[[][2]disk.Origin](m.read("unmoved", listing.MaxEntries*2*digest.Size)) // a missing file gives none
	all := map[[2]disk.Origin]bool{}
	for _, pair := range kept {
		all[pair] = true
	}
	return all
}

// AddUnmoved stores pairs of a folder and a cut file that had never left it.
func (m *Memo) AddUnmoved(pairs [][2]disk.Origin) error {
	all := m.Unmoved()
	known := len(all)
	for _, pair := range pairs {
		all[pair] = true
	}
	if len(all) == known {
		return nil
	}
	return m.keep("unmoved", codec.Encode(slices.Collect(maps.Keys(all))))
}

// A Tree is a package's folder that a receive has used.
type Tree struct {
	_      struct{} `cbor:",toarray"`
	In     []byte   // the destination in which it was then
	Origin disk.Origin
	Holds  Holding
}

// A Holding says how much of a delivery a [Tree] has got.
type Holding uint8

// The holdings are stored.
const (
	Some     Holding = iota // a receive has begun there
	Whole                   // it may have been all of it, without the files that were cut
	Formerly                // it has gone back to an earlier version since
)

// Trees returns what [Memo.KeepTrees] has stored.
func (m *Memo) Trees() []Tree {
	trees, _ := codec.Decode[[]Tree](m.read("trees", record.MaxAttachmentBytes)) // a missing file gives none
	return trees
}

// KeepTrees stores the folders that have got some or all of the delivery.
func (m *Memo) KeepTrees(trees []Tree) error { return m.keep("trees", codec.Encode(trees)) }

// Index returns what the sender knows of the delivery's pieces, or nil.
func (m *Memo) Index() patch.Index { return m.read("index", statement.MaxRecipeBytes) }

// KeepIndex stores the index, so that a later version need not upload the same pieces again.
func (m *Memo) KeepIndex(index patch.Index) error { return m.keep("index", index) }

// Recipe returns the recipe of a patch which the home has sent, without its keys, or nil.
func (m *Memo) Recipe() []byte { return m.read("recipe", statement.MaxRecipeBytes) }

// KeepRecipe stores what [Memo.Recipe] returns.
func (m *Memo) KeepRecipe(encoded []byte) error { return m.keep("recipe", encoded) }

// Lender returns the attachment of a patch which the home has sent, or nil.
func (m *Memo) Lender() []byte { return m.read("lender", record.MaxAttachmentBytes) }

// KeepLender stores what [Memo.Lender] returns.
func (m *Memo) KeepLender(encoded []byte) error { return m.keep("lender", encoded) }

// WholeRoots returns the lot roots of a patch's whole version, end to end, or nil.
func (m *Memo) WholeRoots() []byte { return m.read("roots", record.MaxAttachmentBytes) }

// KeepWholeRoots stores what [Memo.WholeRoots] returns.
func (m *Memo) KeepWholeRoots(joined []byte) error { return m.keep("roots", joined) }

// Extents returns the extents of a patch that the home has received, or none.
func (m *Memo) Extents() []patch.Extent {
	extents, _ := codec.Decode[[]patch.Extent](m.read("extents", statement.MaxRecipeBytes)) // a missing file gives none
	return extents
}

// KeepExtents stores what [Memo.Extents] returns.
func (m *Memo) KeepExtents(extents []patch.Extent) error {
	return m.keep("extents", codec.Encode(extents))
}
