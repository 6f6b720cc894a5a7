package record_test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/recordtest"
)

var update = flag.Bool("update", false, "rewrite the golden vectors")

func golden(t *testing.T, name string, got []byte) {
	t.Helper()
	if *update {
		if err := os.WriteFile("testdata/"+name, got, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if want, err := os.ReadFile("testdata/" + name); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%s has changed, which needs a new format version (%v)", name, err)
	}
}

// answer reads from four nodes. The last lacks the completion until it is written back.
func (s scene) answer(t testing.TB) (*record.Answer, *record.Record) {
	nonce := custody.Nonce{7}
	reading := record.NewReading(s.Net, s.ID, nonce)
	for i, node := range s.Nodes[:4] {
		set := s.after(s.Progress(s.bob, 2, 5), s.Complete(s.bob))
		if i == 3 {
			set = s.after(s.Progress(s.bob, 1, 5))
		}
		set = recordtest.Timestamped(set, node, noon)
		if err := reading.AddView(node.ID(), s.Sign(node, record.View{Delivery: s.ID, Nonce: nonce, Digest: set.Digest()}), set.Entries()); err != nil {
			t.Fatal(err)
		}
	}
	for _, node := range s.Nodes[:4] {
		reading.AddStored(s.Sign(node, record.Stored{Delivery: s.ID, Digest: reading.Union().Digest()}))
	}
	return reading.Answer()
}

func TestGoldenVectors(t *testing.T) {
	s := newScene(5, statement.Offer{Format: statement.Format1})
	_, r := s.answer(t)
	golden(t, "delivered.proof", r.Proof())
	if got, err := record.VerifyProof(r.Proof(), s.Net); err != nil || got.State != record.Delivered || got.Seal.Root != s.Root || !bytes.Equal(got.Proof(), r.Proof()) {
		t.Fatalf("the golden proof: %v", err)
	}
	var text []byte
	for _, m := range append(s.everyKind(),
		s.Entries(s.Offer)[0].Votes[0], s.Sign(s.Nodes[0], record.View{Delivery: s.ID}), s.Sign(s.Nodes[0], record.Stored{Delivery: s.ID}),
		s.Sign(s.Nodes[0], record.Welcome{Serial: s.bob.Serial, Member: s.bob.ID()}), s.Sign(s.Key, record.Withdrawal{Serial: s.bob.Serial}),
	) {
		text = fmt.Appendf(text, "%s %s %x\n", m.Kind, m.Hash(), codec.Encode(m))
	}
	golden(t, "statements.txt", text)
}

func TestEveryChangedByteSpoilsAProof(t *testing.T) {
	t.Parallel()
	s := newScene(5, statement.Offer{})
	_, r := s.answer(t)
	proof := r.Proof()
	for at := 0; at < len(proof); at += long.Or(1, 37) {
		changed := slices.Clone(proof)
		changed[at] ^= 1 << (at % 8)
		for _, bad := range [][]byte{changed, proof[:at]} {
			if _, err := record.VerifyProof(bad, s.Net); !fault.Integrity.Has(err) {
				t.Fatalf("changed or cut at byte %d of %d: %v", at, len(proof), err)
			}
		}
	}
}

func TestRearrangedProofsAreRefused(t *testing.T) {
	s := newScene(5, statement.Offer{})
	isComplete := func(e record.Entry) bool { return e.Statement.Kind == statement.Complete{}.Kind() }
	for name, edit := range map[string]func(*record.Answer){
		"the completion left out": func(a *record.Answer) { a.Entries = slices.DeleteFunc(a.Entries, isComplete) },
		"a statement added":       func(a *record.Answer) { a.Entries = append(a.Entries, s.Entries(s.Cancel())...) },
		"statements reordered":    func(a *record.Answer) { slices.Reverse(a.Entries) },
		"three views":             func(a *record.Answer) { a.Views = a.Views[1:] },
		"one view twice":          func(a *record.Answer) { a.Views[0] = a.Views[1] },
		"no write-back":           func(a *record.Answer) { a.Stored = a.Stored[1:] },
		"another nonce":           func(a *record.Answer) { a.Nonce[0]++ },
		"another network":         func(a *record.Answer) { a.Network = recordtest.Key("other").ID() },
		"a user's view": func(a *record.Answer) {
			view, _ := signed.Decode[record.View](a.Views[0].View)
			a.Views[0].View = s.Sign(s.bob.Key, view)
		},
	} {
		a, _ := s.answer(t)
		edit(a)
		if _, err := a.Open(s.Net); !fault.Integrity.Has(err) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzProof(f *testing.F) {
	s := newScene(5, statement.Offer{})
	_, want := s.answer(f)
	f.Add(want.Proof())
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := record.VerifyProof(data, s.Net)
		if err != nil && !fault.Integrity.Has(err) || err == nil && (r.ID != want.ID || r.State != want.State) {
			t.Fatalf("got %+v, %v", r, err)
		}
	})
}
