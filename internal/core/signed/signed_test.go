package signed_test

import (
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/lab/kit/recordtest"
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

type memo note

func (memo) Kind() signed.Kind { return "memo" }
func (memo) Extensible()       {}

func TestOptionalFieldsAreSkipped(t *testing.T) {
	plain, fields := signed.Sign(author, network, memo{"pay 10"}), codec.Encode(map[uint]string{1: "in gold", 7: "by noon"})
	m := recordtest.WithOptional(author, network, plain, fields)
	if got, err := signed.Open[memo](m, network); err != nil || got.Text != "pay 10" {
		t.Errorf("got %v, %v", got, err)
	}
	if signed.CheckKnown(m) == nil || signed.CheckKnown(plain) != nil {
		t.Error("a voter can't tell the two apart")
	}
	if m.Body = plain.Body; m.Verify(network) == nil {
		t.Error("the fields can be taken off")
	}
	if _, err := signed.Decode[note](recordtest.WithOptional(author, network, signed.Sign(author, network, note{}), fields)); err == nil {
		t.Error("a body that is not extensible has optional fields")
	}
	for name, rest := range map[string][]byte{
		"no map": codec.Encode("text"), "an empty map": {0xa0}, "a null": {0xf6}, "two maps": append(fields, fields...),
		"keys out of order": {0xa2, 2, 0, 1, 0}, "a map that is cut short": fields[:len(fields)-1],
	} {
		if _, err := signed.Decode[memo](recordtest.WithOptional(author, network, plain, rest)); err == nil {
			t.Errorf("%s may follow a body", name)
		}
	}
	m.Body = append(codec.Encode(struct{ Text, Extra string }{}), fields...)
	if _, err := signed.Decode[memo](m); err == nil {
		t.Error("an unknown field in the body itself is skipped")
	}
}
