package record_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"baton/internal/core/custody"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/recordtest"
)

func TestAReaderRebuildsAViewFromItsPriorWhateverEachLacks(t *testing.T) {
	t.Parallel()
	w := recordtest.NewWorld(5)
	d := w.Offer(w.User("alice", 0), 1, statement.Offer{})
	var people []*recordtest.Member
	for i := range 300 {
		people = append(people, w.User(fmt.Sprint("house ", i), 0))
	}
	all := d.Set(d.NameAll(people...)...).Entries()
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		some := func() *record.Set {
			gaps := 1 + random.IntN(100)
			namings := slices.DeleteFunc(slices.Clone(all[1:]), func(record.Entry) bool { return random.IntN(len(all)) < gaps })
			set, err := record.Restore(w.Net, d.ID, append(namings, all[0]))
			if err != nil {
				t.Fatal(err)
			}
			return set
		}
		reader, node, nonce := some().Prior(true), some(), custody.Nonce{byte(seed)}
		shown := node.Prior(true)
		same := shown.Agreeing(nonce, reader.Sums(nonce))
		kept, given := reader.Within(same), shown.Outside(same)
		if record.Digest(append(kept, given...)) != node.Digest() || len(kept)+len(given) != node.Len() || len(kept) == 0 {
			t.Errorf("seed %d: %d kept and %d given entries are not the node's %d", seed, len(kept), len(given), node.Len())
		}
		for _, sums := range [][]byte{reader.Sums(nonce)[1:], reader.Sums(custody.Nonce{1, 1})} {
			if len(shown.Outside(shown.Agreeing(nonce, sums))) != node.Len() {
				t.Errorf("seed %d: parts agree with sums that are cut short, or are of another read", seed)
			}
		}
	}
}
