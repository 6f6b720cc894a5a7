package identity_test

import (
	"fmt"
	"strings"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
)

func TestPastedIDs(t *testing.T) {
	id := identity.FromSeed(identity.Seed{1}).ID()
	text := id.String()
	for _, pasted := range []string{text, " " + text + "\r\n", "\ufeff" + text, text + "\u00a0", text[:9] + "\u200b" + text[9:], strings.ToUpper(text)} {
		if got, err := identity.ParseID(pasted); err != nil || got != id {
			t.Errorf("ParseID(%q) = %v, %v", pasted, got, err)
		}
	}
}

func TestEveryTypoFails(t *testing.T) {
	text := identity.FromSeed(identity.Seed{1}).ID().String()
	for i := range text {
		typos := []string{text[:i] + text[i+1:]}
		for _, c := range "abcdefghijklmnopqrstuvwxyz234567" {
			if byte(c) != text[i] {
				typos = append(typos, text[:i]+string(c)+text[i+1:])
			}
		}
		for _, typo := range typos {
			if _, err := identity.ParseID(typo); !fault.Usage.Has(err) {
				t.Fatalf("ParseID(%q) gave %v", typo, err)
			}
		}
	}
}

func TestSecretStaysSecret(t *testing.T) {
	key := identity.NewKey()
	again, err := identity.ParseSecret(key.Secret() + "\n")
	if err != nil || again.ID() != key.ID() {
		t.Fatalf("ParseSecret: %v", err)
	}
	_, err = identity.ParseID(key.Secret())
	tail := key.Secret()[20:]
	if shown := fmt.Sprintf("%v %v %+v", err, key, key); err == nil || strings.Contains(strings.ToUpper(shown), tail) {
		t.Errorf("the secret was accepted or shown: %s", shown)
	}
}

func FuzzParseID(f *testing.F) {
	f.Add(identity.FromSeed(identity.Seed{}).ID().String())
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := identity.ParseID(text); err == nil {
			if again, err := identity.ParseID(id.String()); err != nil || again != id {
				t.Fatalf("%q does not survive a round trip", text)
			}
		}
	})
}
