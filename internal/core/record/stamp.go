package record

import (
	"slices"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/epoch"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

const (
	// resolution is what the times of handoffs and receipts are rounded up to, so
	// that a stamp which is seen late seldom changes them.
	resolution = time.Second
	// lastStamp is in the year 9000, which every format for dates can show.
	lastStamp = 221_845_392_000_000
)

// takesStamps reports whether the record nodes date it, in format 2.
func (it *item) takesStamps() bool {
	return it.kind() == kindCertificate || it.kind() == kindComplete || it.kind() == kindAmendment && it.expires != nil
}

// IsStamp reports whether e only dates another entry.
func IsStamp(e Entry) bool { return e.Statement.Kind == kindStamp }

// stamped is a statement and an epoch. Only stamps that agree in both combine.
type stamped struct {
	statement digest.Hash
	epoch     statement.Epoch
}

// part returns which of a node's slots such a stamp takes.
func (on stamped) part() []byte {
	if on.epoch == epoch.First {
		return on.statement[:]
	}
	return append(on.statement[:], digest.Number(int(on.epoch))...)
}

// stamps returns each epoch's stamps on each statement, earliest first.
func (s *Set) stamps() map[stamped][]*item {
	all := map[stamped][]*item{}
	for _, it := range s.items() {
		if stamp, ok := it.body.(statement.Stamp); ok {
			on := stamped{stamp.For, stamp.Epoch}
			all[on] = append(all[on], it)
		}
	}
	return all
}

// dates returns when each statement with enough stamps was on record, by the epoch that had it first.
func (s *Set) dates() map[digest.Hash]time.Time {
	dates := map[digest.Hash]time.Time{}
	for on, stamps := range s.stamps() {
		times := make([]int64, len(stamps))
		for i, it := range stamps {
			times[i] = it.time
		}
		at, dated := s.size(on.epoch).Date(times)
		if other, known := dates[on.statement]; dated && (!known || at < other.UnixMilli()) {
			dates[on.statement] = time.UnixMilli(at).UTC()
		}
	}
	return dates
}

// Backdates reports whether news has a stamp of a node that has retired, and would show an
// earlier time than s does: as it is, or once merged with another such stamp that a peer took.
func (s *Set) Backdates(news *Set) bool {
	present := s.net.Newest()
	if present.Epoch == epoch.First {
		return false
	}
	retired := slices.DeleteFunc(slices.Clone(news.items()), func(it *item) bool {
		return it.kind() != kindStamp || s.holds(it) || present.IsRecordNode(it.author)
	})
	if len(retired) == 0 {
		return false
	}
	before, after := s.dates(), news.dates()
	return slices.ContainsFunc(retired, func(it *item) bool {
		stamp, _ := it.body.(statement.Stamp)
		at, dated := before[stamp.For]
		earlier := func(than time.Time) bool { return roundUp(than).Before(roundUp(at)) }
		return dated && (earlier(after[stamp.For]) || earlier(time.UnixMilli(it.time)))
	})
}

// Undated returns the statements that need more stamps, and have none that node
// gave in the newest epoch. The zero id is no node.
func (s *Set) Undated(node identity.ID) (undated []digest.Hash) {
	if s.admitted == nil || s.admitted.Format == statement.Format1 {
		return nil
	}
	all, dates, now := s.stamps(), s.dates(), s.net.Newest().Epoch
	for _, it := range s.items() {
		if _, dated := dates[it.hash]; s.stampable[it.hash] && !dated &&
			!slices.ContainsFunc(all[stamped{it.hash, now}], func(stamp *item) bool { return stamp.author == node }) {
			undated = append(undated, it.hash)
		}
	}
	return undated
}

// Dated reports whether every statement that takes stamps has enough.
func (s *Set) Dated() bool { return len(s.Undated(identity.ID{})) == 0 }

// Stamps returns each epoch's earliest stamps on statements, as many as date each.
func (s *Set) Stamps(statements []digest.Hash) (entries []Entry) {
	wanted := map[digest.Hash]bool{}
	for _, hash := range statements {
		wanted[hash] = true
	}
	given := map[stamped]int{}
	for _, it := range s.items() {
		if stamp, ok := it.body.(statement.Stamp); ok && wanted[stamp.For] {
			on := stamped{stamp.For, stamp.Epoch}
			if given[on]++; given[on] <= s.size(on.epoch).Stamps() {
				entries = append(entries, it.Entry)
			}
		}
	}
	return entries
}

// Version is [Set.Digest] without the stamps, on which nodes differ until they merge.
func (s *Set) Version() digest.Hash { return Digest(slices.DeleteFunc(s.Entries(), IsStamp)) }

// Learn returns s with news, and with key's stamps on what needs them.
func (s *Set) Learn(news *Set, key *identity.Key, now time.Time) *Set {
	merged := s.Merge(news)
	return merged.stamp(merged.lateClaims(s), key, now).Stamp(key, now)
}

// lateClaims returns the slots of the final claims that s has and older lacks, whose
// owners had signed their receipts by then. Only such a claim needs a date of its own.
// It is stamped by its slot, since a claim of a higher round may take its place.
func (s *Set) lateClaims(older *Set) (slots []digest.Hash) {
	if s == older || len(s.links) == 0 {
		return nil
	}
	for slot, it := range s.slots {
		if it.kind() == kindLinkClaim && !it.isBid() && older.slots[slot] == nil && older.receiptOf(it.owner) != nil {
			slots = append(slots, slot)
		}
	}
	return slots
}

func (s *Set) receiptOf(signer identity.ID) *item {
	return s.slots[slotOf(kindComplete, signer, digest.Number(0))]
}

// Stamp returns s with key's stamp on all that is [Set.Undated]. A node that
// learns of a statement with enough stamps adds none, so neither its lateness nor
// its clock can move the time.
func (s *Set) Stamp(key *identity.Key, now time.Time) *Set {
	return s.stamp(s.Undated(key.ID()), key, now)
}

func (s *Set) stamp(statements []digest.Hash, key *identity.Key, now time.Time) *Set {
	net := s.net.Newest()
	if len(statements) == 0 || !net.IsRecordNode(key.ID()) || net.Epoch < s.admitted.Epoch {
		return s
	}
	var stamps []signed.Message
	for _, hash := range statements {
		stamp := statement.Stamp{Delivery: s.id, For: hash, Time: min(max(now.UnixMilli(), 1), lastStamp), Epoch: net.Epoch}
		stamps = append(stamps, signed.Sign(key, net.ID, stamp))
	}
	return s.Merge(s.own(stamps...))
}

// own returns a set to merge, of statements that the node itself has just signed.
func (s *Set) own(statements ...signed.Message) *Set {
	entries, _ := Group(s.net, statements)
	own, err := Restore(s.net, s.id, entries)
	if err != nil {
		panic(err) // a node signs only what is within the format's limits
	}
	return own
}

// date gives r its times: by the stamps, or in format 1 by the authors' claims.
func (s *Set) date(r *Record, items []*item) {
	if s.admitted.Format == statement.Format1 {
		if r.Certificate != nil {
			r.HandedOff = Claimed(r.Certificate.Time)
			r.ExpiresAt = later(r.HandedOff, r.Expires)
		}
		return
	}
	dates, stamps := s.dates(), s.stamps()
	var handedOff, amended, lastSigned time.Time
	for _, it := range items {
		at, dated := dates[it.hash]
		switch {
		case !dated:
		case it.kind() == kindAmendment:
			amended = at
		case it.kind() == kindComplete:
			for _, line := range r.signers[it.author] {
				recipient, signedAt := &r.Recipients[line], at
				if claimed := s.claimDate(*recipient, stamps); claimed.After(at) {
					signedAt = claimed
				}
				recipient.Time = roundUp(signedAt)
				if !recipient.Revoked && signedAt.After(lastSigned) {
					lastSigned = signedAt
				}
			}
		case r.Certificate != nil && (handedOff.IsZero() || at.Before(handedOff)): // no later certificate moves it
			handedOff = at
		}
	}
	if handedOff.IsZero() {
		return
	}
	r.HandedOff = roundUp(handedOff)
	if r.ExpiresAt = later(r.HandedOff, r.Expires); amended.After(handedOff) {
		r.ExpiresAt = later(amended, r.Expires)
	}
	if r.releasable() && !r.Cancelled {
		if r.KeptUntil = later(lastSigned.Truncate(resolution), r.Keep); !r.ExpiresAt.IsZero() && r.ExpiresAt.Before(r.KeptUntil) {
			r.KeptUntil = r.ExpiresAt
		}
	}
}

// claimDate returns when a link got its owner, or zero unless an honest node had that
// owner's receipt before. Nobody can ask for such stamps later, so f+1 of them must do.
func (s *Set) claimDate(link Recipient, stamps map[stamped][]*item) time.Time {
	if link.Link == "" {
		return time.Time{}
	}
	slot := slotOf(kindLinkClaim, link.ID, link.Owner[:])
	for in := s.admitted.Epoch; in <= s.net.Newest().Epoch; in++ {
		if on, faulty := stamps[stamped{slot, in}], s.size(in).Faulty; len(on) > faulty {
			return time.UnixMilli(on[faulty].time).UTC()
		}
	}
	return time.Time{}
}

func roundUp(at time.Time) time.Time { return at.Add(resolution - 1).Truncate(resolution) }

// later returns the end of a term, or zero if it has no start or no length.
func later(start time.Time, term time.Duration) time.Time {
	if start.IsZero() || term == 0 {
		return time.Time{}
	}
	return start.Add(term)
}

// Claimed reads the time that an author put in its statement. That may be any
// number, so one that no date can show counts as none.
func Claimed(unixMilli int64) time.Time {
	if unixMilli <= 0 || unixMilli > lastStamp {
		return time.Time{}
	}
	return time.UnixMilli(unixMilli).UTC()
}
