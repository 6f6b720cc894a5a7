package network_test

import (
	"strings"
	"testing"

	"baton/internal/core/identity"
	"baton/internal/core/network"
)

func TestALinkIsFoundAsPeopleSaveIt(t *testing.T) {
	linkOf := func(seed identity.Seed) string {
		return network.DeliveryLink{Locator: network.Locator{Addrs: []string{"a.example:1"}}, Seed: seed}.Secret()
	}
	seed := identity.Seed{2: 0xfb, 3: 0xef, 4: 0xff}
	link, other := linkOf(seed), linkOf(identity.Seed{1})
	if !strings.Contains(link, "--__") {
		t.Fatal("the link has none of the characters that editors change")
	}
	for name, text := range map[string]string{
		"after a preview":           link[:30] + "…\n" + link,
		"before a preview":          link + "\n" + link[:70] + "... Open",
		"beside a file's name":      "Save this as baton-link-2.txt:\n" + link,
		"at a sentence's start":     "B" + link[1:],
		"with non-breaking hyphens": strings.ReplaceAll(link, "-", "\u2011"),
		"after a capitalised name":  "See Baton-link-2.zip: " + link,
		"wrapped with hyphens":      link[:70] + "\u2010\n" + link[70:],
		"with a dash":               strings.ReplaceAll(link, "--", "\u2014"),
		"in Markdown":               strings.NewReplacer("-", `\-`, "_", `\_`, ".", `\.`).Replace(link),
	} {
		if got, err := network.ParseDeliveryLink(text); err != nil || got.Seed != seed || !network.IsDeliveryLink(text) {
			t.Errorf("a link %s: %v", name, err)
		}
	}
	for name, text := range map[string]string{
		"cut off":        other + "\n" + link[:30],
		"mistyped":       strings.Replace(link, "--", "-", 1) + "\n" + other,
		"only previewed": link[:70] + "…\n" + other,
	} {
		if _, err := network.ParseDeliveryLink(text); err == nil || !strings.Contains(err.Error(), "give only your own") {
			t.Errorf("a link that is %s, beside another house's: %v", name, err)
		}
	}
}
