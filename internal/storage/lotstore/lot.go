package lotstore

import (
	"errors"
	"sync"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/statement"
)

type state uint8

const (
	gone state = iota
	filling
	held
	damaged // withdrawn from the relay's custody record, but its sound pieces are still served
)

// A Lot is one lot in a store.
type Lot struct {
	parent *DeliveryLots
	name   fileName // never changes; kind has the file's present ending

	edits sync.RWMutex // shared to write a row; exclusive to commit
	file  sync.RWMutex // shared for I/O; exclusive to create, rename or remove the file
	kind  fileKind     // empty while there is no file
	// writer stays open until the sync, which then reports every failed writeback.
	writer   File
	fetching sync.Mutex // see [ahead.fetch]

	state   state
	aside   bool             // see [Lot.SetAside]
	warm    bool             // see [Lot.KeepWarm]; set only under the file lock too
	former  *Lot             // the damaged copy that this lot replaces; kept until this lot is signed for
	fill    *fill            // while filling
	root    digest.Hash      // zero until known
	bad     *delivery.RowSet // the bad rows of a damaged lot, once [Lot.Survey] has run
	checked time.Time        // when all of it was last read, or zero if that is not known
	served  int64            // bytes read since the start
}

// Index returns the lot's index in its delivery.
func (l *Lot) Index() int { return l.name.lot }

// Admitted returns the lot's delivery. It is not nil for a lot that was reserved, or once [DeliveryLots.Admitted]
// has succeeded.
func (l *Lot) Admitted() *statement.Admitted { return l.parent.known() }

// Bytes returns the size of the lot's file.
func (l *Lot) Bytes() int64 { return l.name.bytes }

// IsSigned reports whether the lot is whole, checked and synced.
func (l *Lot) IsSigned() bool { return l.is(held) }

// IsFilling reports whether the lot is reserved, and not yet signed for.
func (l *Lot) IsFilling() bool { return l.is(filling) }

// IsDamaged reports whether the lot is withdrawn, and waits for [Lot.RepairInPlace].
func (l *Lot) IsDamaged() bool { return l.is(damaged) }

func (l *Lot) is(want state) bool {
	l.parent.store.mu.Lock()
	defer l.parent.store.mu.Unlock()
	return l.state == want
}

// Abandon drops a lot that is filling. A lot that is or was signed for stays.
func (l *Lot) Abandon() {
	l.parent.store.mu.Lock()
	defer l.parent.store.mu.Unlock()
	if l.state == filling {
		l.drop()
	}
}

// path returns the file's present name. The file lock is held.
func (l *Lot) path() string { return l.named(l.kind).String() }

func (l *Lot) named(kind fileKind) fileName {
	name := l.name
	name.kind = kind
	return name
}

// slot returns where a row starts in the file. The slots end with the file.
func (l *Lot) slot(g geometry.Geometry, row int) int64 {
	return l.name.bytes - int64(g.LotRows(l.Index())-row)*slotBytes(g)
}

// put writes pages to a lot that is filling, and then perhaps syncs it.
func (l *Lot) put(pages []byte, offset int64, sync bool) error {
	l.file.RLock()
	defer l.file.RUnlock()
	if l.writer == nil {
		return ErrAbsent
	}
	return write(l.writer, pages, offset, sync)
}

func write(f File, pages []byte, offset int64, sync bool) error {
	if _, err := f.WriteAt(pages, offset); err != nil || !sync {
		return err
	}
	return f.Sync()
}

func (l *Lot) closeWriter() error {
	l.file.Lock()
	defer l.file.Unlock()
	f := l.writer
	if l.writer = nil; f == nil {
		return nil
	}
	return f.Close()
}

// rename gives the file another ending, durably.
func (l *Lot) rename(kind fileKind) error {
	fs := l.parent.store.FS
	return l.parent.store.renames.syncAfter(fs, func() error {
		l.file.Lock()
		defer l.file.Unlock()
		if l.kind == "" {
			return ErrAbsent
		}
		l.closeIdleReaders()
		err := fs.Rename(l.path(), l.named(kind).String())
		if err == nil {
			l.kind = kind
		}
		return err
	})
}

// The methods below need the store's lock.

func (l *Lot) count(n int) {
	usage := &l.parent.store.usage
	switch l.state {
	case filling:
		usage.Filling += n
	case held:
		usage.Signed += n
	case damaged:
		usage.Damaged += n
	case gone:
	}
}

func (l *Lot) become(next state) {
	s, was := l.parent.store, l.state
	l.count(-1)
	l.state, l.aside, l.bad = next, false, nil
	l.count(1)
	if was == filling {
		s.rows -= l.fill.rows
		if !l.fill.created {
			s.health.claimed -= l.name.bytes
		}
		s.litter, l.fill = append(s.litter, l.fill.leftovers...), nil
	}
	if was == held || next == held {
		if l.root != (digest.Hash{}) {
			s.unhinted++
		}
		s.version++
		l.parent.seq, l.parent.changed = s.version, time.Now()
	}
	if next == held {
		s.unmiss(l.listedAs())
	}
	if next == held && l.former != nil {
		s.discard(l.former)
		l.former = nil
	}
	if next == gone {
		delete(l.parent.lots, l.Index())
		delete(s.headers, l)
	}
}

// register adds a new lot to its delivery, replacing any other copy of that lot.
func (l *Lot) register(as state) {
	if l.former = l.parent.lots[l.Index()]; l.former != nil {
		l.former.become(gone)
	}
	l.parent.lots[l.Index()] = l
	l.become(as)
}

// drop takes the lot out of the store, and brings back the copy whose place it took.
func (l *Lot) drop() {
	former := l.former
	l.former = nil
	if s := l.parent.store; l.state == filling && former == nil && !s.missing[l.parent.ID][l.Index()] {
		s.ledger.strike(l.listedAs()) // it may have been listed a moment ago, and was never signed for
	}
	l.parent.store.drop([]*Lot{l})
	if former != nil {
		l.parent.lots[l.Index()] = former
		former.become(damaged)
	}
	if s := l.parent.store; len(l.parent.lots) == 0 && l.parent.seq == 0 && s.deliveries[l.parent.ID] == l.parent {
		delete(s.deliveries, l.parent.ID) // no keeper has heard of it
	}
}

// drop takes lots out of the store at once, and removes their files in the background.
func (s *Store) drop(lots []*Lot) {
	for _, lot := range lots {
		lot.become(gone)
	}
	s.discard(lots...)
}

// discard removes the files of lots that are gone, and of their former copies. It leaves a file of an unknown
// version to the program that wrote it.
func (s *Store) discard(lots ...*Lot) {
	for i := 0; i < len(lots); i++ {
		if lots[i].former != nil {
			lots = append(lots, lots[i].former)
		}
	}
	s.background(func() {
		unsaved := s.ledger.save() != nil // save first, or after a power cut a struck lot would seem to be missing; go on after an error, since a full disk must still be freed
		for _, lot := range lots {
			keep := lot.hasUnknownVersion()
			lot.file.Lock()
			name := lot.named(lot.kind)
			lot.kind = ""
			lot.closeIdleReaders()
			lot.file.Unlock()
			_ = lot.closeWriter() // nothing of it is kept
			if name.kind == "" {
				name.kind = partialFile
			}
			switch {
			case keep:
			case unsaved && name.kind != partialFile:
				s.replaceByTrace(name)
			default:
				s.remove(name)
			}
		}
	})
}

// hasUnknownVersion reports whether the file is of a format that this program does not know. It reads the header
// only if that may be so. The caller holds no lock.
func (l *Lot) hasUnknownVersion() bool {
	l.file.RLock()
	kind := l.kind
	l.file.RUnlock()
	l.parent.store.mu.Lock()
	read := l.root != digest.Hash{}
	l.parent.store.mu.Unlock()
	if kind != damagedFile && (kind != signedFile || read) {
		return false
	}
	_, err := l.readHeader()
	return errors.Is(err, errVersion)
}
