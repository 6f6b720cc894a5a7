package patch_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/crypt"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/listing"
	"baton/internal/core/patch"
)

const pieceBytes = geometry.Align

func geometryOf(contents []byte) geometry.Geometry {
	return geometry.Geometry{ListingBytes: 1, ContentBytes: int64(len(contents)), PieceBytes: pieceBytes, Data: 4, Parity: 1, StripeRows: 8}
}

func baseOf(g geometry.Geometry, contents []byte) patch.Base {
	b := patch.Base{Geometry: g, Key: crypt.Key{1}, Index: patch.NewIndex(g.Rows() * g.Data)}
	for index := 1; index < g.Pieces(); index++ {
		padded, span := make([]byte, g.PieceBytes), g.Span(index)
		copy(padded, contents[span.Offset:])
		known := patch.PrintOf(padded[:span.Length])
		known.Nonce = b.Key.Nonce(padded, index)
		b.Index.Set(index, known)
	}
	return b
}

// plan searches a version in steps of so many bytes.
func plan(b patch.Base, version []byte, step int) *patch.Patch {
	search := patch.NewSearch(b)
	var matches []patch.Match
	for at := 0; at < len(version); at += step {
		from, to := max(at-search.Overlap(), 0), min(at+step, len(version))
		matches = append(matches, search.See(version[from:to], int64(from), to == len(version))...)
	}
	matches = slices.DeleteFunc(matches, func(m patch.Match) bool { return !b.Confirms(m, version[m.At:][:m.Length]) })
	g := geometryOf(version)
	return patch.New(g, patch.Recipe{Hashes: make([]byte, g.Rows()*g.Data*digest.Size), Extents: b.Extents(matches, g.ContentBytes)})
}

func noise(r *rand.Rand, bytes int) []byte {
	data := make([]byte, bytes)
	for i := range data {
		data[i] = byte(r.Uint32())
	}
	return data
}

func TestAPatchGivesTheVersionAndOpensNothingThatWasCut(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		old := noise(r, 30*pieceBytes+r.IntN(pieceBytes))
		version, allowed := old, 0
		for range r.IntN(4) {
			at, fresh := r.IntN(len(version)), noise(r, r.IntN(2)*r.IntN(3*pieceBytes))
			cut := min([]int{0, len(fresh), r.IntN(3 * pieceBytes)}[r.IntN(3)], len(version)-at)
			version, allowed = slices.Concat(version[:at], fresh, version[at+cut:]), allowed+len(fresh)+3*pieceBytes
		}
		b := baseOf(geometryOf(old), old)
		p, err := patch.Decode(geometryOf(version), plan(b, version, 1+r.IntN(8*pieceBytes)).EncodeWithKeys(b.Geometry, b.Key))
		if err != nil || p.NewBytes > int64(allowed) {
			t.Fatalf("seed %d: more than %d new bytes, or %v", seed, allowed, err)
		}
		rebuilt := make([]byte, len(version))
		for part := range p.Map(true).Within(listing.Range{Length: int64(len(old))}) {
			copy(rebuilt[part.At:], old[part.Off:][:part.Length])
		}
		for part := range p.Map(false).Within(listing.Range{Length: p.NewBytes}) {
			copy(rebuilt[part.At:], version[part.At:][:part.Length])
		}
		keys, err := p.KeyRing(b.Geometry)
		if err != nil || !bytes.Equal(rebuilt, version) {
			t.Fatalf("seed %d: the patch does not give the version: %v", seed, err)
		}
		for index := range b.Geometry.Pieces() {
			span := b.Geometry.Span(index)
			if key, has := keys.Key(index); has && (span.Listing || key != b.Key.Piece(index) || !bytes.Contains(version, old[span.Offset:][:span.Length])) {
				t.Fatalf("seed %d: the patch has a wrong key for piece %d, or that of bytes which were cut", seed, index)
			}
		}
	}
}

func TestPiecesAreFoundTwiceAndAmongZeros(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	picture := noise(r, 4*pieceBytes)
	old := slices.Concat(picture, make([]byte, 20*pieceBytes), noise(r, pieceBytes+9))
	b := baseOf(geometryOf(old), old)
	p := plan(b, slices.Concat([]byte("x"), picture, old), 1<<20)
	if pieces := slices.Collect(p.Map(true).Pieces(b.Geometry)); p.NewBytes != 1 || len(pieces) != b.Geometry.Pieces()-1 {
		t.Errorf("%d new bytes, and the pieces %v", p.NewBytes, pieces)
	}
}

func TestARecipeThatDoesNotFitIsRefused(t *testing.T) {
	g := geometryOf(make([]byte, 10))
	hashes := make([]byte, g.Data*digest.Size)
	for name, r := range map[string]patch.Recipe{
		"no hashes":          {Extents: []patch.Extent{{Length: 10}}},
		"too short":          {Hashes: hashes, Extents: []patch.Extent{{Length: 9}}},
		"too long":           {Hashes: hashes, Extents: []patch.Extent{{Length: 11}}},
		"a gap in new bytes": {Hashes: hashes, Extents: []patch.Extent{{Off: 1, Length: 10}}},
		"before the base":    {Hashes: hashes, Extents: []patch.Extent{{Shared: true, Off: -1, Length: 10}}},
		"beyond the base":    {Hashes: hashes, Extents: []patch.Extent{{Shared: true, Off: 1, Length: 10}}, Keys: make([]byte, 32)},
		"no key":             {Hashes: hashes, Extents: []patch.Extent{{Shared: true, Length: 10}}},
	} {
		p, err := patch.Decode(g, codec.Encode(r))
		if err == nil {
			_, err = p.KeyRing(g)
		}
		if err == nil {
			t.Errorf("%s: it is accepted", name)
		}
	}
}

func BenchmarkSee(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 0))
	old, other := noise(r, 64<<20), noise(r, 64<<20)
	g := geometryOf(old)
	g.PieceBytes = 1 << 20
	base := baseOf(g, old)
	for name, version := range map[string][]byte{"unchanged": old, "new": other} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(version)))
			for b.Loop() {
				patch.NewSearch(base).See(version, 0, true)
			}
		})
	}
}
