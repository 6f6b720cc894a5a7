package record_test

import (
	"errors"
	"slices"
	"testing"

	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

func TestWhatADeputyMaySign(t *testing.T) {
	s := newScene(5, statement.Offer{})
	dora := s.User("dora", 0)
	plain, deputed := s.after(), s.after(s.Appoint(dora))
	for name, c := range map[string]struct {
		edit    func() signed.Message
		allowed bool
	}{
		"a naming":             {func() signed.Message { return s.Name(s.carol) }, true},
		"a revocation":         {func() signed.Message { return s.Revoke(s.bob) }, true},
		"terms":                {func() signed.Message { return s.Terms(statement.Terms{}) }, true},
		"the one cancellation": {func() signed.Message { return s.CancelAs(dora) }, true},
		"another cancellation": {s.Cancel, false},
		"a seal":               {s.Seal, false},
		"a certificate":        {func() signed.Message { return s.Certify(s.RollCall(s.relays)) }, false},
		"an appointment":       {func() signed.Message { return s.Appoint(s.carol) }, false},
		"a receipt":            {func() signed.Message { return s.Complete(dora) }, false},
		"more holders": {func() signed.Message {
			return s.Sign(dora.Key, statement.Amendment{Delivery: s.ID, Seq: 9, Holders: roster.Filter{Regions: []string{"far"}}})
		}, false},
		"the last number": {func() signed.Message {
			return s.Sign(dora.Key, statement.Revoke{Delivery: s.ID, Seq: record.MaxSeq, Revoked: []identity.ID{s.bob.ID()}})
		}, false},
	} {
		entries := s.Entries(s.As(dora, c.edit))
		if _, err := deputed.Add(entries...); (err == nil) != c.allowed {
			t.Errorf("%s by a deputy: %v", name, err)
		}
		if _, err := plain.Add(entries...); err == nil {
			t.Errorf("%s is taken from one who is not appointed", name)
		}
	}
}

func TestADeputyLeavesTheSenderRoom(t *testing.T) {
	s := newScene(5, statement.Offer{})
	dora := s.User("dora", 0)
	terms := func() signed.Message { return s.Terms(statement.Terms{}) }
	rs, votes := s.replicaState(s.after(s.Appoint(dora)), 0), 0
	for err := error(nil); !errors.Is(err, record.ErrConflict); votes++ {
		if rs, err = rs.Vote(s.As(dora, terms), 0); votes > 256 {
			t.Fatalf("a deputy's terms have no limit: %v", err)
		}
	}
	if _, err := rs.Vote(terms(), 0); err != nil {
		t.Errorf("after %d changes by a deputy, the sender's is refused: %v", votes, err)
	}
}

func TestARecipientSeesOnlyTheDeputiesWhoConcernIt(t *testing.T) {
	s := newScene(5, statement.Offer{})
	dora, erin := s.User("dora", 0), s.User("erin", 0)
	set := s.after(s.Appoint(dora), s.Appoint(erin), s.As(dora, func() signed.Message { return s.Name(s.carol) }))
	if seen := set.SeenBy(s.bob.ID()); seen.Digest() != s.after().Digest() {
		t.Errorf("bob's slice has changed, and has the deputies %v", seen.Deputies())
	}
	slice, err := record.NewSet(s.Net, s.ID).Add(set.SeenBy(s.carol.ID()).Entries()...)
	if err != nil {
		t.Fatal(err)
	}
	if r := slice.Record(); len(r.Deputies) != 1 || r.Recipients[0].AddedBy != dora.ID() {
		t.Errorf("carol sees the deputies %v, and is added by %v", r.Deputies, r.Recipients[0].AddedBy)
	}
	whole := set.SeenBy(erin.ID()).Record()
	keys, _ := whole.Deputy(dora.ID())
	if len(whole.Recipients) != 2 || whole.MayFetch(dora.ID(), keys.PackageKey) != nil || whole.MayFetch(s.bob.ID(), keys.PackageKey) == nil {
		t.Error("a deputy must see all recipients, and her key must be hers alone")
	}
}

func TestWhomRelaysServeForADeputy(t *testing.T) {
	s := newScene(5, statement.Offer{})
	dora := s.User("dora", 0)
	added := []signed.Message{s.Appoint(dora), s.As(dora, func() signed.Message { return s.Name(s.carol) })}
	nobody, all := func(identity.ID) bool { return false }, func(identity.ID) bool { return true }
	r := s.after(added...).Record()
	acting, removed := r.Readers(nobody, all), r.Readers(nobody, nobody)
	if acting.Bars(s.ID, dora.ID()) || !removed.Bars(s.ID, dora.ID()) {
		t.Error("a deputy must be served until she is removed")
	}
	if !removed.Vouches(s.ID, s.carol.ID()) || removed.Vouches(s.ID, s.relays[0].ID()) {
		t.Error("those whom she has added, and no others, must be served without the sender's ticket")
	}
	if s.after(append(added, s.Revoke(s.carol))...).Record().Readers(nobody, all).Vouches(s.ID, s.carol.ID()) {
		t.Error("one who is revoked is served")
	}
	for nodes, want := range []bool{false, false, true} {
		answers := append(slices.Repeat([]record.Readers{acting}, nodes), record.Readers{})
		if record.AgreedReaders(answers, 1).Vouches(s.ID, s.carol.ID()) != want {
			t.Errorf("on the word of %d nodes, served must be %v", nodes, want)
		}
	}
}

func TestOnlyTheRootKeyVoidsDeputies(t *testing.T) {
	s := newScene(5, statement.Offer{})
	voiding := statement.Voiding{Invite: s.Sender.Serial}
	if _, err := record.OpenDeputation(s.Net, s.Sign(s.Key, voiding)); err != nil {
		t.Error(err)
	}
	if _, err := record.OpenDeputation(s.Net, s.Sign(s.bob.Key, voiding)); err == nil {
		t.Error("a member voids another's deputies")
	}
}
