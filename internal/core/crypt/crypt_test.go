package crypt_test

import (
	"bytes"
	"testing"

	"baton/internal/core/crypt"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
)

func seal(key crypt.Key, plain []byte, index int) []byte {
	sealed := make([]byte, len(plain)+geometry.Overhead)
	copy(crypt.Plain(sealed), plain)
	key.Seal(sealed, crypt.Plain(sealed), index)
	return sealed
}

func TestSeal(t *testing.T) {
	key, plain := crypt.Key{1}, bytes.Repeat([]byte("frame"), 1000)
	sealed, opened := seal(key, plain, 7), make([]byte, len(plain))
	if err := key.Open(opened, sealed, 7); err != nil || !bytes.Equal(opened, plain) {
		t.Fatalf("Open: %v", err)
	}
	if !bytes.Equal(sealed, seal(key, plain, 7)) {
		t.Error("sealing again gave other bytes")
	}
	if key.Open(opened, sealed, 8) == nil || key.Listing().Open(opened, sealed, 7) == nil {
		t.Error("the piece opens at another place, or under the listing key")
	}
	plain[len(plain)-1]++
	if bytes.HasPrefix(seal(key, plain, 7), sealed[:crypt.NonceBytes]) {
		t.Error("changed plaintext reused the nonce")
	}
}

func TestWrap(t *testing.T) {
	key, id, bob := crypt.Key{1}, delivery.ID{2}, identity.NewKey()
	wrapped, err := key.Wrap(bob.Public(), id)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := crypt.Unwrap(wrapped, bob, id, key.Commitment()); err != nil || got != key {
		t.Fatalf("Unwrap: %v", err)
	}
	_, stranger := crypt.Unwrap(wrapped, identity.NewKey(), id, key.Commitment())
	_, elsewhere := crypt.Unwrap(wrapped, bob, delivery.ID{3}, key.Commitment())
	_, uncommitted := crypt.Unwrap(wrapped, bob, id, crypt.Key{9}.Commitment())
	for _, err := range []error{stranger, elsewhere, uncommitted} {
		if !fault.Integrity.Has(err) {
			t.Errorf("got %v, want an integrity error", err)
		}
	}
}

func BenchmarkSeal(b *testing.B) {
	sealed := make([]byte, 1<<20+geometry.Overhead)
	b.SetBytes(int64(len(sealed)))
	for b.Loop() {
		crypt.Key{}.Seal(sealed, crypt.Plain(sealed), 0)
	}
}
