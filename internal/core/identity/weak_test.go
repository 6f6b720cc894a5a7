package identity_test

import (
	"encoding/hex"
	"math/big"
	"slices"
	"strings"
	"testing"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
)

// weakKeys are points of order 1, 2, 4 and 8, and encodings of them that are not canonical.
var weakKeys = []string{
	"01" + strings.Repeat("00", 31), "ec" + strings.Repeat("ff", 30) + "7f", strings.Repeat("00", 32),
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
	"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	"01" + strings.Repeat("00", 30) + "80", "ee" + strings.Repeat("ff", 30) + "7f", "ed" + strings.Repeat("ff", 30) + "7f",
}

func TestSmallOrderKeysAreRefused(t *testing.T) {
	for _, text := range weakKeys {
		raw, _ := hex.DecodeString(text)
		public := identity.NewKey().Public()
		public.Signing = [32]byte(raw)
		if public.Card().Check() == nil || public.Check() == nil {
			t.Errorf("%s is accepted", text)
		}
	}
}

func TestSignatureHasOneForm(t *testing.T) {
	key, hash := identity.NewKey(), digest.Sum("a message")
	sig := key.Sign(hash)
	if !key.Card().Verify(hash, sig) {
		t.Fatal("a good signature fails")
	}
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	scalar := sig[32:]
	slices.Reverse(scalar)
	order.Add(order, new(big.Int).SetBytes(scalar)).FillBytes(scalar)
	slices.Reverse(scalar)
	if key.Card().Verify(hash, sig) {
		t.Error("anyone can turn a signature into another")
	}
}

func TestUnusableWrappingKeysAreRefused(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"cut short":            func(key []byte) []byte { return key[1:] },
		"outside ML-KEM's set": func(key []byte) []byte { key[0], key[1] = 0xff, 0xff; return key },
		"of small order":       func(key []byte) []byte { clear(key[len(key)-32:]); return key },
	} {
		public := identity.NewKey().Public()
		if err := public.Check(); err != nil {
			t.Fatal(err)
		}
		if public.Wrapping = damage(public.Wrapping); public.Check() == nil {
			t.Errorf("a wrapping key that is %s is accepted", name)
		}
	}
}
