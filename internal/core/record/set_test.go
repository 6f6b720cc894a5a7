package record_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/recordtest"
)

// A scene is a delivery of alice's to bob, with its statements up to the handoff.
type scene struct {
	*recordtest.Delivery
	bob, carol *recordtest.Member
	relays     []*recordtest.Member
	handoff    []signed.Message
}

func newScene(nodes int, terms statement.Offer) scene {
	w := recordtest.NewWorld(nodes)
	s := scene{Delivery: w.Offer(w.User("alice", 0), 1000, terms), bob: w.User("bob", 0), carol: w.User("carol", 0), relays: w.Relays(3)}
	s.handoff = []signed.Message{s.Name(s.bob), s.Seal(), s.Certify(s.RollCall(s.relays))}
	return s
}

func (s scene) after(more ...signed.Message) *record.Set {
	return s.Set(slices.Concat(s.handoff, more)...)
}

func (s scene) releaseVotes(count int) (votes []signed.Message) {
	for _, node := range s.Nodes[:count] {
		votes = append(votes, s.Sign(node, statement.ReleaseVote{Delivery: s.ID, Reason: statement.Expired}))
	}
	return votes
}

func (s scene) failed(seq int) signed.Message {
	return s.Sign(s.bob.Key, statement.Failed{Delivery: s.ID, Seq: seq})
}

func TestStates(t *testing.T) {
	s := newScene(5, statement.Offer{})
	type states = []record.RecipientState
	for name, c := range map[string]struct {
		set        *record.Set
		state      record.State
		recipients states
	}{
		"offered":                {s.Set(), record.Uploading, nil},
		"sealed":                 {s.Set(s.handoff[:2]...), record.Uploading, states{record.Waiting}},
		"certified with no seal": {s.Set(s.handoff[2]), record.Uploading, nil},
		"handed off":             {s.after(), record.InCustody, states{record.Waiting}},
		"key collected":          {s.after(s.Collect(s.bob)), record.InCustody, states{record.Receiving}},
		"failed":                 {s.after(s.Collect(s.bob), s.Progress(s.bob, 1, 5), s.failed(2)), record.InCustody, states{record.Failed}},
		"trying again":           {s.after(s.failed(1), s.Progress(s.bob, 2, 1)), record.InCustody, states{record.Receiving}},
		"complete is final":      {s.after(s.Complete(s.bob), s.failed(9), s.Revoke(s.bob)), record.InCustody, states{record.Complete}},
		"one more to go":         {s.after(s.Complete(s.bob), s.Name(s.carol)), record.InCustody, states{record.Complete, record.Waiting}},
		"the other is revoked":   {s.after(s.Complete(s.bob), s.Name(s.carol), s.Revoke(s.carol)), record.Delivered, states{record.Complete, record.Revoked}},
		"everyone is revoked":    {s.after(s.Revoke(s.bob)), record.InCustody, states{record.Revoked}},
		"named again":            {s.after(s.Revoke(s.bob), s.Name(s.bob)), record.InCustody, states{record.Waiting}},
		"cancelled":              {s.after(s.Cancel()), record.Cancelled, states{record.Waiting}},
		"three release votes":    {s.after(s.releaseVotes(3)...), record.InCustody, states{record.Waiting}},
		"four release votes":     {s.after(s.releaseVotes(4)...), record.Expired, states{record.Waiting}},
	} {
		r := c.set.Record()
		var got states
		for _, recipient := range r.Recipients {
			got = append(got, recipient.State)
		}
		if r.State != c.state || !slices.Equal(got, c.recipients) || (r.Release != nil) != (c.state == record.Expired) {
			t.Errorf("%s: got %s %v, want %s %v", name, r.State, got, c.state, c.recipients)
		}
	}
}

func TestInvalidEntriesAreRefused(t *testing.T) {
	s := newScene(5, statement.Offer{})
	set := s.after()
	entry := func(m signed.Message) record.Entry { return s.Entries(m)[0] }
	edited := func(m signed.Message, edit func(*record.Entry)) record.Entry {
		e := entry(m)
		edit(&e)
		return e
	}
	other := s.World.Offer(s.Sender, 5, statement.Offer{})
	for name, e := range map[string]record.Entry{
		"a wrong signature":        edited(s.Complete(s.bob), func(e *record.Entry) { e.Statement.Signature[5] ^= 1 }),
		"too few votes":            edited(s.Name(s.carol), func(e *record.Entry) { e.Votes = e.Votes[1:] }),
		"one vote twice":           edited(s.Name(s.carol), func(e *record.Entry) { e.Votes[0] = e.Votes[1] }),
		"votes for something else": edited(s.Name(s.carol), func(e *record.Entry) { e.Votes = entry(s.Seal()).Votes }),
		"votes where none are due": edited(s.Complete(s.bob), func(e *record.Entry) { e.Votes = entry(s.Seal()).Votes }),
		"a user's vote": edited(s.Name(s.carol), func(e *record.Entry) {
			e.Votes[0] = s.Sign(s.bob.Key, statement.Vote{Delivery: s.ID, For: e.Statement.Hash()})
		}),
		"another delivery":           entry(other.Complete(s.bob)),
		"another offer":              other.Entries(other.Offer)[0],
		"another root":               entry(s.Sign(s.bob.Key, statement.Complete{Delivery: s.ID})),
		"a recipient's cancellation": entry(s.Sign(s.bob.Key, statement.Cancel{Delivery: s.ID, Seq: 7})),
		"a user's release vote":      entry(s.Sign(s.Sender.Key, statement.ReleaseVote{Delivery: s.ID, Reason: statement.Expired})),
		"an unknown reason":          entry(s.Sign(s.Nodes[0], statement.ReleaseVote{Delivery: s.ID, Reason: "full"})),
		"a step too many":            entry(s.Progress(s.bob, 1, statement.ProgressSteps+1)),
		"a number too high":          entry(s.failed(record.MaxSeq + 1)),
		"a receipt with a time":      entry(s.Sign(s.bob.Key, statement.Complete{Delivery: s.ID, Root: s.Root, Time: 1})),
		"two in one naming":          entry(s.Sign(s.Sender.Key, statement.Recipients{Delivery: s.ID, Seq: 9, Named: make([]statement.Recipient, 2)})),
		"two in one revocation":      entry(s.Sign(s.Sender.Key, statement.Revoke{Delivery: s.ID, Seq: 9, Revoked: make([]identity.ID, 2)})),
		"terms of format 1":          entry(s.Sign(s.Sender.Key, statement.Terms{Delivery: s.ID, Seq: 9})),
		"a user's stamp":             entry(s.Sign(s.Sender.Key, statement.Timestamp{Delivery: s.ID, For: s.handoff[2].Hash(), Time: 1})),
		"a stamp of another epoch":   entry(s.Sign(s.Nodes[0], statement.Timestamp{Delivery: s.ID, For: s.handoff[2].Hash(), Time: 1, Epoch: 1})),
		"a release of another epoch": entry(s.Sign(s.Nodes[0], statement.ReleaseVote{Delivery: s.ID, Reason: statement.Expired, Epoch: 1})),
		"a vote of another epoch": edited(s.Name(s.carol), func(e *record.Entry) {
			e.Votes[0] = s.Sign(s.Nodes[0], statement.Vote{Delivery: s.ID, For: e.Statement.Hash(), Epoch: 1})
		}),
		"a ticket": entry(s.Sign(s.Sender.Key, statement.Ticket{Delivery: s.ID})),
	} {
		if _, err := set.Add(e); !fault.Integrity.Has(err) {
			t.Errorf("%s: %v", name, err)
		}
	}
	for _, signer := range []*recordtest.Member{s.carol, s.Sender} {
		if _, err := set.Add(entry(s.Complete(signer))); !errors.Is(err, record.ErrContext) {
			t.Errorf("%s signed as a recipient: %v", signer.Name, err)
		}
	}
}

func TestSetsMergeInAnyOrderAndStayBounded(t *testing.T) {
	mergeInAnyOrder(t, statement.Format1, 1)
	mergeInAnyOrder(t, statement.Format2, 0)
}

// mergeInAnyOrder gives receipts a time if timed is 1.
func mergeInAnyOrder(t *testing.T, format statement.Format, timed int64) {
	s, rng := newScene(5, statement.Offer{Format: format}), rand.New(rand.NewPCG(1, 2))
	base := s.after()
	var sets []*record.Set
	for i := range 400 {
		seq, time := 1+rng.IntN(50), rng.Int64N(50)
		body := []signed.Body{
			statement.Collected{Delivery: s.ID, Time: time}, statement.Failed{Delivery: s.ID, Seq: seq, Time: time},
			statement.Complete{Delivery: s.ID, Time: time * timed, Root: s.Root},
			statement.Progress{Delivery: s.ID, Seq: seq, Time: time, Step: 1 + i/4%statement.ProgressSteps},
		}[i%4]
		set, err := base.Add(s.Entries(s.Sign(s.bob.Key, body))...)
		if err != nil {
			t.Fatal(err)
		}
		sets = append(sets, set)
	}
	var first []byte
	for range 10 {
		rng.Shuffle(len(sets), func(i, j int) { sets[i], sets[j] = sets[j], sets[i] })
		merged := record.NewSet(s.Net, s.ID)
		for _, set := range sets {
			merged = merged.Merge(set)
		}
		if first == nil {
			first = codec.Encode(merged.Entries())
		}
		if got := merged.Record().Recipients[0].Statements; !slices.Equal(first, codec.Encode(merged.Entries())) || got != statement.ProgressSteps+3 {
			t.Fatalf("the merge depends on the order, or keeps %d statements", got)
		}
	}
}

func TestABriefAddsUpToTheSameRecord(t *testing.T) {
	s, rng := newScene(5, statement.Offer{}), rand.New(rand.NewPCG(3, 4))
	for range long.Or(20, 1) {
		set := s.after()
		for range 30 {
			seq, time := 1+rng.IntN(50), rng.Int64N(50)
			var body signed.Body = statement.Progress{Delivery: s.ID, Seq: seq, Time: time, Step: rng.IntN(statement.ProgressSteps)}
			if rng.IntN(10) == 0 {
				body = statement.Failed{Delivery: s.ID, Seq: seq, Time: time}
			}
			set = set.Merge(s.after(s.Sign(s.bob.Key, body)))
			entries, sum := set.Brief()
			brief, err := record.NewSet(s.Net, s.ID).Add(entries...)
			if err != nil || sum != brief.Digest() {
				t.Fatalf("the brief is invalid, or has another digest: %v", err)
			}
			got, want := brief.Record().Recipients[0], set.Record().Recipients[0]
			if want.Statements = min(got.Statements, 3); got != want {
				t.Fatalf("the brief shows %+v, and the set %+v", got, want)
			}
		}
	}
}

func TestTrustSparesSignaturesAndNothingElse(t *testing.T) {
	s := newScene(5, statement.Offer{})
	trusted := s.after(s.Complete(s.bob))
	view := func(entries []record.Entry) (*record.Set, error) {
		r := record.NewReading(s.Net, s.ID, custody.Nonce{1})
		r.Trust(trusted)
		err := r.AddView(s.Nodes[0].ID(), s.Sign(s.Nodes[0], record.View{Delivery: s.ID, Nonce: custody.Nonce{1}, Digest: record.Digest(entries)}), entries)
		return r.Union(), err
	}
	spoilt := trusted.Entries()
	spoilt[len(spoilt)-1].Statement.Signature[0]++
	if union, err := view(spoilt); err != nil || !slices.Equal(codec.Encode(union.Entries()), codec.Encode(trusted.Entries())) {
		t.Fatalf("the trusted entry did not replace the spoilt one: %v", err)
	}
	if union, err := view(s.after().Entries()); err != nil || union.Len() != trusted.Len()-1 {
		t.Fatalf("an entry counts that no view showed: %v", err)
	}
	forged := s.Collect(s.bob)
	forged.Signature[0]++
	for name, entries := range map[string][]record.Entry{"forged": append(trusted.Entries(), s.Entries(forged)...), "without its offer": trusted.Entries()[1:]} {
		if _, err := view(entries); err == nil {
			t.Errorf("a view that is %s counts", name)
		}
	}
}

// FuzzEntry signs any body of any kind as each author, and gives it its votes.
func FuzzEntry(f *testing.F) {
	s := newScene(5, statement.Offer{})
	set := s.after()
	for _, m := range append(s.everyKind(), s.Timestamp(0, s.handoff[2], noon)) {
		f.Add(string(m.Kind), m.Body)
	}
	f.Fuzz(func(t *testing.T, kind string, body []byte) {
		for _, author := range []*recordtest.Member{s.Sender, s.bob, {Key: s.Nodes[0]}} {
			m := s.Sign(author.Key, rawBody{signed.Kind(kind), body})
			replica := record.ReplicaState{Node: s.Nodes[0].ID(), Set: set}
			if voted, err := replica.Vote(m, 0); err == nil {
				_ = voted.CheckAttachments(m, s.evidence())
				voted.Due(record.Never - 1)
			}
			added, err := set.Add(s.Entries(m)...)
			if err != nil {
				continue
			}
			replica.Merge(added, 1).Due(record.Never - 1)
			if restored, err := record.Restore(s.Net, s.ID, added.Entries()); err != nil || restored.Digest() != added.Digest() {
				t.Fatalf("an accepted entry does not survive the store: %v", err)
			}
		}
	})
}

// A rawBody encodes as a given CBOR item, or as null if it is none.
type rawBody struct {
	kind signed.Kind
	data []byte
}

func (b rawBody) Kind() signed.Kind { return b.kind }

func (b rawBody) MarshalCBOR() ([]byte, error) {
	if _, err := codec.Decode[any](b.data); err != nil {
		return codec.Encode[any](nil), nil
	}
	return b.data, nil
}

func (s scene) everyKind() []signed.Message {
	return slices.Concat([]signed.Message{s.Offer}, s.handoff, []signed.Message{
		s.Name(s.carol), s.Revoke(s.carol), s.Terms(statement.Terms{Time: 1e12, Expires: 5e9, Keep: 6e9}), s.Cancel(),
		s.Collect(s.bob), s.Progress(s.bob, 1, 10), s.failed(2), s.Complete(s.bob),
	}, s.releaseVotes(1))
}
