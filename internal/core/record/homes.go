package record

import (
	"slices"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/statement"
)

// A key has one state on record, however many homes receive with it. So a receipt, or the end of one home's
// downloads, says that nobody fetches any more only while all of the key's progress has come from one home.

// elsewhere reports whether s has progress by the author of it from another home.
func (s *Set) elsewhere(it *item) bool {
	home, marked := it.home()
	return marked && slices.ContainsFunc(s.own.group(groupOf(it.author)), func(other *item) bool {
		theirs, marked := other.home()
		return marked && theirs != home
	})
}

// home gives all progress without a mark, as earlier releases signed it, one home. A step that verifies nothing is no download's, and has none.
func (it *item) home() (mark statement.HomeMark, ok bool) {
	progress, is := it.body.(statement.Progress)
	if own, marked := progress.Home(); marked {
		mark = own
	}
	return mark, is && progress.Verified != digest.Hash{}
}

// progressed returns b once it has learned of some progress at now. before is its set without that.
func (b Ballot) progressed(it *item, before *Set, now time.Duration) Ballot {
	unrevoked := b.Set.signsFor(it.author, func(line Recipient) bool { return !line.Revoked })
	b.ManyHomes = b.ManyHomes || unrevoked && (before.elsewhere(it) || b.Set.elsewhere(it))
	if b.ManyHomes && unrevoked || b.Set.signsFor(it.author, Recipient.fetching) {
		b.Fetched = now
	}
	return b
}

// Hear returns b once it has learned, from their author, of the progress among some checked entries that
// its set has no place for, since another command gave a higher number. It reports whether there was any.
func (b Ballot) Hear(author identity.ID, entries []Entry, now time.Duration) (_ Ballot, heard bool) {
	for _, e := range entries {
		if e.Statement.Kind != kindProgress || e.Statement.Author.ID() != author {
			continue
		}
		if it, err := parse(e); err == nil && !b.Set.holds(it) && !b.Set.wants(it) {
			b, heard = b.progressed(it, b.Set, now), true
		}
	}
	return b, heard
}
