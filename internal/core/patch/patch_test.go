package patch

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"baton/internal/core/crypt"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/core/merkle"
)

var (
	tagger  = NewTagger(identity.FromSeed(identity.Seed{1}))
	keysKey = crypt.Key{2}
)

type stream []byte

func (s stream) ReadAt(p []byte, off int64) error {
	copy(p, s[off:int(off)+len(p)])
	return nil
}

func random(r *rand.Rand, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(r.Int()), byte(r.Int()), byte(r.Int()), byte(r.Int()), byte(r.Int())}).Read(data)
	return data
}

func listingOf(files [][]byte) *listing.Listing {
	l := &listing.Listing{Name: "reel", Entries: []listing.Entry{{Kind: listing.Folder}}}
	for i, file := range files {
		l.Entries = append(l.Entries, listing.Entry{Name: fmt.Sprintf("%06d", i), Kind: listing.File, Size: int64(len(file))})
	}
	return l
}

// lend indexes some contents as a send does, with the plain pieces standing in for sealed ones.
func lend(t testing.TB, number byte, contents []byte, layout listing.Layout, namesAll bool) Lender {
	g, err := geometry.Plan(100, int64(len(contents)))
	if err != nil {
		t.Fatal(err)
	}
	l := Lender{ID: delivery.ID{number}, Geometry: g, Key: crypt.Key{number}, LotRoots: make([]digest.Hash, g.Lots()), NamesAll: namesAll}
	hashes := make([][]digest.Hash, g.Lots())
	for number := range g.Rows() {
		row := Row{Number: number}
		for index := number * g.Data; index < (number+1)*g.Data; index++ {
			var plain []byte
			if span := g.Span(index); !span.Listing && span.Length > 0 {
				plain = contents[span.Offset:][:span.Length]
			}
			lot, _ := g.Locate(index)
			hash := digest.Sum("piece", digest.Number(index))
			row.Hashes, row.Cells, hashes[lot] = append(row.Hashes, hash), append(row.Cells, tagger.Cells(g, layout, index, plain)), append(hashes[lot], hash)
		}
		l.Index = row.Append(l.Index)
	}
	for lot := range hashes {
		l.LotRoots[lot], l.Sound = merkle.Lot(l.ID, lot, hashes[lot]), l.Sound.Union(delivery.Lots(lot))
	}
	return l
}

func lendFiles(t testing.TB, files [][]byte, namesAll bool) Lender {
	return lend(t, 1, slices.Concat(files...), listingOf(files).Layout(), namesAll)
}

func plan(t testing.TB, files [][]byte, lenders ...Lender) Plan {
	p, contents := NewPlanner(tagger, listingOf(files), lenders), slices.Concat(files...)
	if p == nil {
		return Plan{}
	}
	for n := range p.Chunks() {
		read, _ := p.Chunk(n)
		p.See(n, contents[read.Off:][:read.Length])
	}
	made, err := p.Plan(keysKey)
	if err != nil {
		t.Fatal(err)
	}
	return made
}

func carriedBy(t testing.TB, p *Patch, files [][]byte) []byte {
	own := make([]byte, p.CarriedBytes())
	if err := p.Carried(stream(slices.Concat(files...))).ReadAt(own, 0); err != nil {
		t.Fatal(err)
	}
	return own
}

// check puts the version together as a recipient does, a piece at a time and only with the keys that it is given.
func check(t *testing.T, made Plan, files [][]byte, lenders []Lender, held [][]byte) {
	t.Helper()
	want := slices.Concat(files...)
	got, own := make([]byte, len(want)), carriedBy(t, made.Patch, files)
	for part := range made.Map(Own).Within(listing.Range{Length: int64(len(own))}) {
		copy(got[part.At:], own[part.Off:][:part.Length])
	}
	var geometries []geometry.Geometry
	for _, loan := range made.Loans {
		geometries = append(geometries, lenders[loan.Lender].Geometry)
	}
	rings, err := made.KeyRings(geometries, keysKey)
	if err != nil {
		t.Fatal(err)
	}
	for i, loan := range made.Loans {
		lender, contents, places := lenders[loan.Lender], held[loan.Lender], made.Map(i+1)
		for index := range lender.Geometry.Pieces() {
			key, given := rings[i].Key(index)
			if !given {
				continue
			}
			span := lender.Geometry.Span(index)
			if lot, _ := lender.Geometry.Locate(index); key != lender.Key.Piece(index) || span.Listing || !loan.Lots.Has(lot) || !lender.Sound.Has(lot) {
				t.Fatalf("piece %d has a wrong key, or may not be borrowed", index)
			}
			used := make([]bool, span.Length)
			for part := range places.Within(listing.Range{Off: span.Offset, Length: int64(span.Length)}) {
				copy(got[part.At:], contents[part.Off:][:part.Length])
				for at := range part.Length {
					used[part.Off-span.Offset+at] = true
				}
			}
			if slices.Contains(used, false) && (!lender.NamesAll || !loan.Partly) {
				t.Fatalf("the key of piece %d opens bytes that the new version lacks", index)
			}
		}
	}
	if !bytes.Equal(got, want) {
		t.Fatal("the recipe gives other bytes")
	}
	for n := range made.Count() {
		if b := made.Block(n); !made.Holds(n, files[b.Entry-1][b.FileOff:][:b.Length]) || made.Holds(n, nil) {
			t.Fatalf("block %d has a wrong hash", n)
		}
	}
}

func frames(r *rand.Rand, count, size int) (files [][]byte) {
	for range count {
		files = append(files, append([]byte("SDPX, and then a header that all frames share"), random(r, size)...))
	}
	return files
}

func recut(r *rand.Rand, first [][]byte) (second [][]byte, changed int64) {
	second, size := slices.Clone(first), len(first[0])
	for _, at := range []int{7, 400, 2100} {
		second[at] = random(r, size)
	}
	return slices.Insert(slices.Delete(second, 900, 901), 2500, random(r, size)), int64(4 * size)
}

func TestOnlyChangedFramesAreCarried(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	first := frames(r, 3000, 10_000)
	second, changed := recut(r, first)
	for _, namesAll := range []bool{true, false} {
		lender := lendFiles(t, first, namesAll)
		made := plan(t, second, lender)
		check(t, made, second, []Lender{lender}, [][]byte{slices.Concat(first...)})
		if made.NewBytes() != changed+made.Withheld || namesAll != (made.Withheld == 0) || made.Withheld > int64(10*lender.Geometry.PieceBytes) {
			t.Errorf("%d bytes have changed; %d are carried, and %d of them withheld", changed, made.NewBytes(), made.Withheld)
		}
	}
}

func TestBytesAreFoundAtAnyOffset(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	for name, film := range map[string][]byte{"noise": random(r, 30<<20), "zeros": make([]byte, 30<<20)} {
		second := [][]byte{slices.Concat(film[:5_000_001], random(r, 100_003), film[5_000_001:20_000_000], film[21_000_000:])}
		lender := lendFiles(t, [][]byte{film}, true)
		made := plan(t, second, lender)
		if name == "noise" { // of zeros, any piece is as good as another
			check(t, made, second, []Lender{lender}, [][]byte{film})
		}
		if made.NewBytes() > 400_000 {
			t.Errorf("%s: %d bytes are carried", name, made.NewBytes())
		}
	}
}

func TestLotsThatAreShortOrNotAsIndexedAreNotBorrowed(t *testing.T) {
	files := frames(rand.New(rand.NewPCG(3, 3)), 100, 100_000)
	lender := lendFiles(t, files, false)
	lender.Sound, lender.LotRoots[9] = lender.Sound.Without(delivery.Lots(5)), digest.Hash{}
	made := plan(t, files, lender)
	check(t, made, files, []Lender{lender}, [][]byte{slices.Concat(files...)})
	if lots := made.Loans[0].Lots; lots.Has(5) || lots.Has(9) || !lots.Has(7) {
		t.Errorf("it borrows from lots %v", slices.Collect(lots.All()))
	}
	lender.Index = lender.Index[:len(lender.Index)-1]
	if plan(t, files, lender).Patch != nil {
		t.Error("it borrows by an index that is cut short")
	}
}

func TestRandomEditsGiveTheVersionAndNoOtherBytes(t *testing.T) {
	for seed := range uint64(12) {
		r := rand.New(rand.NewPCG(seed, 4))
		var files [][]byte
		for range 1 + r.IntN(40) {
			files = append(files, random(r, r.IntN(1<<r.IntN(22))))
		}
		lenders, held := []Lender{lendFiles(t, files, r.IntN(2) == 0)}, [][]byte{slices.Concat(files...)}
		for version := range byte(3) {
			files = slices.Clone(files)
			for range r.IntN(5) {
				at := r.IntN(len(files))
				switch cut := r.IntN(len(files[at]) + 1); r.IntN(4) {
				case 0:
					files = slices.Insert(files, at, random(r, r.IntN(300_000)))
				case 1:
					files[at] = files[at][cut:]
				case 2:
					files[at] = slices.Concat(files[at][:cut], random(r, r.IntN(9000)), files[at][cut:])
				default:
					files[at], files[0] = files[0], files[at]
				}
			}
			if made := plan(t, files, lenders...); made.Patch != nil {
				check(t, made, files, lenders, held)
				own := carriedBy(t, made.Patch, files)
				lenders, held = append(lenders, lend(t, 2+version, own, made.CarriedLayout(), r.IntN(2) == 0)), append(held, own)
			}
		}
	}
}

func FuzzOpen(f *testing.F) {
	files := frames(rand.New(rand.NewPCG(5, 5)), 4, 100_000)
	lender := lendFiles(f, files, true)
	f.Add(plan(f, files, lender).Encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		l := listingOf(files)
		l.Recipe = Pointer(encoded)
		if p, err := Open(l, encoded); err == nil {
			carriedBy(t, p, files)
			_, _ = p.KeyRings([]geometry.Geometry{lender.Geometry}, keysKey)
		}
	})
}

func BenchmarkCells(b *testing.B) {
	g, _ := geometry.Plan(100, 10<<30)
	plain := random(rand.New(rand.NewPCG(6, 6)), g.PieceBytes)
	b.SetBytes(int64(len(plain)))
	for b.Loop() {
		tagger.Cells(g, listing.Layout{10 << 30}, 1, plain)
	}
}

func BenchmarkSee(b *testing.B) {
	r := rand.New(rand.NewPCG(7, 7))
	film := random(r, 64<<20)
	for name, data := range map[string][]byte{"same": film, "new": random(r, len(film))} {
		p := NewPlanner(tagger, listingOf([][]byte{data}), []Lender{lendFiles(b, [][]byte{film}, true)})
		b.Run(name, func(b *testing.B) {
			read, own := p.Chunk(1)
			b.SetBytes(own)
			for b.Loop() {
				p.See(1, data[read.Off:][:read.Length])
			}
		})
	}
}
