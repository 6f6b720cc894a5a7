package network_test

import (
	"errors"
	"strings"
	"testing"

	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// link has root sign draft, and the nodes with some keys close for it.
func link(root byte, draft network.Epoch, closers ...byte) network.Link {
	l := network.Link{Epoch: signed.Sign(key(root), key(0).ID(), draft)}
	for _, closer := range closers {
		l.Closings = append(l.Closings, signed.Sign(key(closer), key(0).ID(), network.Closing{Next: l.Epoch.Hash()}))
	}
	return l
}

func edited(n *network.Network, edit func(*network.Epoch)) network.Epoch {
	draft := n.Draft()
	edit(&draft)
	return draft
}

// changed returns the sample after it has replaced node 1 by 6, and its root key by 10 with the spare 11.
func changed(t *testing.T) *network.Network {
	t.Helper()
	n := sample()
	draft := edited(n, func(e *network.Epoch) { e.Records[0].ID, e.Root, e.Spare = key(6).ID(), key(10).ID(), key(11).ID() })
	if err := n.Follow(link(0, draft, 1, 2, 3)); err != nil {
		t.Fatal(err)
	}
	return n.Newest()
}

func TestAnEpochNeedsTheRootKeyAndEnoughClosers(t *testing.T) {
	n := changed(t)
	same, rival := n.Draft(), edited(n, func(e *network.Epoch) { e.Rival = true })
	mixed := link(10, same, 2, 3, 4)
	mixed.Closings[2] = link(10, rival, 4).Closings[0]
	for want, l := range map[string]network.Link{
		"neither":          link(0, same, 2, 3, 4),
		"3 are due":        link(10, same, 2, 3),
		"4 are due":        link(10, rival, 2, 3, 4),
		"twice":            link(10, same, 2, 3, 3),
		"no record node":   link(10, same, 1, 2, 3),
		"another epoch, o": mixed,
		"follows another":  link(10, edited(n, func(e *network.Epoch) { e.Previous[0]++ }), 2, 3, 4),
		"not known":        link(10, edited(n, func(e *network.Epoch) { e.Number++ }), 2, 3, 4),
		"faulty":           link(10, edited(n, func(e *network.Epoch) { e.Faulty = 2 }), 2, 3, 4),
		"has another":      link(0, sample().Draft(), 3, 4, 5),
	} {
		if err := n.Follow(l); err == nil || !strings.Contains(err.Error(), want) || n.Newest() != n {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if err := n.Follow(link(11, rival, 6, 2, 3, 4)); err != nil || n.First().Newest().Epoch != 2 {
		t.Fatalf("the spare's epoch: %v", err)
	}
	<-n.Retired()
}

func TestFilesAndInvitesCarryTheChain(t *testing.T) {
	n := changed(t)
	draft := link(10, n.Draft()).Epoch
	parsed, next, err := network.ParseWithDraft(n.MarshalWithDraft(&draft))
	if err != nil || parsed.Hash() != n.Hash() || next.Hash() != draft.Hash() || !parsed.IsRecordNode(key(6).ID()) || !parsed.First().IsRecordNode(key(1).ID()) {
		t.Fatalf("got %+v, %v", parsed, err)
	}
	terms := network.Invite{Role: network.User, Issuer: key(10).ID()}
	token, err := network.ParseToken(network.NewToken(n, key(10), terms, key(9)).String())
	if err != nil || token.Network.Hash() != n.Hash() {
		t.Fatal(err)
	}
	if _, err := sampleToken().Claim(key(20).ID()).Check(n, key(20).ID(), network.Relay); err != nil || n.MayInvite(sampleToken().Terms()) {
		t.Errorf("an invite of the former root key can be spent, or is void: %v", err)
	}
}

func TestAChainIsCheckedAgainstAnyFile(t *testing.T) {
	links, fork := changed(t).Links(0), link(0, sample().Draft(), 3, 4, 5)
	first := sample()
	if last, err := first.Along(links); err != nil || last.Epoch != 1 || first.Newest() != first {
		t.Errorf("with the first file: %v", err)
	}
	if last, err := changed(t).Along(nil); err != nil || last.Newest().Epoch != 0 {
		t.Errorf("with the last file: %v", err)
	}
	if _, err := changed(t).Along([]network.Link{fork}); err == nil {
		t.Error("a fork passes")
	}
}

func TestAnInviterKeepsToItsLimits(t *testing.T) {
	n, inviter := sample(), network.Inviter{Key: key(12).ID(), Roles: []network.Role{network.User}, Quota: 100, Expires: 1000}
	if err := n.Follow(link(0, edited(n, func(e *network.Epoch) { e.Inviters = []network.Inviter{inviter} }), 1, 2, 3)); err != nil {
		t.Fatal(err)
	}
	for terms, want := range map[network.Invite]bool{
		{Role: network.User, Quota: 100, Expires: 1000}: true,
		{Role: network.User, Quota: 101, Expires: 1000}: false,
		{Role: network.User, Expires: 1000}:             false,
		{Role: network.User, Quota: 100}:                false,
		{Role: network.Relay, Expires: 1000}:            false,
	} {
		terms.Issuer = inviter.Key
		if _, err := network.ParseToken(network.NewToken(n.Newest(), key(12), terms, key(9)).String()); want != (err == nil) || n.MayInvite(terms) {
			t.Errorf("%+v: %v", terms, err)
		}
	}
}

type fullDisk struct{}

func (fullDisk) Keep(*network.Network) error { return errors.New("no space") }
func (fullDisk) Others() []network.Peer      { return nil }

func TestAnEpochIsKeptBeforeItIsUsed(t *testing.T) {
	n := sample()
	n.Hold(fullDisk{})
	if err := n.Follow(changed(t).Links(0)...); err == nil || n.Newest() != n {
		t.Errorf("got %v", err)
	}
}
