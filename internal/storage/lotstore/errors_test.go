//go:build unix

package lotstore_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"baton/internal/lab/kit/lotkit"
	"baton/internal/storage/lotstore"
	"baton/internal/system/buffer"
)

func failing(failed lotkit.Op, err error) func(lotkit.Op, string) error {
	return func(op lotkit.Op, _ string) error {
		if op == failed {
			return err
		}
		return nil
	}
}

func TestALotThatCannotBeReadDoesNotCountWhateverTheError(t *testing.T) {
	for _, cause := range []error{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG, syscall.ESTALE, syscall.EACCES, errors.New("unheard of")} {
		for _, op := range []lotkit.Op{lotkit.Open, lotkit.Read} {
			t.Run(fmt.Sprint(op, ": ", cause), func(t *testing.T) {
				w, disk := lotkit.NewWorld(1, 1), lotkit.NewDisk()
				s, d := open(t, w, disk, 1<<30), w.NewDelivery(lotkit.Shape(2, 1, 3, 4096), 1)
				check(t, upload(t, s, d, 0))
				disk.Before(failing(op, cause))
				lot := s.LotsOf(d.ID).Lot(0)
				if _, err := lot.Verify(1, buffer.New(d.Geometry.SealedBytes())); !errors.Is(err, lotstore.ErrDamaged) || signedLots(t, s, d).Len() > 0 {
					t.Fatalf("the lot still counts after: %v", err)
				}
				disk.Before(nil)
				if _, err := repairInPlace(d, lot, false); err != nil || !signedLots(t, s, d).Has(0) {
					t.Fatalf("the lot does not count once it can be read again: %v", err)
				}
			})
		}
	}
}

func TestAShortageOfDescriptorsIsNotTakenForALoss(t *testing.T) {
	w, disk := lotkit.NewWorld(1, 1), lotkit.NewDisk()
	d := w.NewDelivery(lotkit.Shape(2, 1, 3, 4096), 1)
	check(t, upload(t, open(t, w, disk, 1<<30), d, 0))
	s := open(t, w, disk, 1<<30)
	disk.Before(failing(lotkit.Open, syscall.EMFILE))
	if record, err := s.LotsOf(d.ID).Record(); err == nil && !record.Lots.Has(0) {
		t.Error("the record leaves the lot out")
	}
	disk.Before(nil)
	if !signedLots(t, s, d).Has(0) || s.Usage().Lost > 0 {
		t.Errorf("afterwards the usage is %+v", s.Usage())
	}
}

// Such a file may be a signed lot whose new name was lost.
func TestAStartKeepsAPartialFileThatItCannotRead(t *testing.T) {
	for _, op := range []lotkit.Op{lotkit.Open, lotkit.Read} {
		w, disk := lotkit.NewWorld(1, 1), lotkit.NewDisk()
		d := w.NewDelivery(lotkit.Shape(2, 1, 3, 4096), 1)
		check(t, upload(t, open(t, w, disk, 1<<30), d, 0))
		name := fileOf(t, disk, d, 0)
		check(t, disk.Rename(name, strings.Replace(name, ".lot", ".part", 1)))
		disk.Before(failing(op, syscall.EIO))
		s := open(t, w, disk, 1<<30)
		disk.Before(nil)
		s.Probe()
		check(t, intact(s, d, 0))
	}
}

// A quota does not show in a disk's free space.
type quota struct {
	*lotkit.Disk
	bytes *atomic.Int64
	err   error
}

func (q quota) Create(name string, mode lotstore.Mode, from, size int64) (lotstore.File, error) {
	if used, _ := q.Bytes(); used+size > q.bytes.Load() {
		return nil, q.err
	}
	return q.Disk.Create(name, mode, from, size)
}

func TestWhateverStopsALotWithdrawsTheRoomUntilItIsGone(t *testing.T) {
	for _, cause := range []error{syscall.EDQUOT, syscall.ENOSPC, syscall.EFBIG} {
		t.Run(cause.Error(), func(t *testing.T) {
			w, disk := lotkit.NewWorld(1, 1), quota{lotkit.NewDisk(), new(atomic.Int64), cause}
			s, d := open(t, w, disk, 5<<30), w.NewDelivery(lotkit.Shape(4, 1, 4, 64<<10), 1)
			disk.bytes.Store(lotstore.FileBytes(d.Admitted, 0) * 3 / 2)
			check(t, upload(t, s, d, 0))
			if upload(t, s, d, 1) == nil {
				t.Fatal("the second lot fits")
			}
			s.Probe()
			if trouble := s.Trouble(); s.Free() > 0 || !strings.Contains(fmt.Sprint(trouble), cause.Error()) {
				t.Fatalf("it offers %d bytes, and its trouble is: %v", s.Free(), trouble)
			}
			disk.bytes.Store(1 << 40)
			s.Probe()
			if s.Free() < 4<<30 {
				t.Fatalf("with room again it offers %d bytes: %v", s.Free(), s.Trouble())
			}
			check(t, upload(t, s, d, 1))
		})
	}
}

func TestRoomThatALotFreesDoesNotHideAQuota(t *testing.T) {
	w, disk := lotkit.NewWorld(1, 1), quota{lotkit.NewDisk(), new(atomic.Int64), syscall.EDQUOT}
	s, d := open(t, w, disk, 5<<30), w.NewDelivery(lotkit.Shape(4, 1, 4, 64<<10), 1)
	disk.bytes.Store(lotstore.FileBytes(d.Admitted, 0) * 5 / 2)
	if errors.Join(upload(t, s, d, 0), upload(t, s, d, 1)) != nil || upload(t, s, d, 2) == nil {
		t.Fatal("not just two lots fit")
	}
	s.Delete(d.ID)
	eventually(t, "the files are gone", func() bool { return s.Usage().Bytes == 0 })
	s.Probe()
	if s.Free() > disk.bytes.Load() {
		t.Errorf("it offers %d bytes of a quota of %d", s.Free(), disk.bytes.Load())
	}
}
