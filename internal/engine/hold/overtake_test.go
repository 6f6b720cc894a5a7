package hold_test

import (
	"testing"
	"time"

	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/engine/hold"
	"baton/internal/lab/kit/long"
)

// A jam is a repairer whose downlink is full with routine copies, each ordered by another volunteer.
type jam struct {
	*rig
	repairer *relay
	parcel   *parcel // whose lots are no part of it
}

const (
	jamBandwidth = 100
	jamLotBytes  = 64 << 20
)

func newJam(t *testing.T) jam {
	const lots = 12
	r := newRig(t)
	routine, repairer := r.parcel(lots, 1, 64, 1<<20), r.relay(mbit(jamBandwidth))
	for lot := range lots {
		a, b := r.relay(mbit(300), routine.lot(lot)), r.relay(mbit(300), routine.lot(lot))
		repairer.Tell(hold.Order{From: a.ID, Delivery: routine.Admitted, Lots: []wire.RepairOrder{{LotOrder: wire.LotOrder{Lot: lot, Peers: peers(a, b)}}}})
	}
	r.run(5 * time.Second)
	return jam{r, repairer, r.parcel(2, 1, 64, 1<<20)}
}

// others returns the bytes that the repairer takes until it has the parcel's first lot, less those that it needs for that.
func (j jam) others(needed int64) int64 {
	before := j.repairer.DataIn
	j.until("the lot is mended", 3*time.Minute, func() bool { return j.repairer.signed[j.parcel.lot(0)] })
	return j.repairer.DataIn - before - needed
}

func TestWhatOvertakesRoutineRepairOnAFullLink(t *testing.T) {
	long.Only(t)
	copyFrom := func(j jam, holders int, endangered bool) (from []*relay) {
		for range holders {
			from = append(from, j.relay(mbit(300), j.parcel.lot(0)))
		}
		j.repairer.order(j.parcel, wire.RepairOrder{LotOrder: wire.LotOrder{Peers: peers(from...)}, Endangered: endangered})
		return from
	}
	for name, story := range map[string]struct {
		order     func(jam)
		reads     int64 // lots
		overtakes bool
	}{
		"a last copy":                 {func(j jam) { copyFrom(j, 1, true) }, 1, true},
		"a routine copy":              {func(j jam) { copyFrom(j, 2, false) }, 1, false},
		"one that is called the last": {func(j jam) { copyFrom(j, 2, true) }, 1, false},
		"one that becomes the last": {func(j jam) {
			leaver := copyFrom(j, 2, false)[0]
			j.run(time.Second)
			var stay []roster.Relay
			for _, listed := range j.roster.Relays() {
				if listed.ID != leaver.ID {
					stay = append(stay, listed)
				}
			}
			leaver.Side, j.roster = 1, roster.New(stay)
		}, 1, true},
		"a rebuild": {func(j jam) {
			order := stripeOrder(j.parcel, nil, []*relay{j.relay(mbit(300), j.parcel.lots(1, 3)...)})
			order.Endangered = false
			j.repairer.order(j.parcel, order)
		}, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			j := newJam(t)
			story.order(j)
			needed := story.reads * jamLotBytes
			if others := j.others(needed); others < needed != story.overtakes {
				t.Errorf("routine repair moved %d MiB beside its %d", others>>20, needed>>20)
			}
		})
	}
}

func TestALastCopyFromASlowHolderLeavesTheLinkToOthers(t *testing.T) {
	j := newJam(t)
	j.repairer.order(j.parcel, wire.RepairOrder{LotOrder: wire.LotOrder{Peers: peers(j.relay(mbit(5), j.parcel.lot(0)))}, Endangered: true})
	const span = 30 * time.Second
	before := j.repairer.DataIn
	j.run(span)
	if used := float64(j.repairer.DataIn-before) / (span.Seconds() * jamBandwidth * 1e6 / 8); used < 0.75 {
		t.Errorf("the mender used %.0f%% of its link", 100*used)
	}
}
