package record_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/recordtest"
)

// A leaseWorld is a delivery with a keep of 0 whose receipts are all there, on the four honest nodes of five. The
// fifth acknowledges everything and votes for any release, so three honest nodes make a quorum.
type leaseWorld struct {
	scene
	rng       *rand.Rand
	now       time.Duration
	blank     record.ReplicaState
	nodes     [4]record.ReplicaState
	downloads []*download
	late      []func() // reports on their way to the node that a quorum has left out
}

type download struct {
	by       *recordtest.Member
	id       statement.DownloadID
	old      bool // it is by a version that names no download
	seq      int
	reported time.Duration
	finished bool
}

func newLeaseWorld(s scene, seed uint64) *leaseWorld {
	w := &leaseWorld{scene: s, rng: rand.New(rand.NewPCG(seed, 7)), now: time.Hour}
	w.blank = s.replicaState(s.after(s.Complete(s.bob)), 1)
	for i := range w.nodes {
		w.nodes[i] = w.blank
	}
	return w
}

func (w *leaseWorld) write(node int, m signed.Message) {
	rs := w.nodes[node]
	verified, err := rs.Set.Add(w.Entries(m)...)
	if err != nil {
		panic(err)
	}
	w.nodes[node], _ = rs.Merge(verified, w.now).Hear(m.Author.ID(), w.Entries(m), w.now)
}

// report has a quorum store a report. Downloads number theirs independently, and so take each other's slots.
func (w *leaseWorld) report(d *download, finished bool) {
	d.seq, d.reported, d.finished = d.seq+1, w.now, finished
	body := statement.Progress{Delivery: w.ID, Seq: d.seq, Step: w.rng.IntN(2), Mark: d.id.Mark(finished)}
	if d.old {
		body.Mark, d.finished = w.Root, false
	}
	m, missed := w.Sign(d.by.Key, body), w.rng.IntN(len(w.nodes))
	for node := range w.nodes {
		if node != missed {
			w.write(node, m)
		}
	}
	w.late = append(w.late, func() { w.write(missed, m) })
}

func (w *leaseWorld) begin(old bool) {
	d := &download{by: w.bob, old: old, seq: w.rng.IntN(4)}
	d.id[0] = byte(len(w.downloads))
	w.downloads = append(w.downloads, d)
	w.report(d, false)
}

func (w *leaseWorld) deliverLate() {
	if len(w.late) > 0 {
		i := w.rng.IntN(len(w.late))
		w.late[i]()
		w.late = slices.Delete(w.late, i, i+1)
	}
}

// move makes one random move of a network without faults.
func (w *leaseWorld) move() {
	switch d := w.downloads[w.rng.IntN(len(w.downloads))]; w.rng.IntN(5) {
	case 0:
		w.deliverLate()
	case 1:
		node := w.rng.IntN(len(w.nodes))
		w.nodes[node] = w.nodes[node].Merge(w.nodes[w.rng.IntN(len(w.nodes))].Set, w.now)
	case 2:
		w.now += time.Duration(w.rng.IntN(10)) * time.Minute
	default:
		if !d.finished {
			w.report(d, w.rng.IntN(2) == 0)
		}
	}
}

// renew gives a node an empty disk, or replaces it in a new epoch. It catches up with two of the other honest nodes.
func (w *leaseWorld) renew(node int) {
	w.nodes[node] = w.blank.CatchUp(w.nodes[(node+1)%4].Set, w.now).CatchUp(w.nodes[(node+2+w.rng.IntN(2))%4].Set, w.now)
}

func (w *leaseWorld) due() (nodes int) {
	for _, rs := range w.nodes {
		if _, due := rs.Due(w.now); due {
			nodes++
		}
	}
	return nodes
}

func TestNoQuorumReleasesUnderADownloadThatHasNotFinished(t *testing.T) {
	s, released := newScene(5, statement.Offer{}), 0
	for seed := range uint64(150) {
		w := newLeaseWorld(s, seed)
		w.begin(false)
		for step := range 50 {
			switch roll := w.rng.IntN(30); {
			case roll < 2 || roll < 15 && seed%5 == 0: // a crowd, for which no node has room
				w.begin(w.rng.IntN(8) == 0)
			case roll == 29 || roll > 20 && seed%5 == 1:
				w.renew(w.rng.IntN(len(w.nodes)))
			default:
				w.move()
			}
			running := slices.ContainsFunc(w.downloads, func(d *download) bool { return !d.finished && w.now < d.reported+record.LeaseHeld(s.Net) })
			if w.due() >= 3 && running {
				t.Fatalf("seed %d, step %d: a quorum releases the data under a download", seed, step)
			} else if w.due() >= 3 {
				released++
			}
		}
	}
	if released < 100 {
		t.Errorf("the release was due in only %d states", released)
	}
}

func TestTheReleaseIsDueOnceEveryDownloadHasFinished(t *testing.T) {
	s := newScene(5, statement.Offer{})
	for seed := range uint64(100) {
		w := newLeaseWorld(s, seed)
		for range 1 + seed%4 {
			w.begin(false)
		}
		for slices.ContainsFunc(w.downloads, func(d *download) bool { return !d.finished }) {
			w.move()
		}
		for len(w.late) > 0 { // in any order, so a finish may overtake its reports
			w.deliverLate()
		}
		if due := w.due(); due < len(w.nodes) {
			t.Fatalf("seed %d: the release is due on %d nodes", seed, due)
		}
	}
}

func TestNobodyEndsTheLeaseOfAnotherKey(t *testing.T) {
	s := newScene(5, statement.Offer{})
	w, id := newLeaseWorld(s, 1), statement.DownloadID{1}
	w.nodes[0] = s.replicaState(s.after(s.Name(s.carol), s.Complete(s.bob), s.Complete(s.carol)), 1)
	w.write(0, s.Sign(s.bob.Key, statement.Progress{Delivery: s.ID, Seq: 1, Mark: id.Mark(false)}))
	w.write(0, s.Sign(s.carol.Key, statement.Progress{Delivery: s.ID, Seq: 1, Mark: id.Mark(true)}))
	if at := w.nodes[0].Wake(); at != w.now+record.LeaseHeld(s.Net) {
		t.Errorf("the release is due %s after Bob's report", at-w.now)
	}
}

func TestARecipientFillsNoNodeWithLeases(t *testing.T) {
	w := newLeaseWorld(newScene(5, statement.Offer{}), 1)
	for range 200 {
		w.begin(false)
	}
	if bytes := len(codec.Encode(w.nodes[0].Notes)); bytes > 400 {
		t.Errorf("the node's notes have %d bytes", bytes)
	}
}
