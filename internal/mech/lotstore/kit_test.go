package lotstore_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/lab/lotkit"
	"baton/internal/mech/buffer"
	"baton/internal/mech/lotstore"
)

const poolBytes = 16 << 20

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, w *lotkit.World, fs lotstore.FS, capacity int64) *lotstore.Store {
	t.Helper()
	s, err := lotstore.Open(lotstore.Config{
		FS: fs, Network: w.Network, Capacity: capacity, Pool: buffer.NewPool(poolBytes),
		Changed: func(delivery.ID, int) {}, Log: slog.New(slog.DiscardHandler),
	})
	check(t, err)
	t.Cleanup(s.Close)
	return s
}

func put(t testing.TB, d *lotkit.Delivery, lot *lotstore.Lot, row int) error {
	p, err := lot.NewPiece(t.Context(), row)
	if err != nil {
		return err
	}
	defer p.Release()
	copy(p.Sealed, d.Pieces[lot.Index()][row])
	p.Arrived(row * 50_000)
	p.Signature = new(d.Signature(lot.Index(), row))
	return lot.Put(p)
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
	if shelf := s.Shelf(d.ID); shelf != nil {
		if err := shelf.SetRoots(d.Roots(d.Geometry.Stripe(index))); err != nil {
			return err
		}
	}
	if <-lot.Progress().Done; !lot.IsSigned() {
		return lotstore.ErrAbsent
	}
	return nil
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
	shelf := s.Shelf(d.ID)
	if shelf == nil || shelf.Lot(index) == nil {
		return fmt.Errorf("lot %d: %w", index, lotstore.ErrAbsent)
	}
	for row, want := range d.Pieces[index] {
		if got, err := read(shelf.Lot(index), row, 0, len(want)); err != nil {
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
	shelf := s.Shelf(d.ID)
	if shelf == nil {
		return delivery.LotSet{}
	}
	record, err := shelf.Record()
	check(t, err)
	return record.Lots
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
