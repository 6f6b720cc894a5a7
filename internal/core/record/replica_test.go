package record_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

func (s scene) replicaState(set *record.Set, now time.Duration) record.ReplicaState {
	return record.ReplicaState{Node: s.Nodes[0].ID(), Set: record.NewSet(s.Net, s.ID)}.Merge(set, now)
}

func (s scene) evidence() record.Evidence {
	var relays []roster.Relay
	for _, relay := range s.relays {
		relays = append(relays, roster.Relay{ID: relay.ID(), Volunteer: relay.Name, RankKey: roster.NameRankKey(relay.Name)})
	}
	for i := range 300 { // so that only the placements make the holders count
		relays = append(relays, roster.Relay{ID: identity.ID{0: byte(i), 1: byte(i >> 8)}, RankKey: roster.NameRankKey(fmt.Sprint(i))})
	}
	r := roster.New(relays)
	return record.Evidence{Attachment: s.Attachment, Roster: r, Relay: r.Get}
}

func vote(t *testing.T, rs record.ReplicaState, m signed.Message, now time.Duration) record.ReplicaState {
	t.Helper()
	rs, err := rs.Vote(m, now)
	if err != nil {
		t.Fatal(err)
	}
	return rs
}

func TestWhenAReleaseIsDue(t *testing.T) {
	const hour = time.Hour
	s := newScene(5, statement.Offer{Format: statement.Format1, Expires: 10 * hour, Keep: 2 * hour})
	abandon, complete := s.Net.Timers.Abandon, s.Complete(s.bob)
	uploading, handedOff := s.replicaState(s.Set(s.handoff[:2]...), hour), s.replicaState(s.after(), hour)
	delivered := handedOff.Merge(s.after(complete), 3*hour)
	add, forever := s.Name(s.carol), s.Terms(statement.Terms{Keep: 2 * hour})
	checkDue(t, map[string]dueCase{
		"a silent sender":            {uploading, hour + abandon, statement.Abandoned},
		"an open certificate":        {vote(t, uploading, s.handoff[2], 5*hour), 5*hour + abandon, statement.Abandoned},
		"expiry from the handoff":    {uploading.Merge(s.after(), 4*hour), 14 * hour, statement.Expired},
		"a second certificate":       {handedOff.Merge(s.after(s.Certify(s.RollCall(s.relays))), 4*hour), 11 * hour, statement.Expired},
		"keep from the last to sign": {delivered, 5 * hour, statement.Delivered},
		"signing twice":              {delivered.Merge(s.after(s.Sign(s.bob.Key, statement.Complete{Delivery: s.ID, Time: -1, Root: s.Root})), 4*hour), 5 * hour, statement.Delivered},
		"an open recipient":          {vote(t, delivered, add, 4*hour), 11 * hour, statement.Expired},
		"a withdrawn recipient":      {vote(t, delivered, add, 4*hour).Merge(s.after(s.Revoke(s.carol)), 6*hour), 8 * hour, statement.Delivered},
		"an open revocation":         {vote(t, delivered, s.Revoke(s.bob), 4*hour), 11 * hour, statement.Expired},
		"an open withdrawal":         {vote(t, vote(t, delivered, add, 4*hour), s.Revoke(s.carol), 4*hour), 11 * hour, statement.Expired},
		"open terms that extend":     {vote(t, handedOff, forever, 2*hour), 2*hour + abandon, statement.Expired},
		"open terms that shorten":    {vote(t, handedOff, s.Terms(statement.Terms{Expires: hour}), 2*hour), 11 * hour, statement.Expired},
		"outdated open terms":        {vote(t, handedOff, forever, 2*hour).Merge(s.after(s.Terms(statement.Terms{Expires: 5 * hour})), 2*hour), 6 * hour, statement.Expired},
		"cancelled":                  {vote(t, uploading, s.handoff[2], 0).Merge(s.Set(s.Cancel()), 0), 0, statement.Cancelled},
		"no expiry":                  {handedOff.Merge(s.after(forever), 2*hour), record.Never, ""},
		"the longest expiry":         {handedOff.Merge(s.after(s.Terms(statement.Terms{Expires: record.Never})), 2*hour), record.Never, ""},
		"everyone revoked":           {handedOff.Merge(s.after(s.Revoke(s.bob)), 2*hour), 11 * hour, statement.Expired},
	})
}

type dueCase struct {
	replicaState record.ReplicaState
	at           time.Duration
	reason       statement.Reason
}

func checkDue(t *testing.T, cases map[string]dueCase) {
	t.Helper()
	for name, c := range cases {
		if _, early := c.replicaState.Due(c.at - 1); early || c.replicaState.Wake() > c.at {
			t.Errorf("%s: due before %v, or not looked at until %v", name, c.at, c.replicaState.Wake())
		}
		if got, due := c.replicaState.Due(c.at); c.at != record.Never && (!due || got.Reason != c.reason) {
			t.Errorf("%s: at %v got %v %q, want %q", name, c.at, due, got.Reason, c.reason)
		}
	}
}

func TestVotesThatANodeNeverGives(t *testing.T) {
	s := newScene(5, statement.Offer{})
	released, _ := s.replicaState(s.after(s.Complete(s.bob)), 0).Release(s.Nodes[0], 0)
	otherSeal := s.Sign(s.Sender.Key, statement.Seal{Delivery: s.ID, Seq: 9, Root: digest.Hash{1}})
	old := newScene(5, statement.Offer{Format: statement.Format1})
	crowd := statement.Recipients{Delivery: old.ID, Seq: 9, Named: make([]statement.Recipient, statement.MaxRecipients)}
	for i := range crowd.Named {
		crowd.Named[i].ID = identity.ID(digest.Sum("crowd", digest.Number(i)))
	}
	spent := s.replicaState(s.Set(s.handoff[1]), 0)
	for range 64 {
		spent = vote(t, spent, s.Sign(s.Sender.Key, statement.Certificate{Delivery: s.ID, Seq: 9, Time: int64(len(spent.Open)), Root: s.Root}), 0)
	}
	for name, c := range map[string]struct {
		replicaState record.ReplicaState
		m            signed.Message
	}{
		"a recipient after its release vote":  {released, s.Name(s.carol)},
		"revoking a signer after that vote":   {released, s.Revoke(s.bob)},
		"terms after its release vote":        {released, s.Terms(statement.Terms{})},
		"a certificate after a cancellation":  {s.replicaState(s.Set(s.handoff[1], s.Cancel()), 0), s.handoff[2]},
		"a second root":                       {s.replicaState(s.after(), 0), otherSeal},
		"a second root beside an open seal":   {vote(t, s.replicaState(s.Set(), 0), s.handoff[1], 0), otherSeal},
		"a second root beside an adopted one": {s.replicaState(s.Set(), 0).Adopt(s.handoff[1:2], nil, 0), otherSeal},
		"a second root long after a seal":     {vote(t, s.replicaState(s.Set(), 0), s.handoff[1], 0).Lapse(1000 * time.Hour), otherSeal},
		"recipient 1,001":                     {old.replicaState(old.after(), 0), s.Sign(s.Sender.Key, crowd)},
		"a revocation after the release":      {s.replicaState(s.after(s.releaseVotes(4)...), 0), s.Revoke(s.bob)},
		"a cancellation after the release":    {s.replicaState(s.after(s.releaseVotes(4)...), 0), s.Cancel()},
		"a revocation after a cancellation":   {s.replicaState(s.after(s.Cancel()), 0), s.Revoke(s.bob)},
		"certificate 65":                      {spent, s.handoff[2]},
	} {
		if _, err := c.replicaState.Vote(c.m, 0); !errors.Is(err, record.ErrConflict) {
			t.Errorf("%s: %v", name, err)
		}
	}
	vote(t, released, s.handoff[2], 0)
	vote(t, released, s.Revoke(s.carol), 0)
	vote(t, s.replicaState(s.after(), 0), s.Seal(), 0)
	if released.Late(s.Entries(s.handoff...)) || !released.Late(s.Entries(s.Name(s.carol))) {
		t.Error("Late is wrong about what came after the release vote")
	}
}

func TestAttachmentsMustBearAStatementOut(t *testing.T) {
	s := newScene(5, statement.Offer{})
	rs := s.replicaState(s.Set(s.handoff[1]), 0)
	certify := func(edit func(*custody.RollCall)) signed.Message {
		roll := s.RollCall(s.relays)
		edit(&roll)
		return s.Certify(roll)
	}
	receipt := func(edit func(*custody.Record)) signed.Message {
		return certify(func(roll *custody.RollCall) {
			held, _ := signed.Decode[custody.Record](roll.Receipts[0].Record)
			edit(&held)
			roll.Receipts[0].Record = s.Sign(s.relays[0].Key, held)
		})
	}
	checked := func(m signed.Message, e record.Evidence) error { return vote(t, rs, m, 0).CheckAttachments(m, e) }
	for _, m := range []signed.Message{s.handoff[0], s.Seal(), s.handoff[2]} {
		if err := checked(m, s.evidence()); err != nil {
			t.Errorf("a true %s: %v", m.Kind, err)
		}
		if err := checked(m, record.Evidence{Attachment: func(digest.Hash) []byte { return nil }}); !errors.Is(err, record.ErrNoAttachment) {
			t.Errorf("a %s with no attachment: %v", m.Kind, err)
		}
	}
	key := s.Attach([]byte("key"))
	naming := func(r statement.Recipient) signed.Message {
		return s.Sign(s.Sender.Key, statement.Recipients{Delivery: s.ID, Seq: 9, Named: []statement.Recipient{r}})
	}
	ticket := s.Sign(s.Sender.Key, statement.Ticket{Delivery: s.ID, Recipient: s.bob.ID()}).Signature
	for name, m := range map[string]signed.Message{
		"another's ticket":    naming(statement.Recipient{ID: s.carol.ID(), Ticket: ticket, PackageKey: key, ListingKey: key}),
		"a huge key":          naming(statement.Recipient{ID: s.bob.ID(), Ticket: ticket, PackageKey: s.Attach(make([]byte, 4096)), ListingKey: key}),
		"other lot roots":     s.Sign(s.Sender.Key, statement.Seal{Delivery: s.ID, Seq: 9, Root: s.Root, LotRoots: s.Attach(digest.Join(make([]digest.Hash, len(s.LotRoots))))}),
		"no roll call":        s.Sign(s.Sender.Key, statement.Certificate{Delivery: s.ID, Seq: 9, Root: s.Root, Receipts: key}),
		"a stale receipt":     receipt(func(r *custody.Record) { r.Nonce[0]++ }),
		"other bytes held":    receipt(func(r *custody.Record) { r.Roots[0]++ }),
		"a lot past the last": receipt(func(r *custody.Record) { r.Lots = delivery.Lots(len(s.LotRoots)) }),
		"a forged receipt":    certify(func(roll *custody.RollCall) { roll.Receipts[0].Record.Signature[0] ^= 1 }),
		"a forged placement":  certify(func(roll *custody.RollCall) { roll.Placements[0].Signature[0] ^= 1 }),
		"one receipt twice":   certify(func(roll *custody.RollCall) { roll.Receipts[0] = roll.Receipts[1] }),
	} {
		if err := checked(m, s.evidence()); !fault.Integrity.Has(err) {
			t.Errorf("%s: %v", name, err)
		}
	}
	twoVolunteers := s.evidence()
	twoVolunteers.Relay = func(id identity.ID) (roster.Relay, bool) {
		return roster.Relay{ID: id, Volunteer: fmt.Sprint(id == s.relays[0].ID())}, true
	}
	for name, err := range map[string]error{
		"no placements":  checked(certify(func(roll *custody.RollCall) { roll.Placements = nil }), s.evidence()),
		"two receipts":   checked(certify(func(roll *custody.RollCall) { roll.Receipts, roll.Placements = roll.Receipts[1:], roll.Placements[1:] }), s.evidence()),
		"two volunteers": checked(s.handoff[2], twoVolunteers),
	} {
		if !errors.Is(err, record.ErrShort) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
