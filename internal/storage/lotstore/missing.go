package lotstore

import (
	"maps"
	"slices"
	"strings"

	"baton/internal/core/delivery"
)

// A lot is missing if the ledger lists it and the store has no file of it. Its file may be on a disk that is not
// mounted, so the relay stays responsible for it until its delivery ends, it is stored again, or [GiveUpMissing]
// is called.

// compareWithLedger runs as the store opens. It finds the missing lots, and lists those that the ledger
// lacks: all of them in a store of an earlier release, and the last few after a power cut.
func (s *Store) compareWithLedger() {
	listed := s.ledger.listed()
	for _, stored := range s.deliveries {
		for _, lot := range stored.lots {
			if lot.checked = listed[lot.listedAs()]; !s.ledger.had(lot.listedAs()) {
				s.ledger.note(lot.listedAs(), lot.checked)
			}
			delete(listed, lot.listedAs())
		}
	}
	for name := range listed {
		s.miss(name)
	}
}

func (l *Lot) listedAs() lotName { return lotName{l.parent.ID, l.Index()} }

// Missing returns the missing lots of each delivery that has some.
func (s *Store) Missing() map[delivery.ID]delivery.LotSet {
	s.mu.Lock()
	defer s.mu.Unlock()
	missing := map[delivery.ID]delivery.LotSet{}
	for id, lots := range s.missing {
		missing[id] = delivery.CollectLots(maps.Keys(lots))
	}
	return missing
}

// Misses reports whether some lot of a delivery is missing.
func (s *Store) Misses(id delivery.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.missing[id]) > 0
}

// MissingAreBack reports whether the folder shows the whole file of a missing lot. The store must be opened again
// to adopt that file.
func (s *Store) MissingAreBack() bool {
	if s.Usage().Missing == 0 {
		return false
	}
	files, _ := s.FS.List() // without them, nothing is back
	return slices.ContainsFunc(files, func(file string) bool {
		name, ok := parseName(file)
		s.mu.Lock()
		stored := s.deliveries[name.delivery]
		missed := ok && name.kind != partialFile && s.missing[name.delivery][name.lot] && (stored == nil || stored.lots[name.lot] == nil)
		s.mu.Unlock()
		if !missed {
			return false
		}
		size, err := s.FS.Size(file)
		return err == nil && size == name.bytes
	})
}

// miss notes that a listed lot has no file. The lock is held.
func (s *Store) miss(name lotName) {
	if s.ledger.had(name) {
		s.ledger.set(name, missed)
	}
	if s.missing[name.delivery] == nil {
		s.missing[name.delivery] = map[int]bool{}
	}
	if lots := s.missing[name.delivery]; !lots[name.lot] {
		lots[name.lot] = true
		s.usage.Missing++
	}
}

// unmiss undoes [Store.miss]. The lock is held.
func (s *Store) unmiss(name lotName) {
	if lots := s.missing[name.delivery]; lots[name.lot] {
		s.usage.Missing--
		if delete(lots, name.lot); len(lots) == 0 {
			delete(s.missing, name.delivery)
		}
	}
}

// LacksAll returns how many lots the relay last had if the folder has none of the lots on the ledger, nor a
// trace of one, and otherwise 0.
// Such a folder is most likely not the relay's store, but the mount point of a disk that is not
// mounted. LacksAll changes nothing.
func LacksAll(lots, identity FS) (had int) {
	l, unread := openLedger(identity)
	files, err := lots.List()
	if unread != nil || err != nil {
		return 0 // [Open] says what is wrong
	}
	listed := l.listed()
	for _, file := range files {
		name, ok := parseName(strings.TrimSuffix(file, traceSuffix))
		if _, isListed := listed[lotName{name.delivery, name.lot}]; ok && isListed {
			return 0
		}
	}
	for name := range listed {
		if l.had(name) {
			had++
		}
	}
	return had
}

// GivenUp is what [GiveUpMissing] has done.
type GivenUp struct {
	Lots   int  // that were missing
	Ledger bool // the ledger could not be read, so nobody knows which lots were missing
}

// GiveUpMissing takes the missing lots of a stopped relay off its ledger. A ledger
// that can't be read is removed, and the next start lists what the store has.
func GiveUpMissing(lots, identity FS) (GivenUp, error) {
	l, err := openLedger(identity)
	if err != nil {
		return GivenUp{Ledger: true}, identity.SyncAfter(func() error { return identity.Remove(LedgerFile) })
	}
	files, err := lots.List()
	if err != nil {
		return GivenUp{}, err
	}
	missing := l.listed()
	for _, file := range files {
		if name, ok := parseName(file); ok && name.kind != partialFile {
			delete(missing, lotName{name.delivery, name.lot})
		}
	}
	if len(missing) == 0 {
		return GivenUp{}, nil
	}
	for name := range missing {
		l.strike(name)
	}
	return GivenUp{Lots: len(missing)}, l.save()
}

// IsListed reports whether the ledger on the disk has every signed lot.
func (s *Store) IsListed() bool { return s.ledger.save() == nil }
