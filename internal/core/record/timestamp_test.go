package record_test

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/recordtest"
)

var noon = time.Date(2027, 1, 2, 12, 0, 0, 0, time.UTC)

// timestamps has the first nodes timestamp m, each so long after noon.
func (s scene) timestamps(m signed.Message, after ...time.Duration) (timestamps []signed.Message) {
	for i, wait := range after {
		timestamps = append(timestamps, s.Timestamp(i, m, noon.Add(wait)))
	}
	return timestamps
}

// Liars timestamp any time, any number of times, and a node that lost its disk timestamps again.
func TestAReceiptIsDatedBetweenHonestStamps(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(5, 6))
	for _, nodes := range []int{5, 7} {
		s := newScene(nodes, statement.Offer{})
		receipt, liars := s.Complete(s.bob), s.Net.Faulty
		for range 100 {
			var timestamps []signed.Message
			for node := range nodes {
				at := noon.Add(time.Duration(node-liars) * time.Minute)
				for again := range 1 + rng.IntN(3) {
					if at = at.Add(time.Duration(again) * time.Hour); node < liars {
						at = noon.AddDate(rng.IntN(50)-25, 0, 0)
					}
					timestamps = append(timestamps, s.Timestamp(node, receipt, at))
				}
			}
			rng.Shuffle(len(timestamps), func(i, j int) { timestamps[i], timestamps[j] = timestamps[j], timestamps[i] })
			set, shown := s.after(receipt), time.Time{}
			for _, timestamp := range timestamps {
				set, _ = set.Add(s.Entries(timestamp)...)
				at := set.Record().Recipients[0].Time
				if !at.IsZero() && at.Before(noon) || !shown.IsZero() && (at.IsZero() || at.After(shown)) {
					t.Fatalf("%d nodes: the time went from %s to %s, and no honest node had it before %s", nodes, shown, at, noon)
				}
				shown = at
			}
			if shown.IsZero() || shown.After(noon.Add(time.Duration(liars)*time.Minute)) {
				t.Fatalf("%d nodes: with every stamp the time is %s", nodes, shown)
			}
		}
	}
}

func TestTimesComeFromStamps(t *testing.T) {
	const minute = time.Minute
	s := newScene(5, statement.Offer{Expires: 48 * time.Hour, Keep: time.Hour, Time: 1})
	receipt, lower := s.Complete(s.bob), s.Sign(s.Sender.Key, statement.Certificate{Delivery: s.ID, Seq: 1, Time: 1, Root: s.Root})
	set := s.after(slices.Concat([]signed.Message{receipt, lower},
		s.timestamps(s.handoff[2], -minute, time.Millisecond, minute), s.timestamps(lower, 5*minute, 5*minute, 5*minute),
		s.timestamps(receipt, 9*minute, 7*minute, 8*minute, 10*minute))...)
	r := set.Record()
	for what, times := range map[string][2]time.Time{
		"handoff": {r.HandedOff, noon.Add(time.Second)}, "expiry": {r.ExpiresAt, noon.Add(48*time.Hour + time.Second)},
		"receipt": {r.Recipients[0].Time, noon.Add(8 * minute)}, "end of the grace": {r.KeptUntil, noon.Add(68 * minute)},
	} {
		if !times[0].Equal(times[1]) {
			t.Errorf("the %s is at %s, want %s", what, times[0], times[1])
		}
	}
	if recordtest.Timestamped(set, s.Nodes[4], noon.AddDate(-1, 0, 0)) != set {
		t.Error("a node stamps what has its date already")
	}
	entries, _ := set.Brief()
	if brief, err := record.NewSet(s.Net, s.ID).Add(entries...); err != nil || brief.Len() != set.Len()-1 || brief.Record().Recipients[0] != r.Recipients[0] {
		t.Errorf("the brief has another time, or a spare stamp: %v", err)
	}
}

func TestAProofNeedsEnoughStamps(t *testing.T) {
	s := newScene(5, statement.Offer{})
	for timestamps, valid := range map[int]bool{2: false, 3: true} {
		set, reading := s.after(s.timestamps(s.handoff[2], make([]time.Duration, timestamps)...)...), record.NewReading(s.Net, s.ID, custody.Nonce{})
		for _, node := range s.Nodes[:4] {
			if err := reading.AddView(node.ID(), s.Sign(node, record.View{Delivery: s.ID, Digest: set.Digest()}), set.Entries()); err != nil {
				t.Fatal(err)
			}
		}
		_, r := reading.Answer()
		if _, err := record.VerifyProof(r.Proof(), s.Net); (err == nil) != valid || err != nil && !fault.Integrity.Has(err) {
			t.Errorf("with %d stamps: %v", timestamps, err)
		}
	}
}

func TestAProofOfFormat1CannotPassForOneWithStamps(t *testing.T) {
	proof, err := os.ReadFile("testdata/delivered.proof")
	if err != nil {
		t.Fatal(err)
	}
	proof[len("baton proof ")] = '2'
	if _, err := record.VerifyProof(proof, newScene(5, statement.Offer{}).Net); !fault.Integrity.Has(err) {
		t.Fatal(err)
	}
}

// Earlier releases timestamped a receipt, and not the claim that had come before it.
func TestAClaimThatWasStoredWithNoStampKeepsItsReceiptsDate(t *testing.T) {
	s := newScene(5, statement.Offer{})
	link, receipt := s.User("link", 0), s.Complete(s.bob)
	claim, linkID, bobID := s.Claim(link, s.bob, 1, true), link.ID(), s.bob.ID()
	stored := s.after(append(s.timestamps(receipt, 0, 0, 0), s.NameAs(link, statement.Recipients{Link: "South"}), claim, receipt)...)
	slot := digest.Sum("slot", []byte(claim.Kind), linkID[:], bobID[:])
	if stored.Learn(stored, []digest.Hash{slot}, s.Nodes[0], noon.AddDate(0, 1, 0)) != stored {
		t.Error("an old claim is dated anew")
	}
	// One node had the claim late, and another lies.
	var late []signed.Message
	for _, node := range s.Nodes[3:] {
		late = append(late, s.Sign(node, statement.Timestamp{Delivery: s.ID, For: slot, Time: noon.AddDate(1, 0, 0).UnixMilli()}))
	}
	set, err := stored.Add(s.Entries(late...)...)
	if err != nil {
		t.Fatal(err)
	}
	asked := set
	for _, node := range s.Nodes[:2] {
		set = set.Merge(asked.Learn(asked, asked.ToDate(), node, noon.AddDate(0, 1, 0)))
	}
	if line, _ := set.Record().Recipient(linkID); !line.Time.Equal(noon) {
		t.Errorf("the link is dated %s", line.Time)
	}
}
