package recordnode

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/admission"
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/statement"
	"baton/internal/system/wait"
)

// A liveRow is the part of an unreleased delivery's state that stays in memory.
type liveRow struct {
	Offer       admission.Offer
	HandedOff   bool
	RecordBytes int64
	Wake        time.Duration // see [record.ReplicaState.Wake]
	Open        bool          // it has open proposals, which a starting node must adopt
	Unpledged   bool          // it is known not to be [record.ReplicaState.Ending]
	Readers     *record.Readers
	Expected    int // recipients
}

func inviteOf(offer statement.Offer) network.Invite {
	invite := offer.Member.Terms() // checked with the offer
	return invite
}

func toAdmit(id delivery.ID, offer statement.Offer) admission.Offer {
	invite := inviteOf(offer)
	return admission.Offer{ID: id, Invite: invite.Serial, Quota: invite.Quota, Geometry: offer.Geometry, Copies: offer.Copies, Holders: offer.Holders, Time: offer.Time, Format: offer.Format}
}

func newLiveRow(tx *bolt.Tx, rs record.ReplicaState, r *record.Record) *liveRow {
	acts := func(deputy identity.ID) bool { return actsFor(tx, r.Sender, deputy) }
	return &liveRow{
		Offer: toAdmit(rs.Set.ID(), rs.Set.Admitted().Offer), HandedOff: r.Certificate != nil, Readers: new(r.Readers(withdrawals(tx), acts)),
		RecordBytes: liveBytes(tx, rs), Wake: rs.Wake(), Open: len(rs.Open) > 0, Unpledged: !rs.Ending(), Expected: expected(r),
	}
}

// next returns the row for rs, which must have the same outline and attachments as before.
func (row liveRow) next(before, rs record.ReplicaState) *liveRow {
	row.RecordBytes += int64(rs.Set.Bytes() - before.Set.Bytes() + len(codec.Encode(rs.Notes)) - len(codec.Encode(before.Notes)))
	row.Wake, row.Open, row.Unpledged = rs.Wake(), len(rs.Open) > 0, !rs.Ending()
	return &row
}

// expected counts the recipients who may fetch a delivery, and a team once.
func expected(r *record.Record) (recipients int) {
	teams := map[string]bool{}
	for _, recipient := range r.Recipients {
		if !recipient.Revoked && !teams[recipient.Team] {
			recipients, teams[recipient.Team] = recipients+1, recipient.Team != ""
		}
	}
	return recipients
}

// served counts those who have taken the key, and so most likely the data.
func served(r *record.Record) (recipients int) {
	for _, recipient := range r.Recipients {
		if recipient.Collected || recipient.State == record.Complete {
			recipients++
		}
	}
	return recipients
}

// A liveTable is the deliveries that take space: those on record and not
// released, and the offers that the node has just voted for.
type liveTable struct {
	clock *clock
	news  wait.Signal // a release may be due sooner than was thought

	mu      sync.Mutex
	rows    map[delivery.ID]*liveRow
	holds   map[delivery.ID]time.Duration // until when an offer that is not on record yet keeps its space
	records map[network.Serial]int64      // the rows' RecordBytes
	gate    *admission.Gate
	timers  map[delivery.ID]*timer // of the rows that will wake
	next    time.Duration          // when the release loop looks next
}

func newLiveTable(s *store) (*liveTable, error) {
	l := &liveTable{
		clock: s.clock, news: wait.NewSignal(), rows: map[delivery.ID]*liveRow{}, holds: map[delivery.ID]time.Duration{},
		records: map[network.Serial]int64{}, gate: admission.NewGate(s.net.Timers), timers: map[delivery.ID]*timer{},
	}
	return query(s, func(tx *bolt.Tx) (*liveTable, error) {
		for id, value := range scan(tx.Bucket(liveBucket), nil, nil) {
			row, err := codec.Decode[*liveRow](value)
			if err != nil || row.Readers == nil { // an earlier version's row, which says less
				rs, err := s.replicaStateIn(tx, delivery.ID(id))
				if err != nil || rs.Set.Len() == 0 {
					return nil, cmp.Or(err, fmt.Errorf("the store lacks the record of live delivery %x", id))
				}
				row = newLiveRow(tx, rs, rs.Set.Record())
			}
			l.apply(change{id: delivery.ID(id), row: row}, nil)
		}
		return l, nil
	})
}

// apply updates the table for c, and reports whether c ended a live delivery. A grant whose hold has lapsed is
// judged again against relays, and becomes due for release if it no longer fits. If relays is nil, as at a start,
// every grant is kept.
func (l *liveTable) apply(c change, relays *roster.Roster) (ended bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	delete(l.holds, c.id)
	old, was := l.rows[c.id]
	if was {
		l.records[old.Offer.Invite] -= old.RecordBytes
		delete(l.rows, c.id)
	}
	if c.row == nil {
		l.gate.End(c.id, c.served, now)
		delete(l.timers, c.id)
		return was
	}
	l.rows[c.id] = c.row
	l.records[c.row.Offer.Invite] += c.row.RecordBytes
	switch {
	case c.row.HandedOff && (!was || !old.HandedOff):
		l.gate.HandedOff(c.row.Offer, now)
	case !was && relays == nil:
		l.gate.Enter(c.row.Offer, now)
	case !was:
		l.lapseHolds()
		_ = l.gate.Decide(c.row.Offer, relays, now) // the gate remembers
	}
	if relays == nil {
		l.gate.Expected(c.id, c.row.Expected)
	} else {
		l.gate.Expect(c.id, c.row.Expected, now)
	}
	if !l.gate.Admitted(c.id) {
		l.schedule(c.id, 0)
	} else if !was || old.Wake != c.row.Wake {
		l.schedule(c.id, c.row.Wake)
	}
	return false
}

func (l *liveTable) has(id delivery.ID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.rows[id] != nil
}

func (l *liveTable) recordBytes(invite network.Serial) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.records[invite]
}

// open returns the deliveries that have open proposals, which a starting node must adopt.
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

// figures are what is promised, and how many offers wait.
type figures struct {
	deliveries, waiting int
	stored              int64
}

func (l *liveTable) figures() figures {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lapseHolds()
	return figures{len(l.rows) + len(l.holds), l.gate.Waiting(time.Now()), l.gate.Stored()}
}
