package memo

import (
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/patch"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/home"
)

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

// Index returns what the sender knows of the delivery's pieces, or nil.
func (m *Memo) Index() patch.Index { return m.read("index", statement.MaxRecipeBytes) }

// KeepIndex stores the index, so that a later version need not upload the same pieces again.
func (m *Memo) KeepIndex(index patch.Index) error { return m.keep("index", index) }

// Recipe returns the recipe of a patch which the home has sent, without its keys, or of one that it has received
// and that has none. Otherwise it returns nil.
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
