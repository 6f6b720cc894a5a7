package recordnode

import (
	"sync"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/admission"
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// A liveRow is all of an unreleased delivery that stays in memory.
type liveRow struct {
	_      struct{} `cbor:",toarray"`
	Serial network.Serial
	Share  usage
	Wake   time.Duration // record.Ballot.Wake
	Open   bool          // it has open proposals
}

// A usage is what some deliveries take.
type usage struct {
	_          struct{} `cbor:",toarray"`
	Deliveries int
	Lots       int
	Content    int64
	Stored     int64
}

func (u usage) plus(other usage, sign int) usage {
	return usage{
		Deliveries: u.Deliveries + sign*other.Deliveries, Lots: u.Lots + sign*other.Lots,
		Content: u.Content + int64(sign)*other.Content, Stored: u.Stored + int64(sign)*other.Stored,
	}
}

func rowOf(offer statement.Offer) *liveRow {
	invite, _ := signed.Decode[network.Invite](offer.Member.Invite) // checked with the offer
	g := offer.Geometry
	return &liveRow{Serial: invite.Serial, Share: usage{Deliveries: 1, Lots: g.Lots(), Content: g.ContentBytes, Stored: admission.Stored(g, offer.Copies)}}
}

func newLiveRow(b record.Ballot) *liveRow {
	row := rowOf(b.Set.Admitted().Offer)
	row.Wake, row.Open = b.Wake(), len(b.Open) > 0
	return row
}

// A liveTable is the deliveries that take space: those on record and not
// released, and the offers that the node has just voted for.
type liveTable struct {
	clock *clock
	news  chan struct{} // a release may be due sooner than was thought

	mu      sync.Mutex
	rows    map[delivery.ID]*liveRow
	holds   map[delivery.ID]hold
	total   usage
	invites map[network.Serial]usage
	gate    admission.Gate
	timers  map[delivery.ID]*timer // of the rows that will wake
	next    time.Duration          // when the release loop looks next
}

func newLiveTable(s *store) (*liveTable, error) {
	l := &liveTable{
		clock: s.clock, news: make(chan struct{}, 1), rows: map[delivery.ID]*liveRow{}, holds: map[delivery.ID]hold{},
		invites: map[network.Serial]usage{}, timers: map[delivery.ID]*timer{},
	}
	return query(s, func(tx *bolt.Tx) (*liveTable, error) {
		for id, value := range scan(tx.Bucket(liveBucket), nil, nil) {
			row, err := codec.Decode[*liveRow](value)
			if err != nil {
				return nil, err
			}
			l.apply(change{delivery.ID(id), row})
		}
		return l, nil
	})
}

// apply reports whether c ended a delivery that was live.
func (l *liveTable) apply(c change) (ended bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unhold(c.id)
	old, was := l.rows[c.id]
	if was {
		l.count(old, -1)
		delete(l.rows, c.id)
	}
	if c.row == nil {
		delete(l.timers, c.id)
		return was
	}
	l.rows[c.id] = c.row
	l.count(c.row, 1)
	if !was || old.Wake != c.row.Wake {
		l.schedule(c.id, c.row.Wake)
	}
	return false
}

// count needs l.mu.
func (l *liveTable) count(row *liveRow, sign int) {
	l.total = l.total.plus(row.Share, sign)
	if l.invites[row.Serial] = l.invites[row.Serial].plus(row.Share, sign); l.invites[row.Serial].Deliveries == 0 {
		delete(l.invites, row.Serial)
	}
}

// open returns the deliveries that have open proposals.
func (l *liveTable) open() (keys []digest.Hash) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id, row := range l.rows {
		if row.Open {
			keys = append(keys, digest.Hash(id))
		}
	}
	return keys
}

// timed reports whether any delivery waits on the clock.
func (l *liveTable) timed() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.timers) > 0
}

// figures returns what is promised, and how many offers wait.
func (l *liveTable) figures() (total usage, waiting int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lapseHolds()
	return l.total, l.gate.Waiting()
}
