package heal

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"baton/internal/core/crypt"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/patch"
	"baton/internal/core/record"
	"baton/internal/files/endpoint"
	"baton/internal/files/source"
	"baton/internal/files/tree"
	"baton/internal/home/memo"
	"baton/internal/role/recipient"
)

const (
	useSendersHome = "run this in the home that sent it"
	useAnotherHome = useSendersHome + ", or have a recipient who has received it do so"
)

// describe finds out where the delivery's bytes lie in the user's files, and sets h.makers.
func (h *healing) describe(ctx context.Context, access *recipient.Access, stocks []*stock) (err error) {
	known := access.Record
	own := h.newMaker(stocks[0], useAnotherHome)
	if own.key, err = access.Key(ctx); err != nil {
		return err
	} else if own.roots, err = access.LotRoots(ctx); err != nil {
		return err
	}
	kept, err := memo.Open(h.Home, known.ID)
	if err != nil {
		return err
	}
	h.Progress.Phase("looking at the files", 0)
	version, name := h.Files, func(listing.Range, *tree.Problems) {}
	if own.listing = h.Listing; version == nil {
		found, err := h.findFiles(ctx, known, own, stocks[0], kept)
		if err != nil {
			return err
		}
		version, name = found, found.name
	}
	if known.Patch() == nil {
		own.contents, h.makers = version, []*maker{own}
		own.name = func(index int, problems *tree.Problems) {
			if span := own.geometry.Span(index); !span.Listing {
				name(listing.Range{Off: span.Offset, Length: int64(span.Length)}, problems)
			}
		}
		return nil
	}
	var lender *maker
	if known.Borrows() && access.IsSender() { // nobody else is given the lender's key
		a := stocks[1].Finder.Delivery
		lender = h.newMaker(stocks[1], "heal "+a.ID.Short()+" with that version's files; or send these files with --replaces "+known.ID.Short())
		lender.key, lender.roots = crypt.PackageKey(h.Home.Key, a.Salt), stocks[1].roots
	}
	layout, recipe, err := h.findRecipe(ctx, known, own, lender, stocks[0], kept)
	if err != nil {
		return err
	}
	if recipe == nil { // this home has received it, and so has all that a recipient's may have
		own.advice = useSendersHome
	}
	own.contents, h.makers = mapped{recipe, known.Patch().RecipeBytes, layout.Map(false), version}, []*maker{own}
	if lender != nil {
		lent, err := memo.Open(h.Home, known.Patch().Base)
		lender.listing, lender.contents, h.makers = fitting(lent.Listing(), lender), mapped{places: layout.Map(true), version: version}, append(h.makers, lender)
		return err
	}
	return nil
}

func (h *healing) newMaker(s *stock, advice string) *maker {
	return &maker{home: h.Home, geometry: s.Terms.Geometry, advice: advice, proven: map[int][]digest.Hash{}, seen: map[int]bool{}}
}

// fitting returns encoded, or nil if it can't be the listing of m's delivery.
func fitting(encoded []byte, m *maker) []byte {
	if int64(len(encoded)) != m.geometry.ListingBytes {
		return nil
	}
	return encoded
}

// findFiles sets m's listing, from the home or else from the relays, and opens the files that it names.
func (h *healing) findFiles(ctx context.Context, known *record.Record, m *maker, s *stock, kept *memo.Memo) (_ found, err error) {
	advance := func() { h.Progress.Advance(0) }
	if m.geometry.ListingBytes > listing.MaxEncodedBytes {
		return nil, fault.Integrity.Errorf("the sender's file list has %d bytes; the limit is %d", m.geometry.ListingBytes, listing.MaxEncodedBytes)
	}
	if m.listing = fitting(kept.Listing(), m); m.listing == nil {
		m.listing, err = m.recover(ctx, s, 0, m.geometry.ListingPieces(), advance)
	}
	if errors.Is(err, errNotAtHand) && known.Patch() == nil {
		m.listing, err = h.deriveListing(ctx, m, s)
	}
	if errors.Is(err, errNotAtHand) {
		return nil, s.unlessSilent(fault.WithHint(fmt.Errorf("the relays have lost the file list of delivery %s, and this home lacks it, so %w", known.ID.Short(), ErrOutOfReach), useAnotherHome))
	} else if err != nil {
		return nil, err
	}
	l, err := listing.Decode(m.listing)
	if err != nil {
		return nil, err
	} else if l.ContentBytes() != known.Whole().ContentBytes {
		return nil, fault.Integrity.Errorf("the sender listed %d bytes of files, and offered %d", l.ContentBytes(), known.Whole().ContentBytes)
	}
	return h.open(ctx, l, advance)
}

// deriveListing recovers a listing whose stripe is lost. The files' contents follow from their names alone, and give
// the rest of its rows. So each of its pieces needs only one parity lot, and the dates that the files have now don't matter.
func (h *healing) deriveListing(ctx context.Context, m *maker, s *stock) ([]byte, error) {
	advance := func() { h.Progress.Advance(0) }
	path, options := h.Paths[0], source.Options{Home: h.Home.Dir, Advance: advance}
	if len(h.Paths) > 1 {
		path, options.Parts = filepath.Base(path), h.Paths
	}
	var bytes int64
	for _, options.Symlinks = range []source.SymlinkPolicy{source.KeepSymlinks, source.FollowSymlinks} {
		scanned, err := h.scan(ctx, path, options)
		if err != nil {
			return nil, err
		}
		defer scanned.Close()
		if bytes = scanned.Listing().ContentBytes(); bytes != m.geometry.ContentBytes {
			continue
		}
		m.contents = scanned
		encoded, err := m.recover(ctx, s, 0, m.geometry.ListingPieces(), advance)
		if errors.Is(err, errNotAtHand) && s.senders { // with no parity left, only the same name and dates give the listing
			return h.tryListing(ctx, m, s, scanned.Listing().Encode())
		}
		return encoded, err
	}
	return nil, fault.WithHint(fmt.Errorf("%w: they have %d bytes, and %d were sent", ErrDiffers, bytes, m.geometry.ContentBytes),
		"the list of files is lost too, so files that the send left out must be moved away; or "+useAnotherHome)
}

// tryListing returns encoded if it gives the first stripe's roots, and otherwise [errNotAtHand].
func (h *healing) tryListing(ctx context.Context, m *maker, s *stock, encoded []byte) ([]byte, error) {
	if m.listing = fitting(encoded, m); m.listing == nil {
		return nil, errNotAtHand
	}
	if _, err := (task{stock: s, maker: m}).read(ctx, nil, h.Progress); errors.Is(err, ErrDiffers) {
		return nil, errNotAtHand
	} else if err != nil {
		return nil, err
	}
	return encoded, nil
}

// findRecipe returns a patch's layout, and its recipe as it was uploaded. The recipe is nil if the home has only the layout.
func (h *healing) findRecipe(ctx context.Context, known *record.Record, own, lender *maker, s *stock, kept *memo.Memo) (patch.Layout, []byte, error) {
	stated := known.Patch()
	if p, err := patch.Decode(stated.Whole, kept.Recipe()); err == nil && lender != nil {
		return p.Layout, p.EncodeWithKeys(lender.geometry, lender.key), nil
	} else if err == nil && !stated.Borrows() {
		return p.Layout, p.Encode(), nil
	} else if extents := kept.Extents(); len(extents) > 0 {
		return patch.NewLayout(extents), nil, nil
	}
	first := own.geometry.ListingPieces()
	pieces := int((stated.RecipeBytes + int64(own.geometry.PieceBytes) - 1) / int64(own.geometry.PieceBytes))
	carried, err := own.recover(ctx, s, first, first+pieces, func() { h.Progress.Advance(0) })
	if errors.Is(err, errNotAtHand) {
		advice := useAnotherHome
		if stated.Borrows() { // no recipient keeps a recipe that has keys
			advice = useSendersHome
		}
		err = s.unlessSilent(fault.WithHint(fmt.Errorf("the relays have lost the list of what delivery %s changes, and this home lacks it, so %w", known.ID.Short(), ErrOutOfReach), advice))
	}
	if err != nil {
		return patch.Layout{}, nil, err
	}
	recipe := carried[:min(stated.RecipeBytes, int64(len(carried)))]
	p, err := patch.Decode(stated.Whole, recipe)
	if err != nil {
		return patch.Layout{}, nil, err
	}
	return p.Layout, recipe, nil
}

// mapped reads the contents of a patch, or of its lender, from the files of the whole version.
type mapped struct {
	recipe      []byte // nil if it is not at hand
	recipeBytes int64  // that come before the mapped bytes
	places      patch.Map
	version     endpoint.Reader
}

// ReadAt returns [errNotAtHand], and reads nothing, unless it has all of the bytes.
func (c mapped) ReadAt(p []byte, off int64) error {
	if off < c.recipeBytes {
		if int64(len(c.recipe)) != c.recipeBytes {
			return errNotAtHand
		}
		n := copy(p, c.recipe[off:])
		p, off = p[n:], off+int64(n)
	}
	wanted := listing.Range{Off: off - c.recipeBytes, Length: int64(len(p))}
	if !c.places.Covers(wanted) {
		return errNotAtHand
	}
	return c.places.Read(c.version.ReadAt, p, wanted.Off)
}
