package crypt_test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/crypt"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/parity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

var update = flag.Bool("update", false, "write the golden vectors; only for a new format version")

// TestGoldenVectors pins every step from a seed to a custody record, for a
// package of two data lots, one parity lot and one row.
func TestGoldenVectors(t *testing.T) {
	var got strings.Builder
	line := func(name string, value []byte) { fmt.Fprintf(&got, "%s %x\n", name, value) }

	sender, network := identity.FromSeed(identity.Seed{1}), identity.ID{2}
	fmt.Fprintln(&got, "id", sender.ID())
	key := crypt.PackageKey(sender, digest.Hash{3})
	g := geometry.Geometry{ListingBytes: 7, ContentBytes: 4096, PieceBytes: 4096, Data: 2, Parity: 1, StripeRows: 1}
	offer := signed.Sign(sender, network, statement.Offer{
		Format: statement.Format1, Salt: digest.Hash{3}, Geometry: g, Copies: 3, PackageKey: key.Commitment(), ListingKey: key.Listing().Commitment(),
	})
	id := delivery.ID(offer.Hash())
	line("offer", codec.Encode(offer))
	line("delivery", id[:])

	row := [][]byte{
		seal(key.Listing(), append([]byte("listing"), make([]byte, 4089)...), 0),
		seal(key, bytes.Repeat([]byte{0xAB}, 4096), 1),
		make([]byte, g.SealedBytes()),
	}
	if err := parity.New(g).Encode(row); err != nil {
		t.Fatal(err)
	}
	var roots []digest.Hash
	for lot, piece := range row {
		hash := merkle.Piece(piece)
		line("piece-start", piece[:32])
		line("piece", codec.Encode(signed.Sign(sender, network, statement.Piece{Delivery: id, Lot: lot, Hash: hash})))
		roots = append(roots, merkle.Lot(id, lot, []digest.Hash{hash}))
	}
	root, held := merkle.Root(id, roots), delivery.Lots(0, 2)
	line("root", root[:])
	line("stripe", codec.Encode(signed.Sign(sender, network, statement.StripeRoots{Delivery: id, Roots: roots})))
	line("ticket", codec.Encode(signed.Sign(sender, network, statement.Ticket{Delivery: id, Recipient: identity.ID{4}})))
	line("custody", codec.Encode(signed.Sign(identity.FromSeed(identity.Seed{5}), network, custody.Record{
		Delivery: id, Seq: 1, Lots: held, Roots: merkle.Subset(id, held, func(lot int) digest.Hash { return roots[lot] }),
	})))

	const file = "testdata/format1.txt"
	if *update {
		if err := os.WriteFile(file, []byte(got.String()), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	want, err := os.ReadFile(file)
	if err != nil || string(want) != got.String() {
		t.Errorf("the format has changed (%v); it is now:\n%s", err, &got)
	}
}
