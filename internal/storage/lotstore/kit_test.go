package lotstore_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/lab/kit/lotkit"
	"baton/internal/storage/lotstore"
	"baton/internal/system/buffer"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, w *lotkit.World, fs lotstore.FS, capacity int64) *lotstore.Store {
	t.Helper()
	return openBeside(t, w, fs, lotkit.NewDisk(), capacity)
}

// openBeside opens a store whose ledger is in identity.
func openBeside(t testing.TB, w *lotkit.World, fs, identity lotstore.FS, capacity int64) *lotstore.Store {
	t.Helper()
	s, err := lotstore.Open(lotstore.Config{
		FS: fs, Identity: identity, Network: w.Network, Capacity: capacity,
		Changed: func(delivery.ID, int) {}, Log: slog.New(slog.DiscardHandler),
	})
	check(t, err)
	t.Cleanup(s.Close)
	return s
}

func put(_ testing.TB, d *lotkit.Delivery, lot *lotstore.Lot, row int) error {
	sealed := buffer.New(d.Geometry.SealedBytes())
	copy(sealed, d.Pieces[lot.Index()][row])
	return lot.Write(row, sealed, func(digest.Hash) error { return nil })
}

// upload returns nil once the lot is signed for.
func upload(t testing.TB, s *lotstore.Store, d *lotkit.Delivery, index int) error {
	lot, err := s.Reserve(d.Admitted, index)
	if err != nil {
		return err
	}
	for row := range d.Pieces[index] {
		if err := put(t, d, lot, row); err != nil {
			return err
		}
	}
	wrong, err := lot.Commit(d.Roots(d.Geometry.Stripe(index)), nil)
	if wrong.Len() > 0 {
		return fmt.Errorf("%d rows are wrong", wrong.Len())
	}
	return err
}

func read(lot *lotstore.Lot, row, offset, length int) (got []byte, err error) {
	scratch := buffer.New(lotstore.BlockBytes)
	for len(got) < length {
		part, err := lot.Read(row, offset+len(got), length-len(got), scratch)
		if err != nil {
			return nil, err
		}
		got = append(got, part...)
	}
	return got, nil
}

// intact reports an error unless the store serves every piece of a lot.
func intact(s *lotstore.Store, d *lotkit.Delivery, index int) error {
	stored := s.LotsOf(d.ID)
	if stored == nil || stored.Lot(index) == nil {
		return fmt.Errorf("lot %d: %w", index, lotstore.ErrAbsent)
	}
	for row, want := range d.Pieces[index] {
		if got, err := read(stored.Lot(index), row, 0, len(want)); err != nil {
			return fmt.Errorf("lot %d, row %d: %w", index, row, err)
		} else if !bytes.Equal(got, want) {
			return fmt.Errorf("lot %d, row %d: WRONG BYTES were served", index, row)
		}
	}
	return nil
}

// signedLots returns the lots in the record that the store would sign.
func signedLots(t testing.TB, s *lotstore.Store, d *lotkit.Delivery) delivery.LotSet {
	t.Helper()
	stored := s.LotsOf(d.ID)
	if stored == nil {
		return delivery.LotSet{}
	}
	record, err := stored.Record()
	check(t, err)
	return record.Lots
}

// signedNow returns the lots that the store counts as signed for, without a look at the disk.
func signedNow(s *lotstore.Store, d *lotkit.Delivery) delivery.LotSet {
	var lots []int
	if stored := s.LotsOf(d.ID); stored != nil {
		for _, lot := range stored.Signed() {
			lots = append(lots, lot.Index())
		}
	}
	return delivery.Lots(lots...)
}

func fileOf(t testing.TB, fs lotstore.FS, d *lotkit.Delivery, lot int) string {
	t.Helper()
	names, err := fs.List()
	check(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, fmt.Sprintf("%s-%d-", d.ID, lot)) {
			return name
		}
	}
	t.Fatalf("lot %d has no file among %q", lot, names)
	return ""
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}
