package relay

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/statement"
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

// placementsFolder, in a relay's store, has a file for each delivery whose sender placed lots here. Losing a file
// costs new copies elsewhere, and no data.
const placementsFolder = "placements"

// severalSuffix ends the name of a second file, for a delivery whose lots take several placements to name.
const severalSuffix = ".all"

// placements is the relay's signed placement for each delivery.
type placements struct {
	changed wait.Signal

	mu      sync.Mutex
	offered map[delivery.ID]custody.Placement // not checked yet
	kept    map[delivery.ID]custody.Placement // zero if there is none
	unsaved map[delivery.ID]bool
	several map[delivery.ID]custody.Placements // for deliveries whose lots take more than one placement to name
}

func newPlacements() *placements {
	return &placements{
		changed: wait.NewSignal(), offered: map[delivery.ID]custody.Placement{}, kept: map[delivery.ID]custody.Placement{},
		unsaved: map[delivery.ID]bool{}, several: map[delivery.ID]custody.Placements{},
	}
}

func (r *relay) placementFile(id delivery.ID) string {
	return filepath.Join(r.node.StoreDir, placementsFolder, id.String())
}

// offer notes a sender's latest placement, which is checked when it is next needed.
func (ps *placements) offer(id delivery.ID, p custody.Placement, all custody.Placements) {
	if !p.IsZero() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		ps.offered[id], ps.unsaved[id] = p, true
		if delete(ps.several, id); len(all) > 1 {
			ps.several[id] = all
		}
		ps.changed.Raise()
	}
}

// all returns the sender's placements for a delivery, if it takes several to name its lots.
func (ps *placements) all(id delivery.ID) custody.Placements {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.several[id]
}

// placement returns the sender's placement to show with the relay's record on a delivery.
func (r *relay) placement(id delivery.ID) custody.Placement {
	ps := r.placements
	ps.mu.Lock()
	p := ps.offered[id]
	ps.mu.Unlock()
	if err := r.keepPlacement(id, p); err != nil {
		r.log.Debug("a sender's placement is not valid", "delivery", id.Short(), "err", err)
	}
	ps.mu.Lock()
	if ps.offered[id].Signature == p.Signature {
		delete(ps.offered, id)
	}
	ps.mu.Unlock()
	return r.keptPlacement(id)
}

func (r *relay) keptPlacement(id delivery.ID) custody.Placement {
	_, a, err := r.lotsOf(id)
	if err != nil || a.Format == statement.Format1 {
		return custody.Placement{}
	}
	r.placements.mu.Lock()
	p, known := r.placements.kept[id]
	r.placements.mu.Unlock()
	if known {
		return p
	}
	data, err := os.ReadFile(r.placementFile(id))
	if err != nil && !errors.Is(err, fs.ErrNotExist) || r.node.CheckStore() != nil {
		return custody.Placement{} // the next call tries again
	}
	if p, err = codec.Decode[custody.Placement](data); err != nil || p.Check(r.net.ID, a, r.node.Key.ID()) != nil {
		p = custody.Placement{}
	}
	r.placements.mu.Lock()
	defer r.placements.mu.Unlock()
	if _, known := r.placements.kept[id]; !known {
		r.placements.kept[id] = p
	}
	return r.placements.kept[id]
}

// keepPlacement takes a placement for a delivery of which the relay has lots.
func (r *relay) keepPlacement(id delivery.ID, p custody.Placement) error {
	stored, a, err := r.lotsOf(id)
	old := r.keptPlacement(id)
	if err != nil || p.IsZero() || p.Signature == old.Signature {
		return nil //nolint:nilerr // with no lot there is nothing to place
	}
	if err := p.Check(r.net.ID, a, r.node.Key.ID()); err != nil {
		return err
	}
	if custody.Outdated(p.Lots, old.Lots, indexes(slices.Concat(stored.Filling(), stored.Signed()))) {
		return nil
	}
	r.placements.mu.Lock()
	defer r.placements.mu.Unlock()
	r.placements.kept[id], r.placements.unsaved[id] = p, true
	r.placements.changed.Raise()
	return nil
}

// savePlacements writes each placement while its lots are still being filled, and
// removes those of which no lot is left.
func (r *relay) savePlacements(ctx context.Context) error {
	tidy := time.NewTicker(max(r.net.Timers.Probe, idleInterval))
	defer tidy.Stop()
	for last := false; !last; {
		select {
		case <-r.placements.changed:
		case <-tidy.C:
			r.tidyPlacements()
		case <-ctx.Done():
			last = true
		}
		if err := r.writePlacements(); err != nil {
			r.log.Warn("could not save a placement; will try again", "err", err)
		}
	}
	return nil
}

func (r *relay) writePlacements() error {
	ps := r.placements
	ps.mu.Lock()
	unsaved := slices.Collect(maps.Keys(ps.unsaved))
	ps.mu.Unlock()
	same := func(a, b custody.Placement) bool { return a.Signature == b.Signature }
	for _, id := range unsaved {
		p, all := r.placement(id), ps.all(id)
		if !p.IsZero() {
			if err := r.writePlacement(id, p, all); err != nil {
				return err
			}
		}
		ps.mu.Lock()
		if same(ps.kept[id], p) && slices.EqualFunc(ps.several[id], all, same) && ps.offered[id].IsZero() {
			delete(ps.unsaved, id)
		}
		ps.mu.Unlock()
	}
	return nil
}

func (r *relay) writePlacement(id delivery.ID, p custody.Placement, all custody.Placements) error {
	file := r.placementFile(id)
	_, noFolder := os.Stat(filepath.Dir(file)) // before the check, so that a disk which goes after it leaves no folder behind
	err := r.node.CheckStore()
	if err == nil && noFolder != nil {
		err = disk.MkdirAll(filepath.Dir(file), 0o700)
	}
	if err != nil {
		return err
	}
	if len(all) == 0 {
		_ = os.Remove(file + severalSuffix) // there is seldom one, and what it says stays true
	} else if err := disk.WriteFile(file+severalSuffix, codec.Encode(codec.List[custody.Placement](all)), 0o600); err != nil {
		return err
	}
	return disk.WriteFile(file, codec.Encode(p), 0o600)
}

// loadSeveral reads what [placements.all] returned before the relay's start, so that a restart does not end the charge
// for a sender's copies. It skips a file that is damaged.
func (r *relay) loadSeveral() map[delivery.ID]custody.Placements {
	for _, id := range r.store.Deliveries() {
		data, _ := os.ReadFile(r.placementFile(id) + severalSuffix)
		all, err := codec.Decode[codec.List[custody.Placement]](data)
		if err != nil || len(all) == 0 {
			continue
		}
		if _, a, err := r.lotsOf(id); err == nil && custody.CheckPlacements(r.net.ID, a, r.node.Key.ID(), all[0], all) == nil {
			r.placements.several[id] = custody.Placements(all)
		}
	}
	return maps.Clone(r.placements.several)
}

func (r *relay) tidyPlacements() {
	ps, gone := r.placements, func(id delivery.ID) bool { return !r.answersFor(id) }
	ps.mu.Lock()
	maps.DeleteFunc(ps.kept, func(id delivery.ID, _ custody.Placement) bool { return gone(id) })
	maps.DeleteFunc(ps.several, func(id delivery.ID, _ custody.Placements) bool { return gone(id) })
	maps.DeleteFunc(ps.unsaved, func(id delivery.ID, _ bool) bool { return gone(id) })
	ps.mu.Unlock()
	folder := filepath.Join(r.node.StoreDir, placementsFolder)
	entries, _ := os.ReadDir(folder) // what is missed now goes next time
	for _, entry := range entries {
		if id, err := delivery.ParseID(strings.TrimSuffix(entry.Name(), severalSuffix)); err != nil || gone(id) {
			_ = os.Remove(filepath.Join(folder, entry.Name()))
		}
	}
}
