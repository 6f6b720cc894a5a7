package quorum_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/remote/quorum"
	"baton/internal/system/wait"
)

// Each node has timestamped the receipt at a time of its own, or has yet to. Each read leaves out another node.
func TestNoLaterReadShowsALaterTime(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			n, rng, noon := start(t), rand.New(rand.NewPCG(seed, 0)), time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
			bob := n.User("bob", 0)
			n.give(append(n.Handoff(n.Relays(3), bob), n.Complete(bob))...)
			for i := range n.all {
				n.change(i, func(own *node) {
					if own.clock = noon.Add(time.Duration(rng.IntN(16)) * 250 * time.Millisecond); rng.IntN(3) > 0 {
						own.set = recordtest.Timestamped(own.set, n.Nodes[i], own.clock)
					}
				})
			}
			signed, handedOff := noon.Add(time.Hour), noon.Add(time.Hour)
			for _, away := range rng.Perm(len(n.all)) {
				n.change(away, func(own *node) { own.down = true })
				r, err := n.client.Read(t.Context(), n.ID)
				check(t, err)
				if at := r.Recipients[0].Time; at.IsZero() || at.After(signed) || r.HandedOff.After(handedOff) {
					t.Fatalf("the receipt moved from %s to %s, and the handoff from %s to %s", signed, at, handedOff, r.HandedOff)
				}
				signed, handedOff = r.Recipients[0].Time, r.HandedOff
				n.change(away, func(own *node) { own.down = false })
			}
		})
	}
}

func TestALargeRecordCrossesTheLinkAboutOnce(t *testing.T) {
	n := start(t)
	var people []*recordtest.Member
	for i := range 200 {
		people = append(people, n.User(fmt.Sprint("house ", i), 0))
	}
	n.give(n.NameAll(people...)...)
	size := float64(len(codec.Encode(n.all[0].set.Entries())))
	read := func(what string, most float64) {
		t.Helper()
		before := n.line.Received()
		r, err := n.client.Read(t.Context(), n.ID)
		check(t, err)
		if times := float64(n.line.Received()-before) / size; len(r.Recipients) != len(people) || times > most {
			t.Errorf("%s shows %d recipients, and took %.2f times the record's bytes", what, len(r.Recipients), times)
		}
	}
	n.change(0, func(own *node) { own.down = true }) // so each of the others is asked for its share too
	read("the first read", 2.2)
	read("the second read", 0.2)
}

func TestASplitVoteIsToldFromARefusalAndFromAnOutage(t *testing.T) {
	down, ending, late := func(n *node) { n.down = true }, func(n *node) { n.ending = true }, func(n *node) { n.late = true }
	for name, c := range map[string]struct {
		faults                           []func(*node)
		later, refused, split, unsettled bool
	}{
		"one against":               {faults: []func(*node){ending}},
		"two against":               {faults: []func(*node){ending, ending}, refused: true},
		"two down":                  {faults: []func(*node){down, down}, later: true},
		"one against, one down":     {faults: []func(*node){ending, down}, later: true, split: true},
		"one can't write, one down": {faults: []func(*node){func(n *node) { n.unwritable = true }, down}, later: true, unsettled: true},
		"two late":                  {faults: []func(*node){late, late}, refused: true, unsettled: true},
		"one late, one down":        {faults: []func(*node){late, down}, later: true, split: true, unsettled: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			for i, apply := range c.faults {
				n.change(i, apply)
			}
			err := n.client.Write(t.Context(), n.ID, n.Name(n.User("bob", 0)))
			if (err != nil) != (c.later || c.refused) || fault.Later.Has(err) != c.later || errors.Is(err, quorum.ErrRefused) != c.refused ||
				errors.Is(err, quorum.ErrSplit) != c.split || errors.Is(err, quorum.ErrUnsettled) != c.unsettled {
				t.Fatalf("got %v, want %+v", err, c)
			}
		})
	}
}

// Honest nodes answer just before the last receipt. A liar then shows the release, and hides that receipt.
func TestAReadAcrossTheReleaseHasWhatLedToIt(t *testing.T) {
	n := start(t)
	bob := n.User("bob", 0)
	handoff := n.Handoff(n.Relays(3), bob)
	var votes []signed.Message
	for _, key := range n.Nodes[:n.Net.Quorum()] {
		votes = append(votes, n.Sign(key, statement.ReleaseVote{Delivery: n.ID, Reason: statement.Delivered}))
	}
	n.give(handoff...)
	for i := range 3 {
		n.change(i, func(own *node) { own.next = n.Set(slices.Concat(handoff, votes, []signed.Message{n.Complete(bob)})...) })
	}
	n.change(3, func(own *node) { own.set = n.Set(slices.Concat(handoff, votes)...) })
	n.change(4, func(own *node) { own.down = true })
	r, err := n.client.Read(t.Context(), n.ID)
	check(t, err)
	if r.State != record.Delivered || r.Recipients[0].State != record.Complete {
		t.Fatalf("the delivery is %s, and its recipient %s", r.State, r.Recipients[0].State)
	}
}

func TestNodesThatKnowNoSuchCallAreToldToUpgrade(t *testing.T) {
	_, err := start(t).client.List(t.Context())
	if !fault.Later.Has(err) || !strings.Contains(err.Error(), "older baton") || !strings.Contains(fault.Hint(err), "upgrade the nodes") {
		t.Fatalf("%v; hint: %s", err, fault.Hint(err))
	}
}

// A relay that took no answer for zero would drain though its open port is needed.
func TestNodesThatNameNoCopiesAreToldToUpgrade(t *testing.T) {
	if copies, err := start(t).client.MostCopies(t.Context()); err == nil || !strings.Contains(err.Error(), "upgrade it") {
		t.Fatalf("%v copies: %v", copies, err)
	}
}

func TestARoundDoesNotWaitForAFrozenNodeOnceAnotherIsBack(t *testing.T) {
	n := start(t)
	n.all[0].mu.Lock()
	defer n.all[0].mu.Unlock()
	n.change(1, func(own *node) { own.down = true })
	go func() {
		for back := false; !back && wait.Sleep(t.Context(), 10*time.Millisecond) == nil; {
			n.change(1, func(own *node) { back = own.refused > 0; own.down = !back })
		}
	}()
	if _, err := n.client.Read(t.Context(), n.ID); !fault.Later.Has(err) || !strings.Contains(err.Error(), "no answer yet") {
		t.Errorf("the round should end while the frozen node's call is open, and gives %v", err)
	}
	_, err := n.client.Read(t.Context(), n.ID)
	check(t, err)
}

func TestANodeThatCannotWriteCutsOffNoSlowOne(t *testing.T) {
	n := start(t)
	n.change(1, func(own *node) { own.unwritable = true })
	n.all[0].mu.Lock()
	time.AfterFunc(5*time.Second, n.all[0].mu.Unlock) // longer than a round waits once a node is back
	check(t, n.client.Write(t.Context(), n.ID, append([]signed.Message{n.Offer}, n.Entries(n.Offer)[0].Votes...)...))
}
