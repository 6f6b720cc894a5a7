package liar

import (
	"crypto/rand"
	"maps"
	"os"
	"slices"
	"strings"

	"baton/internal/core/crypt"
	"baton/internal/core/geometry"
	"baton/internal/core/listing"
	"baton/internal/core/parity"
)

// A plot is the package of a cheating sender. The zero changes make an honest one.
type plot struct {
	listing  *listing.Listing
	contents []byte
	// parityOf, if not nil, is the package from which parity is computed. A piece
	// that is rebuilt from such parity is well sealed, and of another file.
	parityOf *plot
	// otherKey is wrapped for the last recipient, in place of the package key.
	otherKey *crypt.Key
	// floods has the sender give every relay all the lots that it takes, after the handoff.
	floods bool
}

var cheats = map[string]func(*plot){
	"none": func(*plot) {},
	"parity": func(p *plot) {
		p.parityOf = &plot{listing: p.listing, contents: slices.Clone(p.contents)}
		if len(p.contents) > 0 {
			p.parityOf.contents[0]++
		}
	},
	"parity-list": func(p *plot) {
		other := *p.listing
		other.Name = strings.Repeat("x", len(other.Name))
		p.parityOf = &plot{listing: &other, contents: p.contents}
	},
	"key": func(p *plot) {
		p.otherKey = new(crypt.Key)
		rand.Read(p.otherKey[:])
	},
	"dots":     func(p *plot) { p.inFolder(p.file("../../escaped", 0)) },
	"root":     func(p *plot) { p.listing.Name = "../escaped" },
	"sizes":    func(p *plot) { p.listing.Entries[0].Size *= 2 },
	"via-link": func(p *plot) { p.inFolder(symlinkOut, p.file("escaped", 1)) },
	"twins": func(p *plot) {
		p.inFolder(symlinkOut, listing.Entry{Name: symlinkOut.Name, Kind: listing.Folder, Mode: 0o755}, p.file("escaped", 2))
	},
	"flood":  func(p *plot) { p.floods = true },
	"setuid": func(p *plot) { p.listing.Entries[0].Mode = 0o4755 },
}

var symlinkOut = listing.Entry{Name: "out", Kind: listing.Symlink, Target: "../.."}

// Cheats returns the ways in which [Send] can cheat, in order.
func Cheats() []string { return slices.Sorted(maps.Keys(cheats)) }

func newPlot(path string) (*plot, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	p := new(plot)
	p.contents, err = os.ReadFile(path)
	file := p.file("", 0)
	file.ModTime = info.ModTime().UnixNano()
	p.listing = &listing.Listing{Name: info.Name(), Entries: []listing.Entry{file}}
	return p, err
}

func (p *plot) file(name string, parent int32) listing.Entry {
	return listing.Entry{Name: name, Parent: parent, Kind: listing.File, Mode: 0o644, Size: int64(len(p.contents))}
}

func (p *plot) inFolder(entries ...listing.Entry) {
	p.listing.Entries = append([]listing.Entry{{Kind: listing.Folder, Mode: 0o755}}, entries...)
}

// geometry has one stripe of 2+2 lots, so that either half gives a whole file.
func (p *plot) geometry() (geometry.Geometry, error) {
	g := geometry.Geometry{
		ListingBytes: int64(len(p.listing.Encode())), ContentBytes: int64(len(p.contents)),
		PieceBytes: 64 << 10, Data: 2, Parity: 2, StripeRows: 256,
	}
	return g, g.Validate()
}

// pieces returns the sealed pieces, by lot and row.
func (p *plot) pieces(g geometry.Geometry, key crypt.Key) ([][][]byte, error) {
	lots, err := encode(g, key, p.listing.Encode(), p.contents)
	if err != nil || p.parityOf == nil {
		return lots, err
	}
	other, err := p.parityOf.pieces(g, key)
	for lot := range other {
		if g.Column(lot) >= g.Data {
			lots[lot] = other[lot]
		}
	}
	return lots, err
}

func encode(g geometry.Geometry, key crypt.Key, encodedListing, contents []byte) ([][][]byte, error) {
	lots, code := make([][][]byte, g.Lots()), parity.New(g)
	for index := 0; index < g.Rows()*g.Data; index += g.Data {
		row := slices.Collect(slices.Chunk(make([]byte, g.Width()*g.SealedBytes()), g.SealedBytes()))
		for column, sealed := range row[:g.Data] {
			span, source, key := g.Span(index+column), contents, key
			if span.Listing {
				source, key = encodedListing, key.Listing()
			}
			copy(crypt.Plain(sealed), source[min(span.Offset, int64(len(source))):])
			key.Seal(sealed, crypt.Plain(sealed), index+column)
		}
		if err := code.Encode(row); err != nil {
			return nil, err
		}
		first, _ := g.Locate(index)
		for column, sealed := range row {
			lots[first+column] = append(lots[first+column], sealed)
		}
	}
	return lots, nil
}
