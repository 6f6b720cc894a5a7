package lotstore

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/merkle"
	"baton/internal/core/statement"
)

// censusInterval is the least time between two checks that a delivery's files exist.
const censusInterval = time.Second

// ErrNoGrant says that the store has lots of a delivery, but can tell nothing about them until [DeliveryLots.Learn].
var ErrNoGrant = errors.New("no lot of the delivery has a header that can be read")

// DeliveryLots holds the lots that a store has of one delivery.
type DeliveryLots struct {
	ID    delivery.ID
	store *Store

	census   sync.Mutex
	censused time.Time

	inRuns float64 // the share of recent rows that were asked for right after the row before

	admitted  *statement.Admitted // nil until a file was read
	lots      map[int]*Lot
	seq       uint64    // the version at which the signed lots last changed
	changed   time.Time // when they last changed
	spotCheck spotCheck
	warmBytes int64 // see [Lot.KeepWarm]
}

// Admitted returns the delivery's checked grant, which it may have to read from a lot.
// It fails with [ErrAbsent] only if there is no lot, and with [ErrNoGrant] if no header can be made out.
func (h *DeliveryLots) Admitted() (*statement.Admitted, error) {
	if a := h.known(); a != nil {
		return a, nil
	}
	err := ErrAbsent
	for _, lot := range h.all(held, damaged) {
		if _, lotErr := lot.header(); lotErr == nil {
			return h.known(), nil
		} else if !errors.Is(lotErr, ErrDamaged) && !errors.Is(lotErr, ErrAbsent) {
			err = lotErr
		}
	}
	if errors.Is(err, ErrAbsent) && len(h.all(held, damaged)) > 0 {
		err = ErrNoGrant
	}
	return nil, err
}

// Learn supplies the delivery's checked grant, if no lot's header has done so. It returns the grant in use.
func (h *DeliveryLots) Learn(a *statement.Admitted) *statement.Admitted {
	h.store.mu.Lock()
	defer h.store.mu.Unlock()
	h.admitted = cmp.Or(h.admitted, a)
	return h.admitted
}

func (h *DeliveryLots) known() *statement.Admitted {
	h.store.mu.Lock()
	defer h.store.mu.Unlock()
	return h.admitted
}

// Lot returns a lot that is filling, signed or damaged, or nil.
func (h *DeliveryLots) Lot(index int) *Lot {
	h.store.mu.Lock()
	defer h.store.mu.Unlock()
	return h.lots[index]
}

// Signed returns the lots that are signed for, by rising index.
func (h *DeliveryLots) Signed() []*Lot { return h.all(held) }

// Damaged returns the lots that are withdrawn, and wait for [Lot.RepairInPlace].
func (h *DeliveryLots) Damaged() []*Lot { return h.all(damaged) }

// Filling returns the lots that are reserved and not yet signed for.
func (h *DeliveryLots) Filling() []*Lot { return h.all(filling) }

func (h *DeliveryLots) all(states ...state) []*Lot {
	h.store.mu.Lock()
	defer h.store.mu.Unlock()
	lots := slices.DeleteFunc(slices.Collect(maps.Values(h.lots)), func(l *Lot) bool { return !slices.Contains(states, l.state) })
	slices.SortFunc(lots, func(a, b *Lot) int { return a.Index() - b.Index() })
	return lots
}

// Version returns a number that rises with each change of the signed lots. No [DeliveryLots.Record] has a higher Seq.
func (s *Store) Version() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.version
}

// Record returns what the relay can sign for now, without Boot and Nonce. It
// first looks for the lots' files, and withdraws those that are gone or cut
// short. It fails while it can't tell, as when the disk is not mounted or its reads hang.
func (h *DeliveryLots) Record() (custody.Record, error) {
	if err := h.store.readsHang(); err != nil {
		return custody.Record{}, err
	}
	if err := h.takeCensus(); err != nil {
		return custody.Record{}, err
	}
	roots := map[int]digest.Hash{}
	h.store.mu.Lock()
	seq := h.seq
	for index, lot := range h.lots {
		if lot.state == held && !lot.aside && lot.root != (digest.Hash{}) {
			roots[index] = lot.root
		}
	}
	h.store.mu.Unlock()
	lots := delivery.CollectLots(maps.Keys(roots))
	subset := merkle.Subset(h.ID, lots, func(lot int) digest.Hash { return roots[lot] })
	return custody.Record{Delivery: h.ID, Seq: seq, Lots: lots, Roots: subset}, nil
}

func (h *DeliveryLots) takeCensus() error {
	h.census.Lock()
	defer h.census.Unlock()
	if time.Since(h.censused) > censusInterval {
		for _, lot := range h.Signed() {
			if err := lot.look(); err != nil {
				return err
			}
		}
		h.censused = time.Now()
	}
	err := h.store.FS.Present()
	if err != nil {
		h.censused = time.Time{}
	}
	return err
}
