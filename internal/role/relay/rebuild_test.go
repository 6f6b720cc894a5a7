package relay_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/storage/nodedir"
)

// The lot's only holder comes back during a rebuild that needs 48 s.
func TestARebuildStopsWhenAHolderReturns(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const data, rows, pieceBytes = 4, 24, 256 << 10
	for name, story := range map[string]struct {
		copies, lotsAfter int
		holdersUplink     int64
	}{
		"the lot can be copied":      {copies: 2, lotsAfter: 1},
		"the lot is no longer short": {copies: 1, holdersUplink: 20 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			inFakeTime(t, 1, func(t *testing.T, r *rig) {
				rest := r.add(nil, func(s *nodedir.RelaySettings) { s.UploadLimit = 512 << 10 })
				away, repairer := r.add(nil, func(s *nodedir.RelaySettings) { s.UploadLimit = story.holdersUplink }), r.add(nil)
				p := r.parcel(data, 1, rows, pieceBytes, story.copies)
				p.store(0, away)
				away.stop()
				order := wire.RepairOrder{LotOrder: wire.LotOrder{Peers: peers(away)}}
				for lot := 1; lot <= data; lot++ {
					p.store(lot, rest)
					order.Stripe = append(order.Stripe, wire.LotOrder{Lot: lot, Peers: peers(rest)})
				}
				check(t, p.orderRepair(rest, repairer, order))
				eventually(t, "the rebuild has begun", func() bool { return repairer.status().ReceivedBytes > data*pieceBytes })
				away.start()
				eventually(t, "the mend has ended", func() bool { return repairer.status().Repairing == 0 })
				if sent, lots := rest.status().SentBytes, repairer.status().Lots; sent > data*rows*pieceBytes*3/4 || lots != story.lotsAfter {
					t.Errorf("%d bytes of the stripe were read, and the mender has %d lots", sent, lots)
				}
			})
		})
	}
}

// No lot is whole, and every row has enough pieces.
func TestDamagedLotsHealEachOther(t *testing.T) {
	inFakeTime(t, 60, func(t *testing.T, r *rig) {
		const data, rows, pieceBytes = 2, 3, 4096
		a, b := r.add(nil), r.add(nil)
		p, holders := r.parcel(data, 1, rows, pieceBytes, 1), []*node{a, a, b}
		for lot, n := range holders {
			p.store(lot, n)
		}
		a.stop()
		b.stop()
		for lot, n := range holders {
			file := n.lotFile(p, lot)
			bytes, err := os.ReadFile(file)
			check(t, err)
			bytes[len(bytes)-(lot+1)*2*pieceBytes]++ // a slot has two pages
			check(t, errors.Join(os.WriteFile(strings.TrimSuffix(file, "lot")+"bad", bytes, 0o600), os.Remove(file)))
		}
		a.start()
		b.start()
		// Once two are, a keeper may also have the third rebuilt on the other relay.
		eventually(t, "all are healed", func() bool { return a.status().Damaged == 0 && b.status().Damaged == 0 })
		for lot, n := range holders {
			if answer, err := p.ask(n, lot); err != nil || !answer.Lots.Has(lot) || len(answer.Failed) > 0 {
				t.Errorf("lot %d is not proved by the relay that had it: %v", lot, err)
			}
			check(t, p.read(n, lot))
		}
		if onA, onB := a.status().Lots, b.status().Lots; onA < 2 || onB < 1 || onA+onB > len(holders)+1 {
			t.Errorf("the relays hold %d and %d lots", onA, onB)
		}
	})
}
