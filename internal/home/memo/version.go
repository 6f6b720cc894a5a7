package memo

import (
	"os"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/core/patch"
	"baton/internal/core/record"
	"baton/internal/home"
)

// Peek returns the memo of a delivery for reading. It creates nothing.
func Peek(h *home.Home, id delivery.ID) *Memo { return &Memo{h.WorkPath(Kind, id.String()), id} }

// Recipe returns a patch's encoded recipe, or nil if it is missing or damaged.
func (m *Memo) Recipe() []byte { return m.read("recipe", listing.MaxRecipeBytes) }

// KeepRecipe stores a patch's encoded recipe.
func (m *Memo) KeepRecipe(encoded []byte) error { return m.keep("recipe", encoded) }

// Patch returns the kept recipe of the patch whose files are listed, or nil. A
// sender's listing does not point to its recipe, so it returns one that does.
func (m *Memo) Patch(files *listing.Listing) (*patch.Patch, *listing.Listing) {
	encoded, pointing := m.Recipe(), *files
	if !files.IsPatch() {
		pointing.Recipe = patch.Pointer(encoded)
	}
	p, err := patch.Open(&pointing, encoded)
	if err != nil {
		return nil, nil
	}
	return p, &pointing
}

// EncodedPatch returns a patch's listing and recipe as its pieces hold them, or nil.
func (m *Memo) EncodedPatch() (encodedListing, recipe []byte) {
	files, err := listing.Decode(m.Listing())
	if err != nil {
		return nil, nil
	}
	p, pointing := m.Patch(files)
	if p == nil {
		return nil, nil
	}
	return pointing.Encode(), p.Encoded
}

// Loans returns the attachment of a patch that the home is sending, or nil.
func (m *Memo) Loans() []byte { return m.read("loans", record.MaxAttachmentBytes) }

// KeepLoans stores that attachment.
func (m *Memo) KeepLoans(encoded []byte) error { return m.keep("loans", encoded) }

// Changed returns what [Memo.KeepChanged] stored for a folder.
func (m *Memo) Changed(folder string) []byte {
	return m.read(placeName("changed", folder), listing.MaxEntries)
}

// KeepChanged stores which entries a receive is about to replace in a folder, so that a rerun can still name them.
func (m *Memo) KeepChanged(folder string, entries []byte) error {
	return m.keep(placeName("changed", folder), entries)
}

// Reached reports whether [Memo.NoteReached] was called for a path.
func (m *Memo) Reached(path string) bool { return m.read(placeName("reached", path), 0) != nil }

// NoteReached notes that all of a version has been at a path.
func (m *Memo) NoteReached(path string) error { return m.keep(placeName("reached", path), nil) }

func placeName(what, folder string) string {
	return what + "-" + digest.Sum("place", []byte(folder)).String()[:16]
}

// A Descent says whose delivery the home has received, and which versions that follows, the latest first.
type Descent struct {
	_       struct{} `cbor:",toarray"`
	Sender  identity.ID
	Earlier []delivery.ID
}

// maxDescentBytes has room for far more earlier versions than a record names.
const maxDescentBytes = 1 << 16

// KeepDescent stores the delivery's.
func (m *Memo) KeepDescent(d Descent) error { return m.keep("descent", codec.Encode(d)) }

// Descents returns all that the home has kept.
func Descents(h *home.Home) map[delivery.ID]Descent {
	all := map[delivery.ID]Descent{}
	memos, _ := os.ReadDir(h.WorkPath(Kind, "")) // a new home has none
	for _, entry := range memos {
		if id, err := delivery.ParseID(entry.Name()); err == nil {
			if d, err := codec.Decode[Descent](Peek(h, id).read("descent", maxDescentBytes)); err == nil {
				all[id] = d
			}
		}
	}
	return all
}
