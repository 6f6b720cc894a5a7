package network_test

import (
	"errors"
	"strings"
	"testing"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// cert has root sign draft, and the nodes with some keys close for it.
func cert(root byte, draft network.Epoch, closers ...byte) network.EpochCertificate {
	l := network.EpochCertificate{Epoch: signed.Sign(key(root), key(0).ID(), draft)}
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
	if err := n.Follow(cert(0, draft, 1, 2, 3)); err != nil {
		t.Fatal(err)
	}
	return n.Newest()
}

func TestAnEpochNeedsTheRootKeyAndEnoughClosers(t *testing.T) {
	n := changed(t)
	same, rival := n.Draft(), edited(n, func(e *network.Epoch) { e.Rival = true })
	mixed := cert(10, same, 2, 3, 4)
	mixed.Closings[2] = cert(10, rival, 4).Closings[0]
	for want, l := range map[string]network.EpochCertificate{
		"neither":          cert(0, same, 2, 3, 4),
		"3 are due":        cert(10, same, 2, 3),
		"4 are due":        cert(10, rival, 2, 3, 4),
		"twice":            cert(10, same, 2, 3, 3),
		"no record node":   cert(10, same, 1, 2, 3),
		"another epoch, o": mixed,
		"follows another":  cert(10, edited(n, func(e *network.Epoch) { e.Previous[0]++ }), 2, 3, 4),
		"not known":        cert(10, edited(n, func(e *network.Epoch) { e.Number++ }), 2, 3, 4),
		"faulty":           cert(10, edited(n, func(e *network.Epoch) { e.Faulty = 2 }), 2, 3, 4),
		"has another":      cert(0, sample().Draft(), 3, 4, 5),
	} {
		if err := n.Follow(l); err == nil || !strings.Contains(err.Error(), want) || n.Newest() != n {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if err := n.Follow(cert(11, rival, 6, 2, 3, 4)); err != nil || n.First().Newest().Epoch != 2 {
		t.Fatalf("the spare's epoch: %v", err)
	}
	<-n.Retired()
}

func TestFilesCarryTheChainAndInvitesNameIt(t *testing.T) {
	n := changed(t)
	draft := cert(10, n.Draft()).Epoch
	parsed, next, err := network.ParseWithDraft(n.MarshalWithDraft(&draft))
	if err != nil || parsed.Hash() != n.Hash() || next.Hash() != draft.Hash() || !parsed.IsRecordNode(key(6).ID()) || !parsed.First().IsRecordNode(key(1).ID()) {
		t.Fatalf("got %+v, %v", parsed, err)
	}
	terms := network.Invite{Role: network.User, Issuer: key(10).ID()}
	token, err := network.ParseToken(network.NewToken(n, key(10), terms, key(9)).String())
	if err != nil || token.Locator.File != n.FileHash() || token.Epoch != n.Epoch {
		t.Fatal(err)
	}
	if _, err := token.On(sample()); err == nil {
		t.Error("an invite of the new root key is valid without its epoch")
	}
	if token, err = token.On(parsed); err != nil || token.Network.Hash() != n.Hash() {
		t.Fatal(err)
	}
	if _, err := sampleToken().Claim(key(20).ID()).Check(n, key(20).ID(), network.Relay); err != nil || n.MayInvite(sampleToken().Terms()) {
		t.Errorf("an invite of the former root key can be spent, or is void: %v", err)
	}
}

func TestAChainIsCheckedAgainstAnyFile(t *testing.T) {
	certs, fork := changed(t).EpochCertificates(0), cert(0, sample().Draft(), 3, 4, 5)
	first := sample()
	if last, err := first.Along(certs); err != nil || last.Epoch != 1 || first.Newest() != first {
		t.Errorf("with the first file: %v", err)
	}
	if last, err := changed(t).Along(nil); err != nil || last.Newest().Epoch != 0 {
		t.Errorf("with the last file: %v", err)
	}
	if _, err := changed(t).Along([]network.EpochCertificate{fork}); err == nil {
		t.Error("a fork passes")
	}
}

func TestAnInviterKeepsToItsLimits(t *testing.T) {
	inviter := network.Inviter{Key: key(12).ID(), Serial: network.Serial{1}, Name: "guild", Roles: []network.Role{network.User}, Quota: 100, Count: 10, Expires: 1000}
	other := network.Inviter{Key: key(13).ID(), Serial: network.Serial{2}, Name: "club", Roles: []network.Role{network.Relay}, Count: 10}
	n := sample()
	if err := n.Follow(cert(0, edited(n, func(e *network.Epoch) { e.Inviters = []network.Inviter{inviter, other} }), 1, 2, 3)); err != nil {
		t.Fatal(err)
	}
	user := network.Invite{Role: network.User, Quota: 100, Expires: 1000, Issuer: inviter.Key, Inviter: "guild", Serial: inviter.Serial, First: 7, Seats: 3}
	relay := network.Invite{Role: network.Relay, Volunteer: "club/ana", Issuer: other.Key, Inviter: "club", Serial: other.Serial, Seats: 1}
	signers := map[identity.ID]*identity.Key{inviter.Key: key(12), other.Key: key(13)}
	parses := func(terms network.Invite) bool {
		token, err := network.ParseToken(network.NewToken(n.Newest(), signers[terms.Issuer], terms, key(9)).String())
		if err == nil {
			_, err = token.On(n)
		}
		return err == nil
	}
	admits := func(terms network.Invite, seat int, name string) bool {
		if name != "" {
			terms.NameHash = network.NewName(name, key(9)).Hash()
		}
		token := network.NewToken(n.Newest(), signers[terms.Issuer], terms, key(9))
		token.Name = name
		_, err := token.ClaimSeat(key(20).ID(), seat).Check(n, key(20).ID(), terms.Role)
		return err == nil
	}
	if !admits(user, 2, "guild/North") || !admits(relay, 0, "") || !parses(user) || !parses(relay) || n.MayInvite(user) {
		t.Fatal("want good invites taken, and only from their epoch on")
	}
	if admits(user, 3, "") || admits(user, -1, "") || admits(user, 0, "North") {
		t.Error("a seat outside the invite, or a name outside the inviter's, is taken")
	}
	for name, c := range map[string]struct {
		terms network.Invite
		edit  func(*network.Invite)
	}{
		"a larger quota":      {user, func(i *network.Invite) { i.Quota++ }},
		"no quota":            {user, func(i *network.Invite) { i.Quota = 0 }},
		"no expiry":           {user, func(i *network.Invite) { i.Expires = 0 }},
		"another role":        {user, func(i *network.Invite) { i.Role, i.Volunteer = network.Relay, "guild/ana" }},
		"a seat too many":     {user, func(i *network.Invite) { i.Seats++ }},
		"seats below zero":    {user, func(i *network.Invite) { i.First = -1 }},
		"no seats":            {user, func(i *network.Invite) { i.Seats = 0 }},
		"another's seats":     {user, func(i *network.Invite) { i.Serial = other.Serial }},
		"another's name":      {user, func(i *network.Invite) { i.Inviter = "" }},
		"another's volunteer": {relay, func(i *network.Invite) { i.Volunteer = "ana" }},
	} {
		if c.edit(&c.terms); admits(c.terms, 0, "") || parses(c.terms) {
			t.Errorf("an invite with %s is taken", name)
		}
	}
}

type fullDisk struct{}

func (fullDisk) Keep(*network.Network) error { return errors.New("no space") }
func (fullDisk) Others() []network.Peer      { return nil }

func TestAnEpochIsKeptBeforeItIsUsed(t *testing.T) {
	n := sample()
	n.Hold(fullDisk{})
	if err := n.Follow(changed(t).EpochCertificates(0)...); err == nil || n.Newest() != n {
		t.Errorf("got %v", err)
	}
}
