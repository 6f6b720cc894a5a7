package relay_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/lab/kit/long"
	"baton/internal/role/relay"
)

func TestAPlacementIsKeptUntilTheRelease(t *testing.T) {
	long.Only(t)
	t.Parallel()
	r := newRig(t, 60)
	a, other := r.add(nil), r.add(nil)
	p := r.parcel(2, 1, 1, 4096, 1)
	p.store(0, a)
	p.store(1, a)
	give := func(placement custody.Placement) error {
		err := p.tell(a, frame.Reserve{Delivery: p.ID, Placement: placement})
		answer, askErr := p.ask(a)
		if err == nil && answer.Placement.Signature != placement.Signature {
			err = errors.New("the relay shows another")
		}
		check(t, askErr)
		return err
	}
	both := custody.Place(p.Key, r.Network.ID, p.ID, a.ID, delivery.Lots(0, 1))
	check(t, give(both))
	for what, bad := range map[string]custody.Placement{
		"an earlier":      custody.Place(p.Key, r.Network.ID, p.ID, a.ID, delivery.Lots(0)),
		"the relay's own": custody.Place(a.Key, r.Network.ID, p.ID, a.ID, delivery.Lots(0, 1, 2)),
		"another relay's": custody.Place(p.Key, r.Network.ID, p.ID, other.ID, delivery.Lots(0, 1, 2)),
	} {
		if give(bad) == nil {
			t.Errorf("%s placement was taken", what)
		}
	}
	a.stop()
	a.start()
	answer, err := p.ask(a)
	if check(t, err); answer.Placement.Signature != both.Signature {
		t.Fatalf("after a restart the relay shows a placement of %d lots", answer.Placement.Lots.Len())
	}
	lots := filepath.Join(a.StoreDir, relay.LotsFolder)
	unrelated := r.parcel(2, 1, 1, 4096, 1) // a relay that finds none of its lots does not start
	unrelated.store(0, a)
	kept := filepath.Base(a.lotFile(unrelated, 0))
	a.stop()
	check(t, os.Rename(lots, lots+".away"))
	check(t, errors.Join(os.Mkdir(lots, 0o700), os.Rename(filepath.Join(lots+".away", kept), filepath.Join(lots, kept))))
	a.start()
	stray := filepath.Join(a.StoreDir, "placements", "stray")
	check(t, os.WriteFile(stray, nil, 0o600))
	eventually(t, "the placements are tidied", func() bool { _, err := os.Stat(stray); return err != nil })
	files, err := os.ReadDir(lots + ".away")
	check(t, err)
	for _, file := range files {
		check(t, os.Rename(filepath.Join(lots+".away", file.Name()), filepath.Join(lots, file.Name())))
	}
	eventually(t, "the lots that were missing are back, with their placement", func() bool {
		answer, _ := p.ask(a)
		return answer.Lots.Len() == 2 && answer.Placement.Signature == both.Signature
	})
	r.ended.Store(p.ID, p.Release())
	r.ended.Store(unrelated.ID, unrelated.Release())
	eventually(t, "the placement is removed", func() bool {
		left, err := os.ReadDir(filepath.Join(a.StoreDir, "placements"))
		return err == nil && len(left) == 0
	})
}

// A resumed send can then name all of them in one, or the relay would keep one more for each run that missed its answer.
func TestTheSenderIsShownEveryPlacementThatNamesALot(t *testing.T) {
	t.Parallel()
	r := newRig(t, 60)
	a := r.add(nil)
	p := r.parcel(2, 1, 1, 4096, 1)
	for lot := range 2 {
		placement := custody.Place(p.Key, r.Network.ID, p.ID, a.ID, delivery.Lots(lot))
		check(t, p.tell(a, frame.Reserve{Delivery: p.ID, Grant: &p.Grant, Placement: placement, Lots: []wire.LotOrder{{Lot: lot}}}))
	}
	eventually(t, "the relay shows both placements", func() bool {
		answer, _ := p.ask(a)
		return answer.Placements.Lots().Equal(delivery.Lots(0, 1))
	})
}

// A sender that names one lot in each placement is charged only for those that the relay can show.
func TestEveryPlacementOutlastsARestart(t *testing.T) {
	t.Parallel()
	r := newRig(t, 60)
	a, p := r.add(nil), r.parcel(2, 1, 1, 4096, 1)
	place := func(lot int) {
		placement := custody.Place(p.Key, r.Network.ID, p.ID, a.ID, delivery.Lots(lot))
		check(t, p.tell(a, frame.Reserve{Delivery: p.ID, Grant: &p.Grant, Placement: placement, Lots: []wire.LotOrder{{Lot: lot}}}))
	}
	shows := func(lots ...int) {
		eventually(t, fmt.Sprint("the relay shows the placements of lots ", lots), func() bool {
			answer, _ := p.ask(a)
			return len(answer.Placements) == len(lots) && answer.Placements.Lots().Equal(delivery.Lots(lots...))
		})
	}
	p.store(0, a)
	p.store(1, a)
	place(0)
	place(1)
	shows(0, 1)
	a.stop()
	a.start()
	shows(0, 1)
	place(2)
	shows(0, 1, 2)
}
