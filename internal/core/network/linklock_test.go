package network

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"baton/internal/core/digest"
)

func TestALockedLinkIsShortAndOpensOnlyWithItsPassphrase(t *testing.T) {
	right, wrong := NewPassphrase(digest.Sum("right")), NewPassphrase(digest.Sum("wrong"))
	for nameChars := 1; nameChars <= 60; nameChars++ { // so that the locator fills its room to each last byte
		n := &Network{}
		for i := range 12 {
			n.Records = append(n.Records, Peer{Addr: fmt.Sprintf("%s%d.org:7441", strings.Repeat("a", nameChars), i)})
		}
		link := DeliveryLink{Locator: n.Locate(nil), Delivery: [32]byte{1}, Seed: [32]byte{2}}
		locked := link.LockedSecret(right)
		if _, err := ParseDeliveryLink(locked); len(locked) > MaxLinkChars || !errors.Is(err, ErrLinkLocked) {
			t.Fatalf("a locked link has %d characters, and parses with %v", len(locked), err)
		}
		for typed, want := range map[string]error{
			right: nil, " " + strings.ToUpper(strings.ReplaceAll(right, "-", " ")): nil, strings.NewReplacer("0", "O", "1", "l", "-", "–").Replace(right): nil,
			"": ErrLinkLocked, wrong: errWrongPassphrase, right[1:]: errWrongPassphrase,
		} {
			if got, err := UnlockLink("Hello, it is "+locked+". Yours", typed); !errors.Is(err, want) || err == nil && got != link.Secret() {
				t.Fatalf("with %q: %v", typed, err)
			}
		}
	}
}

// A link that has been passed on must open in every later program.
func TestALockedLinkKeepsItsForm(t *testing.T) {
	link := DeliveryLink{Locator: Locator{File: FileHash{3}, Addrs: []string{"a.example.org:7441"}}, Delivery: [32]byte{1}, Seed: [32]byte{2}}
	passphrase := NewPassphrase(digest.Sum("right"))
	if got := passphrase + " " + link.LockedSecret(passphrase); got != "h11s-40p7-v6n8-an57-pz94 baton-link-3.WIGSIPP0Hekut9PccKKDyDhY7Wmg5UNT2I9tSwCCMhlEA_b6brd8r1CvEal3AeZ_byaLaSgYWHiR3rmINn5_QSxFaNABl1FAHez31SmHkgcisJpikya0WhHogr5vY6L6bRDzDzDrdrbheJ-Hv7SAyD-c46IMj6ewLXmdIF5xGYf6w5JVvnPA" {
		t.Error("got", got)
	}
}
