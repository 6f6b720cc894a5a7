package share

import (
	"errors"
	"fmt"

	"baton/internal/core/delivery"
)

// The sizes of a relay's tables.
const (
	// A stored lot takes about 250 bytes of memory, and a delivery its grant.
	MaxLots       = 1 << 17
	MaxDeliveries = 1 << 13
	// Each row of an unsigned lot keeps a hash, a signature and checksums in memory.
	MaxFillingLots = 4096
	MaxFillingRows = 1 << 17
)

// repairSpacePart is the part of a relay's capacity that only repair may take.
// Admission leaves more than that over the whole network.
const repairSpacePart = 20

// While the network is short of room it admits nothing, and a sender may be making lots again that repair can't.
// Repair then has only this part to itself.
const shortRepairSpacePart = 100

// newcomersPart is the part of the senders' slots and rows that is kept for invites which have few.
const newcomersPart = 8

// The reasons to refuse.
var (
	ErrFull = errors.New("no space")
	ErrBusy = errors.New("too many lots are being filled")
)

// A Holding is what a relay has of one delivery, signed for or not.
type Holding struct {
	Delivery delivery.ID
	Sender   Account
	Bytes    int64
	Lots     int
	Filling  int // of Lots
	Rows     int // of those that are filling
}

func (h *Holding) unsigned() int64 { return h.Bytes / int64(max(h.Lots, 1)) * int64(h.Filling) }

// A Space decides on senders' reservations at one relay, as it is at one moment.
//
// The slots and rows of unsigned lots are shared as a [Pool] is, because a whole lot that waits for the disk can't be
// evicted. Other lots can, so when an invite finds no room, whoever has most gives way.
type Space struct {
	capacity, free   int64
	crowd            Crowd
	holdings         map[delivery.ID]*Holding
	invites          map[Account]*invite
	order            []*invite // so that no choice depends on a map's
	deliveries, lots *Pool
	filling, rows    int
}

type invite struct {
	holdings      []*Holding
	bytes         int64
	unsigned      int64 // of bytes, if the lots of a delivery are alike
	filling, rows int
}

// load returns the larger of the invite's parts of the two tables, in rows.
func (in *invite) load(lots, rows int) int {
	return max((in.filling+lots)*(MaxFillingRows/MaxFillingLots), in.rows+rows)
}

// NewSpace returns the space of a relay that has holdings, and free bytes more.
func NewSpace(capacity, free int64, crowd Crowd, holdings []Holding) *Space {
	s := &Space{
		capacity: capacity, free: free, crowd: crowd, holdings: make(map[delivery.ID]*Holding, len(holdings)), invites: map[Account]*invite{},
		deliveries: NewPool(forUsers(MaxDeliveries)), lots: NewPool(forUsers(MaxLots)),
	}
	for _, h := range holdings {
		s.add(h)
	}
	return s
}

func (s *Space) add(more Holding) {
	in := s.invites[more.Sender]
	if in == nil {
		in = new(invite)
		s.invites[more.Sender], s.order = in, append(s.order, in)
	}
	h := s.holdings[more.Delivery]
	if h == nil {
		h = &Holding{Delivery: more.Delivery, Sender: more.Sender}
		s.holdings[h.Delivery], in.holdings = h, append(in.holdings, h)
		s.deliveries.Add(h.Sender, 1)
	}
	in.unsigned -= h.unsigned()
	h.Bytes, h.Lots, h.Filling, h.Rows = h.Bytes+more.Bytes, h.Lots+more.Lots, h.Filling+more.Filling, h.Rows+more.Rows
	in.unsigned += h.unsigned()
	in.bytes, in.filling, in.rows = in.bytes+more.Bytes, in.filling+more.Filling, in.rows+more.Rows
	s.filling, s.rows = s.filling+more.Filling, s.rows+more.Rows
	s.lots.Add(h.Sender, int64(more.Lots))
}

// An Evictor drops one of a sender's unsigned lots of a delivery, and returns its
// rows, or 0 if there is none.
type Evictor func(delivery.ID) (rows int)

// Reserve charges a new lot of the delivery id, or refuses it with [ErrFull] or
// [ErrBusy]. It may call evict for other invites' deliveries.
func (s *Space) Reserve(id delivery.ID, o Offer, lot int, evict Evictor) error {
	bytes, rows := o.Geometry.LotBytes(lot), o.Geometry.LotRows(lot)
	var has Holding
	if h := s.holdings[id]; h != nil {
		has = *h
	}
	in := s.invites[o.Sender]
	if in == nil {
		in = new(invite)
	}
	// Lots this large fill the disk long before the table.
	large := bytes >= s.capacity/(MaxLots/4)
	kept := s.capacity / repairSpacePart
	if s.crowd.ShortOfRoom {
		kept = s.capacity / shortRepairSpacePart
	}
	switch {
	case bytes > s.free-kept:
		return fmt.Errorf("%w: a lot needs %d bytes, and what is left is kept for repair", ErrFull, bytes)
	case has.Lots >= s.crowd.MostLots(o, s.free+has.Bytes):
		return fmt.Errorf("%w: the relay has its share of this delivery's %d copies", ErrFull, o.Copies)
	case float64(in.bytes+bytes) > s.crowd.mostBytes(o, s.free+in.bytes):
		return fmt.Errorf("%w: the relay has its share of the sender's quota", ErrFull)
	case has.Sender != o.Sender && !s.deliveries.Fits(o.Sender, 1):
		return fmt.Errorf("%w: the sender has its share of the relay's deliveries", ErrFull)
	case s.lots.Used() >= s.lots.Size(), !large && !s.lots.Fits(o.Sender, 1):
		return fmt.Errorf("%w: the sender has its share of the relay's lots", ErrFull)
	case in.unsigned+bytes > s.crowd.mostUnsigned(o):
		return ErrBusy
	}
	for !s.mayFill(in, rows) {
		if !s.makeWay(in.load(1, rows), evict) {
			return ErrBusy
		}
	}
	s.free -= bytes
	s.add(Holding{Delivery: id, Sender: o.Sender, Bytes: bytes, Lots: 1, Filling: 1, Rows: rows})
	return nil
}

// mayFill reports whether in may have one more unsigned lot, of so many rows.
func (s *Space) mayFill(in *invite, rows int) bool {
	allLots, allRows := forUsers(MaxFillingLots), forUsers(MaxFillingRows)
	return fitsBeside(allLots/newcomersPart, allLots, int64(s.filling), int64(in.filling), 1) &&
		fitsBeside(allRows/newcomersPart, allRows, int64(s.rows), int64(in.rows), int64(rows))
}

// makeWay evicts a lot of the invite that has most, if that invite then still has at least load. So two invites
// never keep evicting each other.
func (s *Space) makeWay(load int, evict Evictor) bool {
	var most *invite
	for _, in := range s.order {
		if most == nil || in.load(0, 0) > most.load(0, 0) {
			most = in
		}
	}
	if most == nil || most.load(-1, -delivery.MaxRows) < load {
		return false
	}
	for _, h := range most.holdings {
		if h.Filling == 0 {
			continue
		}
		if rows := evict(h.Delivery); rows > 0 {
			s.add(Holding{Delivery: h.Delivery, Sender: h.Sender, Lots: -1, Filling: -1, Rows: -rows})
			return true
		}
	}
	return false
}
