package relay_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/lotkit"
	"baton/internal/storage/lotstore"
	"baton/internal/storage/nodedir"
)

func TestAStoreThatIsSwappedForAnEmptyFolder(t *testing.T) {
	long.Only(t)
	inFakeTime(t, 3600, func(t *testing.T, r *rig) {
		r.Network.Timers.Scrub = 1
		a := r.add(nil)
		p := r.parcel(2, 1, 2, 4096, 1)
		p.store(0, a)
		check(t, p.hold(a, 1))
		away := a.StoreDir + ".away"
		unmount := func() { check(t, errors.Join(os.Rename(a.StoreDir, away), os.Mkdir(a.StoreDir, 0o700))) }
		mount := func() {
			if made, _ := os.ReadDir(a.StoreDir); len(made) > 0 {
				t.Fatalf("the relay created %v", made)
			}
			check(t, errors.Join(os.Remove(a.StoreDir), os.Rename(away, a.StoreDir)))
		}

		unmount()
		refused(t, "a piece for a reserved lot", wire.Unavailable, p.put(a, 1, 0))
		refused(t, "a new lot", wire.Unavailable, p.hold(a, 2))
		refused(t, "a read", wire.Unavailable, p.read(a, 0))
		_, err := p.ask(a, 0)
		refused(t, "an audit", wire.Unavailable, err)
		_, err = p.ask(a)
		refused(t, "a probe", wire.Unavailable, err)
		if s := a.status(); !strings.Contains(s.Trouble, "store is missing") || s.Free != 0 {
			t.Errorf("the status is %+v", s)
		}
		mount()
		check(t, p.read(a, 0))
		eventually(t, "it takes lots again", func() bool { return a.status().Trouble == "" })
		p.store(1, a)
		if s := a.status(); s.Lost != 0 || s.Lots != 2 {
			t.Errorf("the status is %+v", s)
		}

		a.stop()
		unmount()
		if _, err := nodedir.Open(a.Dir); !errors.Is(err, nodedir.ErrNoStore) {
			t.Errorf("a start without the store: %v", err)
		}
		mount()
		a.start()
		check(t, errors.Join(p.read(a, 0), p.read(a, 1)))
	})
}

func TestADiskThatIsFullOrReadOnlyAndThenWell(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		errno syscall.Errno
		says  string
		code  wire.Code
	}{{syscall.ENOSPC, "full", wire.Full}, {syscall.EROFS, "read-only", wire.Unavailable}} {
		t.Run(c.says, func(t *testing.T) {
			t.Parallel()
			r, disk := newRig(t, 60), lotkit.NewDisk()
			a := r.add(disk)
			p := r.parcel(2, 1, 2, 4096, 1)
			p.store(0, a)
			check(t, errors.Join(p.hold(a, 1), p.put(a, 1, 0)))
			disk.Before(func(op lotkit.Op, _ string) error {
				if op == lotkit.Create || op == lotkit.Write || c.errno == syscall.EROFS && op.Changes() {
					return c.errno
				}
				return nil
			})
			if err := p.put(a, 1, 1); err == nil {
				t.Fatal("a piece that was not written was accepted")
			}
			for range 2 {
				eventually(t, "the status and the roster show it", func() bool {
					listed, _ := r.registry.Roster().Get(a.ID)
					return strings.Contains(a.status().Trouble, c.says) && listed.Free == 0
				})
				if have, err := p.have(a, 1); !wire.Unknown.Has(err) {
					t.Fatalf("the sender is told %+v, and would not move on", have)
				}
				refused(t, "a new lot", c.code, p.hold(a, 2))
				check(t, p.read(a, 0))
				a.stop()
				a.start()
			}
			disk.Before(nil)
			eventually(t, "it takes lots again", func() bool { return a.status().Free > 0 && a.status().Trouble == "" })
			p.store(1, a)
			eventually(t, "the use equals a recount", func() bool { now, _ := disk.Bytes(); return now == a.status().Used })
		})
	}
}

func TestAUsersQuestionFindsDamageInAnyRow(t *testing.T) {
	inFakeTime(t, 1, func(t *testing.T, r *rig) {
		const rows, pieceBytes = 8, 4096
		a := r.add(nil)
		for row := range rows {
			p := r.parcel(1, 1, rows, pieceBytes, 1)
			p.store(0, a)
			data, err := os.ReadFile(a.lotFile(p, 0))
			check(t, err)
			data[len(data)-(rows-row)*2*pieceBytes]++ // a slot has two pages
			check(t, os.WriteFile(a.lotFile(p, 0), data, 0o600))
			answer, err := p.ask(a)
			if check(t, err); answer.Lots.Len() > 0 || len(answer.Remnants) != 1 {
				t.Errorf("with row %d damaged it signs for %d lots, and has the remnants %v", row, answer.Lots.Len(), answer.Remnants)
			}
		}
	})
}

// A heldCensus lets a test stop a relay between an audit's proofs and its record.
type heldCensus struct {
	lotstore.FS
	gate sync.RWMutex
	held atomic.Bool
}

func (h *heldCensus) Size(name string) (int64, error) {
	if !h.gate.TryRLock() {
		h.held.Store(true)
		h.gate.RLock()
	}
	defer h.gate.RUnlock()
	return h.FS.Size(name)
}

func TestALotThatIsHealedDuringAnAuditPassesIt(t *testing.T) {
	long.Only(t)
	t.Parallel()
	r, folder := newRig(t, 60), t.TempDir()
	disk := &heldCensus{FS: lotstore.Dir(folder, func() error { return nil })}
	a, b, p := r.add(disk), r.add(nil), r.parcel(2, 1, 2, 4096, 1)
	p.store(0, a, b)
	p.store(1, a)
	b.stop()
	files, err := filepath.Glob(filepath.Join(folder, p.ID.String()+"-0-*"))
	check(t, err)
	data, err := os.ReadFile(files[0])
	check(t, err)
	data[len(data)-8192]++
	check(t, os.WriteFile(files[0], data, 0o600))
	eventually(t, "the damage is found", func() bool { _, _ = p.ask(a, 0); return a.status().Damaged == 1 })

	disk.gate.Lock()
	var asking sync.WaitGroup
	asking.Go(func() {
		for repaired := false; !repaired; {
			answer, err := p.ask(a, 0)
			if repaired = err != nil || answer.Lots.Has(0); err != nil || len(answer.Failed) > 0 {
				t.Errorf("it fails the audit of %v: %v", answer.Failed, err)
			}
		}
	})
	eventually(t, "a census is held up", disk.held.Load)
	b.start()
	eventually(t, "it is healed", func() bool { return a.status().Damaged == 0 })
	disk.gate.Unlock()
	asking.Wait()
}

// All holders hear of a release at the same moment. If they all said that they have nothing, the asker would report a loss.
func TestAQuestionThatAReleaseOvertakesGetsTheRelease(t *testing.T) {
	t.Parallel()
	r, disk := newRig(t, 1), lotkit.NewDisk()
	a, p := r.add(disk), r.parcel(1, 1, 2, 4096, 1)
	p.store(0, a)
	var reading atomic.Bool
	resume, answered := make(chan struct{}), make(chan error, 1)
	goOn := sync.OnceFunc(func() { close(resume) })
	defer goOn()
	disk.Before(func(op lotkit.Op, _ string) error {
		if op == lotkit.Read {
			reading.Store(true)
			<-resume
		}
		return nil
	})
	go func() { _, err := p.ask(a); answered <- err }()
	eventually(t, "the relay reads its disk for the question", reading.Load)
	r.ended.Store(p.ID, p.Release())
	eventually(t, "the delivery is gone", func() bool {
		r.registry.NoteRelease(p.ID)
		return a.status().Deliveries == 0
	})
	goOn()
	refused(t, "the question", wire.Released, <-answered)
}
