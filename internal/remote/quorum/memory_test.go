package quorum_test

import (
	"fmt"
	"slices"
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/lab/kit/recordtest"
)

// A oneShelf keeps the last record that it was given.
type oneShelf struct {
	set  *record.Set
	puts int
}

func (s *oneShelf) IDs() []delivery.ID {
	if s.set == nil {
		return nil
	}
	return []delivery.ID{s.set.ID()}
}
func (s *oneShelf) Get(delivery.ID) *record.Set { return s.set }
func (s *oneShelf) Put(set *record.Set)         { s.set, s.puts = set, s.puts+1 }

// crowd has the nodes store a large record.
func (n *nodes) crowd() (people []*recordtest.Member, named []signed.Message) {
	for i := range 300 {
		people = append(people, n.User(fmt.Sprint("house ", i), 0))
	}
	named = n.NameAll(people...)
	n.give(named...)
	n.change(0, func(own *node) { own.down = true }) // so that no view arrives after its read
	return people, named
}

// readAnew reads the record as a new run of the program would, and returns the bytes that it has received.
func (n *nodes) readAnew(t *testing.T, shelf *oneShelf) (*record.Record, int64) {
	n.connect(t)
	before := n.line.Received()
	r, err := n.client.Using(shelf).Batch(t.Context(), []delivery.ID{n.ID}).Read(t.Context(), n.ID)
	check(t, err)
	return r, n.line.Received() - before
}

func TestAShelvedRecordCostsOnlyWhatIsNew(t *testing.T) {
	n := start(t)
	people, named := n.crowd()
	size, shelf := int64(len(codec.Encode(n.all[0].set.Entries()))), new(oneShelf)
	n.readAnew(t, shelf)

	n.give(append(named, n.Revoke(people[0]))...)
	r, received := n.readAnew(t, shelf)
	if line, _ := r.Line(people[0].ID()); !line.Revoked || len(r.Recipients) != len(people) || received > size/10 || shelf.puts != 1 {
		t.Errorf("%d bytes of %d were read, and it was shelved %d times; %d recipients, revoked: %t", received, size, shelf.puts, len(r.Recipients), line.Revoked)
	}
}

func TestAShelvedStatementCountsOnlyIfANodeShowsIt(t *testing.T) {
	n := start(t)
	people, named := n.crowd()
	r, _ := n.readAnew(t, &oneShelf{set: n.Set(append(slices.Clip(named), n.Revoke(people[0]))...)})
	if line, _ := r.Line(people[0].ID()); line.Revoked || len(r.Recipients) != len(people) {
		t.Errorf("%d recipients, revoked: %t", len(r.Recipients), line.Revoked)
	}
}

func TestANodeThatLacksPartOfAShelvedRecordIsGivenIt(t *testing.T) {
	n := start(t)
	_, named := n.crowd()
	whole := n.Set(named...)
	n.change(1, func(own *node) { own.set = n.Set(named[:len(named)/2]...) })
	n.readAnew(t, &oneShelf{set: whole})
	n.change(1, func(own *node) {
		if own.set.Digest() != whole.Digest() {
			t.Errorf("the node has %d statements of %d", own.set.Len(), whole.Len())
		}
	})
}
