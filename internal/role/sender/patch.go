package sender

// A new version is sent as a patch if it shares enough with an earlier version: see package patch. This file reads
// the source to make the patch, and checks every later read against that first read. base.go chooses the earlier
// version.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/crypt"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/listing"
	"baton/internal/core/merkle"
	"baton/internal/core/opening"
	"baton/internal/core/patch"
	"baton/internal/core/statement"
	"baton/internal/files/endpoint"
	"baton/internal/files/tree"
	"baton/internal/home/memo"
	"baton/internal/role/sender/encode"
	"baton/internal/system/buffer"
)

// batchBytes of a version are read in one go, and searched while the next are read.
const batchBytes = 32 << 20

// A patching is the in-memory state of an attempt that is a patch.
type patching struct {
	*patch.Patch
	recipe []byte      // as it is uploaded
	index  patch.Index // of the whole version
	lender []byte      // see [statement.Patch]
	reread bool        // the parts of the source that need a second read have had it
	lapses time.Time   // when the last census that found all copies of the borrowed lots becomes too old to count
}

// patch returns the attempt's patch statement, or nil if the attempt is not a patch.
func (a *attempt) patch() *statement.Patch {
	if a.Edition == nil {
		return nil
	}
	return a.Edition.Version.Patch
}

// bytes returns the size of the attempt's files.
func (a *attempt) bytes() int64 {
	if p := a.patch(); p != nil {
		return p.Whole.ContentBytes
	}
	return a.terms().Geometry.ContentBytes
}

// contents returns what the attempt's pieces hold after the listing.
func (s *send) contents() endpoint.Reader {
	if s.patch == nil {
		return s.source
	}
	return carried{s.patch.recipe, s.patch.Map(false), s.planned()}
}

// carried reads the contents that a patch uploads: its recipe, and then the new bytes.
type carried struct {
	recipe  []byte
	places  patch.Map
	version endpoint.Reader
}

func (c carried) ReadAt(p []byte, off int64) error {
	copy(p, c.recipe[min(off, int64(len(c.recipe))):])
	return c.places.Read(c.version.ReadAt, p, off-int64(len(c.recipe)))
}

// planned reads the contents of the whole new version. It gives the bytes from which the patch was made, or [encode.ErrChanged].
type planned struct {
	*patching
	source endpoint.Reader
	rooms  *sync.Pool
}

func (s *send) planned() planned {
	return planned{s.patch, s.source, roomsOf(s.patch.Whole)}
}

func roomsOf(g geometry.Geometry) *sync.Pool {
	return &sync.Pool{New: func() any { return new(buffer.New(g.SealedBytes())) }}
}

func (v planned) ReadAt(p []byte, off int64) error {
	for index := range patch.PiecesOf(v.Whole, listing.Range{Off: off, Length: int64(len(p))}) {
		err := v.read(index, func() {}, func(plain []byte, start int64) { copy(p[max(start-off, 0):], plain[max(off-start, 0):]) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (v planned) read(index int, hasRead func(), use func(plain []byte, off int64)) error {
	room, span := v.rooms.Get().(*[]byte), v.Whole.Span(index)
	defer v.rooms.Put(room)
	plain := (*room)[:span.Length]
	if err := v.source.ReadAt(plain, span.Offset); err != nil {
		return err
	}
	if hasRead(); opening.PieceSum(plain) != v.index.At(index).Sum {
		return encode.ErrChanged
	}
	use(plain, span.Offset)
	return nil
}

// compareWhole returns [encode.ErrChanged] unless the chosen parts of the source are as the patch has them. The journal's
// rows don't show that, since they hold only what is new.
func (s *send) compareWhole(ctx context.Context, chosen func(listing.Range) bool) error {
	if s.patch == nil {
		return nil
	}
	version, g := s.planned(), s.patch.Whole
	var pieces []int
	for index := g.ListingPieces(); index < g.Pieces(); index++ {
		if span := g.Span(index); chosen(listing.Range{Off: span.Offset, Length: int64(span.Length)}) {
			pieces = append(pieces, index)
		}
	}
	s.showUnread(int64(len(pieces)) * int64(g.PieceBytes))
	defer s.Progress.Expect(0)
	var reader tree.Reader
	for batch := range slices.Chunk(pieces, batchBytes/g.PieceBytes) {
		err := reader.Row(len(batch), func(at int, hasRead func()) error {
			return cmp.Or(context.Cause(ctx), version.read(batch[at], hasRead, func(plain []byte, _ int64) { s.Progress.HasRead(int64(len(plain))) }))
		})
		if err != nil {
			return err
		}
	}
	s.patch.reread = true
	return nil
}

func everything(listing.Range) bool { return true }

// hashWhole reads a patch's version for its hash list.
func (s *send) hashWhole(ctx context.Context) error {
	version, hasher := s.planned(), s.attemptsHasher()
	s.Progress.Phase("making the hash list", version.Whole.ContentBytes)
	for index := range patch.PiecesOf(version.Whole, listing.Range{Length: version.Whole.ContentBytes}) {
		err := version.read(index, func() {}, func(plain []byte, off int64) {
			hasher.Add(plain, off)
			s.Progress.Advance(int64(len(plain)))
		})
		if err := cmp.Or(err, context.Cause(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// readForPatch reads the source once, and returns it as a patch on base, without its recipe. key is the new version's.
func (s *send) readForPatch(ctx context.Context, whole geometry.Geometry, key crypt.Key, base patch.Base) (*patching, error) {
	s.Progress.Phase("finding what has changed", whole.ContentBytes)
	pieces, search := whole.Rows()*whole.Data, patch.NewSearch(base)
	hashes, index := make([]byte, pieces*digest.Size), patch.NewIndex(pieces)
	e, rooms := &encode.Encoder{Geometry: whole, Key: key, Listing: s.listing, Contents: s.source}, roomsOf(whole)
	var matches []patch.Match
	var searching errgroup.Group
	var window, spare []byte // the bytes from start on, and the room for the next
	var start int64
	for first := 0; first < pieces; first += batchBytes / whole.PieceBytes {
		count := min(batchBytes/whole.PieceBytes, pieces-first)
		end := min(int64(max(first+count-whole.ListingPieces(), 0))*int64(whole.PieceBytes), whole.ContentBytes)
		dropped := max(len(window)-search.Overlap(), 0)
		start += int64(dropped)
		window, spare = append(slices.Grow(spare[:0], int(end-start)), window[dropped:]...)[:end-start], window
		err := e.Reader.Row(count, func(at int, hasRead func()) error {
			room := rooms.Get().(*[]byte)
			defer rooms.Put(room)
			one, err := e.SealInto(ctx, *room, first+at, func(part []byte, off int64) {
				if hasRead(); len(part) > 0 {
					s.Progress.Advance(int64(copy(window[off-start:], part)))
				}
			})
			hash := merkle.Piece(*room)
			copy(hashes[(first+at)*digest.Size:], hash[:])
			index.Set(first+at, one)
			return err
		})
		if err := errors.Join(searching.Wait(), err); err != nil {
			return nil, err
		}
		data, from := window, start
		searching.Go(func() error {
			matches = append(matches, confirmed(base, search.See(data, from, end == whole.ContentBytes), data, from)...)
			return nil
		})
	}
	err := searching.Wait()
	return &patching{Patch: patch.New(whole, patch.Recipe{Hashes: hashes, Extents: base.Extents(matches, whole.ContentBytes)}), index: index}, err
}

// confirmed returns the matches whose bytes really are in base. data has their bytes, and begins at start.
func confirmed(base patch.Base, matches []patch.Match, data []byte, start int64) []patch.Match {
	_ = encode.InParallel(len(matches), func(i int) error { // which gives no error
		if m := matches[i]; !base.Confirms(m, data[m.At-start:][:m.Length]) {
			matches[i] = patch.Match{}
		}
		return nil
	})
	return slices.DeleteFunc(matches, func(m patch.Match) bool { return m == patch.Match{} })
}

// keepPatch gives a new attempt the root of its whole version, and stores what a rerun needs.
func (s *send) keepPatch(a *attempt, p *patching) error {
	if s.patch = p; p == nil {
		return nil
	}
	roots := p.LotRoots(a.id())
	a.patch().Root = merkle.Root(a.id(), roots)
	m, err := memo.Open(s.Home, a.id())
	if err != nil {
		return err
	}
	return errors.Join(m.KeepRecipe(p.Encode()), m.KeepIndex(p.index), m.KeepLender(p.lender), m.KeepWholeRoots(digest.Join(roots)))
}

// resumePatch sets s.patch to the attempt's. It returns [encode.ErrChanged] if the home has lost the patch, or has another.
func (s *send) resumePatch() error {
	stated := s.attempt.patch()
	if stated == nil || s.patch != nil {
		return nil
	}
	id := s.attempt.id()
	m, err := memo.Open(s.Home, id)
	if err != nil {
		return err
	}
	p := &patching{recipe: m.Recipe(), index: m.Index(), lender: m.Lender()}
	if p.Patch, err = patch.Decode(stated.Whole, p.recipe); err != nil || !p.index.Fits(stated.Whole) || merkle.Root(id, p.LotRoots(id)) != stated.Root {
		return encode.ErrChanged
	}
	if stated.Borrows() {
		lender, err := stated.OpenLender(s.Home.Network, s.Home.ID(), p.lender)
		if err != nil {
			return encode.ErrChanged
		}
		p.recipe = p.EncodeWithKeys(lender.Geometry, crypt.PackageKey(s.Home.Key, lender.Salt))
	}
	s.patch = p
	return nil
}

// sealed returns what the attempt's seal covers, given its lot roots.
func (a *attempt) sealed(lotRoots []digest.Hash) []digest.Hash {
	if a.patch() == nil {
		return lotRoots
	}
	return append(slices.Clip(lotRoots), a.version().Binding())
}
