package identity_test

import (
	"strings"
	"testing"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
)

func FuzzSecretsAndHashes(f *testing.F) {
	f.Add(identity.FromSeed(identity.Seed{}).Secret())
	f.Add(digest.Hash{1}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if key, err := identity.ParseSecret(text); err == nil {
			if again, err := identity.ParseSecret(key.Secret()); err != nil || again.ID() != key.ID() || !identity.IsSecret(text) {
				t.Fatalf("%q is a key that does not survive a round trip, or is not known as a secret", text)
			}
		}
		if hash, err := digest.Parse(text); err == nil && !strings.EqualFold(hash.String(), text) {
			t.Fatalf("%q reads as %s", text, hash)
		}
	})
}
