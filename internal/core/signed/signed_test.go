package signed_test

import (
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

type note struct{ Text string }

func (note) Kind() signed.Kind { return "note" }

type twin note

func (twin) Kind() signed.Kind { return "twin" }

var author, network = identity.FromSeed(identity.Seed{1}), identity.ID{2}

func TestSignatureCoversEverything(t *testing.T) {
	m := signed.Sign(author, network, note{"pay 10"})
	if got, err := signed.OpenFrom[note](m, network, author.ID()); err != nil || got.Text != "pay 10" {
		t.Fatalf("got %v, %v", got, err)
	}
	if m.Verify(identity.ID{3}) == nil {
		t.Error("it verifies in another network")
	}
	if _, err := signed.Open[twin](m, network); err == nil {
		t.Error("it opens as another kind")
	}
	if _, err := signed.OpenFrom[note](m, network, identity.ID{4}); err == nil {
		t.Error("it opens as another author's")
	}
	data := codec.Encode(m)
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		if changed, err := codec.Decode[signed.Message](data); err == nil && changed.Verify(network) == nil && changed.Hash() != m.Hash() {
			t.Errorf("bit %d can change", bit)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

func TestOnlyCanonicalBodiesDecode(t *testing.T) {
	m := signed.Sign(author, network, note{})
	m.Body = codec.Encode(struct{ Text, Extra string }{})
	if _, err := signed.Decode[note](m); err == nil {
		t.Error("a body with an unknown field decoded")
	}
}
