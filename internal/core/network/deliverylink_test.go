package network_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
)

const passphrase = "plum harbor violet anchor ninety"

// sampleLink has so many record nodes and eight relays, with the longest IPv4 addresses.
func sampleLink(records byte) network.DeliveryLink {
	link := network.DeliveryLink{Network: sample(), Delivery: delivery.ID{1, 2}, Seed: identity.Seed{3, 4}}
	link.Network.Records = nil
	for i := range records + 8 {
		peer := network.Peer{ID: key(1 + i).ID(), Addr: fmt.Sprintf("203.111.113.%d:57441", 100+i)}
		if i < records {
			link.Network.Records = append(link.Network.Records, peer)
		} else {
			link.Relays = append(link.Relays, peer)
		}
	}
	return link
}

func TestLinkVectors(t *testing.T) {
	link := sampleLink(5)
	words := []string{link.Secret(), link.Short().Secret(), network.NewLinkLock(passphrase, digest.Hash{5}).Secret(link.Short())}
	for word := range strings.Lines(string(golden(t, "links.txt", []byte(strings.Join(words, "\n")+"\n")))) {
		got, err := network.OpenDeliveryLink(word, passphrase)
		if err != nil || got.Delivery != link.Delivery || got.Seed != link.Seed || got.File != link.Network.FileHash() {
			t.Errorf("%.13s gives %v, %v", word, got, err)
		}
	}
}

func TestAShortLinkFitsAndOutlastsItsRecordNodes(t *testing.T) {
	lock := network.NewLinkLock(passphrase, digest.Hash{5})
	for _, records := range []byte{4, 5, 7, network.MaxRecords} {
		link := sampleLink(records)
		short := link.Short()
		if plain, locked := len(short.Secret()), len(lock.Secret(short)); locked > 300 || plain > locked {
			t.Errorf("with %d record nodes it has %d characters, and %d with a passphrase", records, plain, locked)
		}
		if got, err := network.ParseDeliveryLink(short.Secret()); err != nil || !slices.Contains(got.Addrs, link.Relays[2].Addr) || got.Addrs[3] != link.Network.Records[3].Addr {
			t.Errorf("with %d record nodes it has the addresses %v: %v", records, got.Addrs, err)
		}
	}
	link := sampleLink(5)
	link.Network.Records[0].Addr, link.Network.Records[1].Addr = "203.0.113.9:1,[2001:db8::1]:7441", strings.Repeat("long.", 30)+"example:7441"
	if got, err := network.ParseDeliveryLink(link.Short().Secret()); err != nil || strings.Join(got.Addrs, ",") != link.Network.Records[0].Addr+","+link.Network.Records[1].Addr {
		t.Errorf("names and IPv6 give %v: %v", got.Addrs, err)
	}
}

func wrapped(word, start, end string) string {
	var lines []string
	for line := range slices.Chunk([]byte(word), 61) {
		lines = append(lines, start+string(line))
	}
	return strings.Join(lines, end)
}

func TestALinkIsFoundInAnyText(t *testing.T) {
	link := sampleLink(5)
	for size := range 3 { // each way in which base64 can end
		link.Network.Name += "x"
		link.Network.Records[0].Addr = strings.Repeat("r", size+1) + ".example:7441"
		for _, word := range []string{link.Secret(), link.Short().Secret()} {
			for _, text := range []string{
				"North Post\n" + word + "\n", word + ".", word + "\n\nBest regards\nAlice-Smith", word + "\n-- \nAlice", "<" + word + ">", "`" + word + "`", "“" + word + "”", "(" + word + "),",
				"On Monday, Alice wrote:\r\n" + wrapped(word, "> > ", "\r\n") + "\r\n>\r\n> Thanks", wrapped(word, "", "=\r\n"), wrapped(word, "  ", " \\\n"), wrapped(word, "", "\u200b"),
				strings.ReplaceAll(word, "-", "\u2011"), strings.Join(strings.Split(word, ""), "\x00"), `{"link":"` + word + `"}`, `<a href="` + word + `">` + word + "</a>",
				"Subject: " + word[:40] + "…\n\n" + word, word + "\n" + link.Short().Secret(), "baton receive --out . " + word + "\nTo look",
			} {
				if got, err := network.ParseDeliveryLink(text); err != nil || got.Seed != link.Seed || !network.IsDeliveryLink(text) {
					t.Errorf("%.30q gives %v", text, err)
				}
			}
		}
	}
}

func TestOnlyOneWholeLinkIsTaken(t *testing.T) {
	link, other := sampleLink(5).Short(), sampleLink(5).Short()
	other.Seed[9]++
	word, lock := link.Secret(), network.NewLinkLock(passphrase, digest.Hash{5})
	texts := map[string]string{
		word + "\n" + other.Secret(): "two different", lock.Secret(link) + " " + lock.Secret(other): "two different", strings.Repeat(word+" ", 100): "many links",
		"hello": "not a link", strings.Replace(word, "-2.", "-9.", 1): "can't read",
	}
	for i := len("baton-link-2."); i < len(word); i++ {
		texts[word[:i]], texts[word[:i]+map[bool]string{true: "B", false: "A"}[word[i] == 'A']+word[i+1:]] = "cut short", "mistyped"
	}
	for text, want := range texts {
		if _, err := network.OpenDeliveryLink(text, passphrase); !fault.Usage.Has(err) || !strings.Contains(err.Error(), want) {
			t.Errorf("%.20q, of %d bytes, gives %v", text, len(text), err)
		}
	}
}

func TestALockedLinkNeedsItsPassphrase(t *testing.T) {
	link := sampleLink(5)
	word := network.NewLinkLock("grün "+passphrase, digest.Hash{5}).Secret(link)
	if _, err := network.ParseDeliveryLink(word); !errors.Is(err, network.ErrLinkLocked) {
		t.Errorf("with none: %v", err)
	}
	if _, err := network.OpenDeliveryLink(word, passphrase); !fault.Usage.Has(err) || !strings.Contains(err.Error(), "wrong") {
		t.Errorf("with another: %v", err)
	}
	if got, err := network.OpenDeliveryLink(word, " gru\u0308n  "+passphrase+"\n"); err != nil || got.Secret() != link.Secret() {
		t.Errorf("with its own, as another keyboard types it: %v", err)
	}
}

func FuzzLink(f *testing.F) {
	f.Add(sampleLink(5).Secret())
	f.Add("> " + sampleLink(5).Short().Secret())
	f.Fuzz(func(t *testing.T, text string) {
		if link, err := network.ParseDeliveryLink(text); err == nil {
			if again, err := network.ParseDeliveryLink(link.Secret()); err != nil || again.Seed != link.Seed {
				t.Errorf("a link that was read can't be written: %v", err)
			}
		}
	})
}
