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
	// that a timestamp which is seen late seldom changes them.
	resolution = time.Second
	// lastTimestamp is in the year 9000, which every format for dates can show.
	lastTimestamp = 221_845_392_000_000
)

// takesTimestamps reports whether the record nodes timestamp the item, in format 2.
func (it *item) takesTimestamps() bool {
	return it.kind() == kindCertificate || it.kind() == kindComplete || it.kind() == kindAmendment && it.expires != nil
}

// timestampedAs returns the hash by which timestamps refer to the item, if it can have any. For a final claim that
// is its slot, since a claim of a higher round may take its place.
func (it *item) timestampedAs() (name digest.Hash, ok bool) {
	if it.kind() == kindLinkClaim {
		return it.slot, !it.isBid()
	}
	return it.hash, it.takesTimestamps()
}

// IsTimestamp reports whether e only dates another entry.
func IsTimestamp(e Entry) bool { return e.Statement.Kind == kindTimestamp }

// timestamped is a statement and an epoch. Only timestamps that agree in both combine.
type timestamped struct {
	statement digest.Hash
	epoch     statement.Epoch
}

// part returns which of a node's slots such a timestamp takes.
func (on timestamped) part() []byte {
	if on.epoch == epoch.First {
		return on.statement[:]
	}
	return append(on.statement[:], digest.Number(int(on.epoch))...)
}

// timestampsOn returns each epoch's timestamps on a statement, earliest first.
func (s *Set) timestampsOn(statement digest.Hash) map[epoch.Number][]*item {
	byEpoch := map[epoch.Number][]*item{}
	for _, it := range s.timestamps.group(statement) {
		byEpoch[it.epoch] = append(byEpoch[it.epoch], it)
	}
	return byEpoch
}

// dateOf returns when a statement was on record, by the epoch that had it first. It is zero with too few timestamps.
func (s *Set) dateOf(statement digest.Hash) (date time.Time) {
	for in, timestamps := range s.timestampsOn(statement) {
		times := make([]int64, len(timestamps))
		for i, it := range timestamps {
			times[i] = it.time
		}
		if at, dated := s.size(in).Date(times); dated && (date.IsZero() || at < date.UnixMilli()) {
			date = time.UnixMilli(at).UTC()
		}
	}
	return date
}

// earliestTimestamps returns each epoch's earliest timestamps on a statement, as many as are needed to date it.
func (s *Set) earliestTimestamps(statement digest.Hash) (timestamps []*item) {
	given := map[epoch.Number]int{}
	for _, it := range s.timestamps.group(statement) {
		if given[it.epoch]++; given[it.epoch] <= s.size(it.epoch).Timestamps() {
			timestamps = append(timestamps, it)
		}
	}
	return timestamps
}

// Backdates reports whether news has a retired node's timestamp that would give an earlier time than s shows,
// either by itself or together with another such timestamp that a peer accepted.
func (s *Set) Backdates(news *Set) bool {
	present := s.net.Newest()
	if present.Epoch == epoch.First {
		return false
	}
	for it := range news.timestamps.since(&s.timestamps) {
		if present.IsRecordNode(it.author) {
			continue
		}
		timestamp, _ := it.body.(statement.Timestamp)
		at := s.dateOf(timestamp.For)
		earlier := func(than time.Time) bool { return roundUp(than).Before(roundUp(at)) }
		if !at.IsZero() && (earlier(news.dateOf(timestamp.For)) || earlier(time.UnixMilli(it.time))) {
			return true
		}
	}
	return false
}

// Undated returns the statements that need more timestamps, and that node has not timestamped in the newest epoch.
// A zero node excludes nothing.
func (s *Set) Undated(node identity.ID) []digest.Hash {
	return s.UndatedAmong(timestampedIn(slices.Concat(s.frame().common, slices.SortedFunc(s.receipts.all(), compareItems))), node)
}

// UndatedAmong is like [Set.Undated], for some statements, which s may lack.
func (s *Set) UndatedAmong(statements []digest.Hash, node identity.ID) (undated []digest.Hash) {
	if s.admitted == nil || s.admitted.Format == statement.Format1 {
		return nil
	}
	now, seen := s.net.Newest().Epoch, map[digest.Hash]bool{}
	for _, hash := range statements {
		it := s.outline.get(hash, hash)
		takes := it != nil && (it.takesTimestamps() || it.kind() == kindLinkClaim && !s.timestampedBy(hash).IsZero()) || s.receipts.group(hash) != nil
		if takes && !seen[hash] && s.dateOf(hash).IsZero() && s.timestamps.get(hash, slotOf(kindTimestamp, node, timestamped{hash, now}.part())) == nil {
			undated, seen[hash] = append(undated, hash), true
		}
	}
	return undated
}

func timestampedIn(items []*item) (hashes []digest.Hash) {
	for _, it := range items {
		if it.takesTimestamps() {
			hashes = append(hashes, it.hash)
		}
	}
	return hashes
}

// Dated reports whether every statement that takes timestamps has enough.
func (s *Set) Dated() bool { return len(s.Undated(identity.ID{})) == 0 }

// ToDate returns the statements for which a reader asks for timestamps: those that are [Set.Undated], and the
// claims that have some timestamps but too few. A proof is valid without timestamps on claims, since earlier
// versions' proofs have none.
func (s *Set) ToDate() []digest.Hash {
	hashes := s.Undated(identity.ID{})
	for link, owners := range s.frame().owners {
		for _, owner := range owners {
			if slot := slotOf(kindLinkClaim, link, owner[:]); len(s.timestamps.group(slot)) > 0 && s.dateOf(slot).IsZero() {
				hashes = append(hashes, slot)
			}
		}
	}
	return hashes
}

// Timestamps returns each epoch's earliest timestamps on statements, as many as are needed to date each.
func (s *Set) Timestamps(statements []digest.Hash) (entries []Entry) {
	for _, hash := range slices.Compact(slices.SortedFunc(slices.Values(statements), digest.Compare)) {
		for _, it := range s.earliestTimestamps(hash) {
			entries = append(entries, it.Entry)
		}
	}
	return entries
}

// Learn returns s merged with news. It adds key's timestamp to each new statement, and each statement in asked,
// that still needs one. A node that learns of a statement with enough timestamps adds none, so neither its
// lateness nor its clock can move the time.
func (s *Set) Learn(news *Set, asked []digest.Hash, key *identity.Key, now time.Time) *Set {
	merged := s.Merge(news)
	fresh := merged.since(s)
	var due []digest.Hash
	for _, hash := range merged.UndatedAmong(append(timestampedIn(fresh), asked...), key.ID()) {
		if signedAt := s.signedSince(hash, key.ID()); signedAt.IsZero() {
			due = append(due, hash)
		} else {
			merged = merged.timestamp([]digest.Hash{hash}, key, signedAt)
		}
	}
	due = append(due, merged.claimsBehind(due)...)
	for _, it := range fresh { // a claim that comes after its owner's receipt is timestamped by itself
		if it.kind() == kindLinkClaim && !it.isBid() && s.rival(it) == nil && s.receiptOf(it.owner) != nil {
			due = append(due, it.slot)
		}
	}
	return merged.timestamp(due, key, now)
}

// claimsBehind returns the undated claims to links whose owners signed the receipts among statements.
// A node timestamps them together with the receipt, since no later node can know that they came first.
func (s *Set) claimsBehind(statements []digest.Hash) (claims []digest.Hash) {
	for _, hash := range statements {
		for _, receipt := range s.receipts.group(hash) {
			for _, link := range s.frame().links[receipt.author] {
				if claim := slotOf(kindLinkClaim, link, receipt.author[:]); s.dateOf(claim).IsZero() {
					claims = append(claims, claim)
				}
			}
		}
	}
	return claims
}

// signedSince returns the date of the receipt of a claim's owner, if node has timestamped the receipt but not the
// claim, as earlier versions did. The node then had the claim first, so it gives the claim no later date, however
// late it is asked.
func (s *Set) signedSince(claim digest.Hash, node identity.ID) time.Time {
	it := s.outline.get(claim, claim)
	if it == nil || it.kind() != kindLinkClaim {
		return time.Time{}
	}
	receipt := s.receiptOf(it.owner)
	byNode := func(timestamp *item) bool { return timestamp.author == node }
	if receipt == nil || !slices.ContainsFunc(s.timestamps.group(receipt.hash), byNode) || slices.ContainsFunc(s.timestamps.group(claim), byNode) {
		return time.Time{}
	}
	return s.dateOf(receipt.hash)
}

func (s *Set) receiptOf(signer identity.ID) *item {
	return s.own.get(groupOf(signer), slotOf(kindComplete, signer, digest.Number(0)))
}

func (s *Set) timestamp(statements []digest.Hash, key *identity.Key, now time.Time) *Set {
	net := s.net.Newest()
	if len(statements) == 0 || !net.IsRecordNode(key.ID()) || net.Epoch < s.admitted.Epoch {
		return s
	}
	var timestamps []signed.Message
	for _, hash := range statements {
		timestamp := statement.Timestamp{Delivery: s.id, For: hash, Time: min(max(now.UnixMilli(), 1), lastTimestamp), Epoch: net.Epoch}
		timestamps = append(timestamps, signed.Sign(key, net.ID, timestamp))
	}
	return s.Merge(s.signedHere(timestamps...))
}

// signedHere returns a set to merge, of statements that the node itself has just signed.
func (s *Set) signedHere(statements ...signed.Message) *Set {
	entries, _ := Group(s.net, statements)
	own, err := Restore(s.net, s.id, entries)
	if err != nil {
		panic(err) // a node signs only what is within the format's limits
	}
	return own
}

// date sets r's times from the timestamps or, in format 1, from the times that the authors claim.
func (s *Set) date(r *Record) {
	if s.admitted.Format == statement.Format1 {
		if r.Certificate != nil {
			r.HandedOff = Claimed(r.Certificate.Time)
			r.ExpiresAt = later(r.HandedOff, r.Expires)
		}
		return
	}
	var handedOff, amended, lastSigned time.Time
	settled := r.edited
	for _, it := range s.frame().common {
		switch at := s.dateOf(it.hash); {
		case at.IsZero() || r.tooLate(it):
		case it.kind() == kindAmendment:
			amended = at
		case r.Certificate != nil && (handedOff.IsZero() || at.Before(handedOff)): // a later certificate does not move the handoff's time
			handedOff = at
		}
	}
	for receipt := range s.receipts.all() {
		at := s.dateOf(receipt.hash)
		if at.IsZero() {
			continue
		}
		for _, line := range r.signers[receipt.author] {
			recipient, signedAt := &r.Recipients[line], at
			if claimed := s.claimDate(recipient); claimed.After(at) {
				signedAt = claimed
			}
			recipient.Time = roundUp(signedAt)
			if !recipient.Revoked && signedAt.After(lastSigned) {
				lastSigned = signedAt
			}
			settled = latest(settled, signedAt)
		}
	}
	if handedOff.IsZero() {
		return
	}
	r.HandedOff = roundUp(handedOff)
	if r.ExpiresAt = later(r.HandedOff, r.Expires); amended.After(handedOff) {
		r.ExpiresAt = later(roundUp(amended), r.Expires)
	}
	r.granted = s.longestUncut(r)
	if r.allSigned() && !r.Cancelled {
		r.KeepFrom = settled.Truncate(resolution)
		if r.KeptUntil = later(lastSigned.Truncate(resolution), r.Keep); !r.ExpiresAt.IsZero() && r.ExpiresAt.Before(r.KeptUntil) {
			r.KeptUntil = r.ExpiresAt
		}
	}
}

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// claimDate returns a time by which the link had its owner. It is zero unless an honest node has timestamped the claim.
func (s *Set) claimDate(link *Recipient) time.Time {
	if link.Link == "" {
		return time.Time{}
	}
	return s.timestampedBy(slotOf(kindLinkClaim, link.ID, link.Owner[:]))
}

// timestampedBy returns a time by which an honest node had timestamped a claim, or zero. With only f+1 timestamps
// that may be a liar's time, so the other nodes add theirs if a reader asks.
func (s *Set) timestampedBy(claim digest.Hash) (first time.Time) {
	for in, timestamps := range s.timestampsOn(claim) {
		if faulty := s.size(in).Faulty; len(timestamps) > faulty && (first.IsZero() || timestamps[faulty].time < first.UnixMilli()) {
			first = time.UnixMilli(timestamps[faulty].time).UTC()
		}
	}
	return first
}

func roundUp(at time.Time) time.Time { return at.Add(resolution - 1).Truncate(resolution) }

// later returns the end of a period, or zero if it has no start or no length.
func later(start time.Time, period time.Duration) time.Time {
	if start.IsZero() || period == 0 {
		return time.Time{}
	}
	return start.Add(period)
}

// Claimed reads the time that an author put in its statement. That may be any
// number, so one that no date can show counts as none.
func Claimed(unixMilli int64) time.Time {
	if unixMilli <= 0 || unixMilli > lastTimestamp {
		return time.Time{}
	}
	return time.UnixMilli(unixMilli).UTC()
}
