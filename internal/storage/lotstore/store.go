// Package lotstore keeps a relay's lots, one self-describing file each.
//
// A lot is reserved ([Store.Reserve]), filled with checked pieces ([Lot.Write]), and counted as signed once it
// matches the sender's root and its file and folder are synced ([Lot.Commit]). [Lot.Read] serves it. A lot that is
// found damaged is withdrawn: the relay no longer signs for it until it is repaired.
//
// Reserved and stored bytes together never exceed the capacity. There is no index to lose: a start lists the
// folder, and opens files only as they are needed. A ledger in another folder names the lots that were signed for,
// so that the store notices if any is absent.
//
// Everything here is safe for concurrent use.
package lotstore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/share"
	"baton/internal/core/statement"
	"baton/internal/system/cache"
)

// The errors that callers tell apart. Any other comes from the disk.
var (
	ErrFull    = share.ErrFull
	ErrBusy    = share.ErrBusy
	ErrAbsent  = errors.New("not held here")
	ErrDamaged = errors.New("damaged")
)

// A grant is an offer, and a vote for each record node.
const maxOfferBytes, maxVoteBytes = 2<<10 + roster.MaxFilterBytes, 256

// Config is what [Open] needs.
type Config struct {
	FS       FS
	Identity FS // the folder of the relay's key, for [LedgerFile]
	Network  *network.Network
	Capacity int64
	// Changed is called, with no lock held, after a lot was signed for, withdrawn or lost.
	Changed func(id delivery.ID, lot int)
	// Alone, if not nil, reports whether no other process can be filling lots in the folder. Until then partial files stay.
	Alone func() bool
	Log   *slog.Logger
}

// A Store is all of one relay's lots.
type Store struct {
	Config
	workers sync.WaitGroup
	renames renames
	ahead   ahead
	ledger  *ledger
	opened  time.Time

	mu         sync.Mutex // guards the store, its deliveries and their lots; never held over I/O
	closed     bool
	deliveries map[delivery.ID]*DeliveryLots
	missing    map[delivery.ID]map[int]bool
	headers    map[*Lot]*header // of signed lots that were read lately
	readers    map[reader]File
	reading    []*Lot     // the lots that have a file in readers, oldest first
	litter     []fileName // files that still count as used, until their removal succeeds
	leftovers  []fileName // partial files of an earlier start, which count as used too
	traces     []string   // see [traceSuffix]
	usage      Usage
	rows       int // of all lots that are filling
	serial     uint64
	version    uint64
	health     health

	hinted   bool   // there is a file of hints
	unhinted int    // how many lots have come or gone since the hints were written
	unread   []*Lot // lots whose roots came from the hints, until [Store.CheckHeader] reads them
}

// Usage counts the bytes and lots in a store.
type Usage struct {
	Bytes                    int64 // stored, partial and reserved
	Signed, Filling, Damaged int   // lots
	Missing                  int   // lots that were signed for, and have no file
	Lost                     int   // signed lots found deleted or damaged since the start
}

// Open lists a store's files and opens only the partial ones, which are kept for [Lot.Recall]
// unless they are whole. It succeeds on a disk that is full or read-only.
func Open(config Config) (*Store, error) {
	s := &Store{
		Config: config, version: 1, opened: time.Now(), missing: map[delivery.ID]map[int]bool{}, ahead: ahead{rows: cache.New[rowOf, rowState](aheadRows)},
		deliveries: map[delivery.ID]*DeliveryLots{}, headers: map[*Lot]*header{}, readers: map[reader]File{},
	}
	names, err := s.FS.List()
	if err != nil {
		return nil, fmt.Errorf("list the stored lots: %w", err)
	}
	if s.ledger, err = openLedger(s.Identity); err != nil {
		return nil, fmt.Errorf("%w can't be read: %w", ErrLedger, err)
	}
	s.adoptAll(names)
	s.traces = tracesAmong(names)
	s.compareWithLedger()
	if slices.Contains(names, hintsFile) {
		s.takeHints()
	}
	// A killed relay may have left a renamed file whose folder is not synced, and this run is about to sign for it.
	if len(s.deliveries) > 0 {
		if err := s.FS.SyncAfter(func() error { return nil }); err != nil {
			s.health.trouble = err
		}
	}
	s.health.trouble = cmp.Or(s.health.trouble, s.measureDisk(), s.ledger.compact())
	return s, nil
}

// Close waits for the removals that have begun, and starts no more.
func (s *Store) Close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.workers.Wait()
	s.closeReaders()
	_ = s.ledger.save() // without it lots only seem to have been read longer ago
	_ = s.saveHints()   // without them the next start is only slower
	for _, id := range s.Deliveries() {
		if stored := s.LotsOf(id); stored != nil {
			for _, lot := range stored.Filling() {
				_ = lot.closeWriter() // the next start checks each row
			}
		}
	}
}

// background runs work in a goroutine that Close waits for. The lock is held.
func (s *Store) background(work func()) {
	if !s.closed {
		s.workers.Go(work)
	}
}

// Usage returns the store's present counts.
func (s *Store) Usage() Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.usage
}

// Deliveries returns the deliveries that the store has or lately had lots of.
func (s *Store) Deliveries() []delivery.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.deliveries))
}

// LotsOf returns the lots of a delivery, or nil.
func (s *Store) LotsOf(id delivery.ID) *DeliveryLots {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.deliveries[id]
}

func (s *Store) ensureDelivery(id delivery.ID) *DeliveryLots {
	if s.deliveries[id] == nil {
		s.deliveries[id] = &DeliveryLots{store: s, ID: id, lots: map[int]*Lot{}}
	}
	return s.deliveries[id]
}

// Reserve sets space aside for a lot, or returns the lot if it is already filling or signed. A damaged copy stays
// until the new copy is signed. The lot must be of the delivery.
func (s *Store) Reserve(a *statement.Admitted, index int) (*Lot, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var old *Lot
	if stored := s.deliveries[a.ID]; stored != nil {
		if stored.admitted == nil {
			stored.admitted = a
		}
		a, old = stored.admitted, stored.lots[index]
	}
	if old != nil && old.state != damaged {
		return old, nil
	}
	grantBytes := len(codec.Encode(a.Grant))
	if limit := maxOfferBytes + maxVoteBytes*len(a.Grant.Votes); grantBytes > limit {
		return nil, fault.Integrity.Errorf("the grant has %d bytes; the limit is %d", grantBytes, limit)
	}
	size, rows := fileBytes(a.Geometry, index, grantBytes), a.Geometry.LotRows(index)
	if err := s.admit(a.ID, size, rows); err != nil {
		return nil, err
	}
	stored := s.ensureDelivery(a.ID)
	stored.admitted = a
	s.serial++
	s.usage.Bytes += size
	s.health.claimed += size
	s.rows += rows
	lot := &Lot{parent: stored, name: fileName{a.ID, index, size, s.serial, partialFile}, fill: &fill{rows: rows}}
	lot.fill.leftovers = s.takeLeftovers(func(name fileName) bool { return name.delivery == a.ID && name.lot == index })
	lot.register(filling)
	return lot, nil
}

// FileBytes returns the size of the file that [Store.Reserve] would make for a lot.
func FileBytes(a *statement.Admitted, index int) int64 {
	return fileBytes(a.Geometry, index, len(codec.Encode(a.Grant)))
}

func (s *Store) admit(id delivery.ID, size int64, rows int) error {
	if err := s.health.err(); err != nil {
		return err
	}
	if free := s.free(); size > free {
		return fmt.Errorf("%w: a lot needs %d bytes and %d are free", ErrFull, size, free)
	}
	if s.deliveries[id] == nil && len(s.deliveries) >= share.MaxDeliveries {
		return fmt.Errorf("%w: a relay holds at most %d deliveries", ErrFull, share.MaxDeliveries)
	}
	if s.rows+rows > share.MaxFillingRows || s.usage.Filling >= share.MaxFillingLots {
		return ErrBusy
	}
	return nil
}

// Delete deletes every lot of a delivery. The caller has checked its release.
// The space comes back as the files are removed, in the background.
func (s *Store) Delete(id delivery.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.litter = append(s.litter, s.takeLeftovers(func(name fileName) bool { return name.delivery == id })...)
	for lot := range s.missing[id] {
		s.ledger.strike(lotName{id, lot})
		s.unmiss(lotName{id, lot})
	}
	if stored := s.deliveries[id]; stored != nil {
		for _, lot := range stored.lots {
			s.ledger.strike(lot.listedAs())
		}
		s.drop(slices.Collect(maps.Values(stored.lots)))
		delete(s.deliveries, id)
	}
}

// Tidy forgets the deliveries whose last lot was lost before the given time, and returns them.
func (s *Store) Tidy(before time.Time) (emptied []delivery.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, stored := range s.deliveries {
		if len(stored.lots) == 0 && stored.changed.Before(before) {
			delete(s.deliveries, id)
			emptied = append(emptied, id)
		}
	}
	return emptied
}
