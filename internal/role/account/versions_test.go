package account

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/statement"
)

// randomSeries gives a few names to links and teams over and over, and lets any of a few keys stand behind them. It also
// returns the latest version that each key has signed for, and whether the last line of each key is revoked.
func randomSeries(random *rand.Rand) (versions []*record.Record, has map[identity.ID]*record.Record, barred map[identity.ID]bool) {
	has, barred = map[identity.ID]*record.Record{}, map[identity.ID]bool{}
	for number := range byte(2 + random.IntN(3)) {
		r := &record.Record{ID: delivery.ID{number + 1}, Admitted: &statement.Admitted{}, Certificate: &statement.Certificate{}}
		if number > 0 {
			r.Version, versions[number-1].ReplacedBy = &statement.Version{Number: int(number) + 1}, r.ID
		}
		for _, n := range random.Perm(5)[:1+random.IntN(5)] {
			key, name := identity.ID{byte(n + 1)}, []string{"East", "West"}[random.IntN(2)]
			line := record.Recipient{Recipient: statement.Recipient{ID: key}, State: record.Waiting, Revoked: random.IntN(3) == 0}
			switch random.IntN(4) {
			case 0:
				line.ID, line.Link = identity.ID{byte(n + 1), number + 1}, name
			case 1:
				line.ID, line.Link, line.Owner = identity.ID{byte(n + 1), number + 1}, name, key
			case 2:
				line.Team = name
			}
			if line.Revoked {
				line.State = record.Revoked
			}
			if line.Signer() == key {
				if barred[key] = line.Revoked; random.IntN(2) == 0 {
					line.State, has[key] = record.Complete, r
				}
			}
			r.Recipients = append(r.Recipients, line)
		}
		versions = append(versions, r)
	}
	return versions, has, barred
}

// checkLines returns the keys that s has a line for.
func checkLines(t *testing.T, seed uint64, s Status, has map[identity.ID]*record.Record) map[identity.ID]bool {
	t.Helper()
	shown := map[identity.ID]bool{}
	for _, house := range slices.Concat(s.Recipients, s.Others) {
		for _, line := range append(slices.Clip(house.Team), house) {
			shown[line.ID] = true
			if signed := has[line.ID]; signed == nil && line.HasVersion != 0 || signed != nil && (line.HasDelivery != signed.ID || line.HasVersion != signed.Number()) {
				t.Fatalf("seed %d: version %d credits %s with version %d", seed, s.Version, line.ID.Short(), line.HasVersion)
			}
		}
	}
	return shown
}

func TestEveryVersionCreditsEachKeyWithWhatItHasSignedFor(t *testing.T) {
	for seed := range uint64(500) {
		versions, has, barred := randomSeries(rand.New(rand.NewPCG(seed, 0)))
		var first []Recipient
		for at, r := range versions {
			s := Viewer{}.Among(Viewer{}.Status(r), versions)
			if at == 0 {
				first = s.Signers
			}
			if !reflect.DeepEqual(s.Signers, first) || len(first) != len(has) {
				t.Fatalf("seed %d: %d keys have signed, the first version shows %+v, and version %d shows %+v", seed, len(has), first, at+1, s.Signers)
			}
			shown := checkLines(t, seed, s, has)
			for key, signed := range has {
				listed := s.Having(signed.ID)
				listed = slices.DeleteFunc(listed, func(line Recipient) bool { return line.ID != key })
				if there, _ := signed.Recipient(key); !shown[key] || len(listed) != 1 || listed[0].Revoked != (there.Revoked || barred[key]) {
					t.Fatalf("seed %d: version %d shows %s as %+v", seed, at+1, key.Short(), listed)
				}
			}
		}
		for i, a := range first {
			if slices.ContainsFunc(first[:i], func(b Recipient) bool { return a.Name != "" && a.Name == b.Name && a.Revoked == b.Revoked }) {
				t.Fatalf("seed %d: two keys are shown as %s", seed, a.Name)
			}
		}
	}
}
