package record

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// MaxEntries bounds one list of entries from a peer. No more fit in a proof, since
// each has an author and a signature.
const MaxEntries = MaxProofBytes / 128

// A Set is the verified entries of one delivery. It never changes, so it is
// safe for concurrent use. Sets merge in any order to the same result.
type Set struct {
	net      *network.Network
	id       delivery.ID
	admitted *statement.Admitted // nil while the set is empty
	maker    maker
	bytes    int

	outline    *outline
	own        table // recipients' statements and links' bids, by their authors
	timestamps table // grouped by the statement that they date
	receipts   table // the receipts that are also in own, by their hashes

	items func() []*item // in the order of compareItems
	brief func() []*item // those of them that [Set.Brief] has
	tally atomic.Pointer[tally]
}

// NewSet returns the empty set of a delivery.
func NewSet(net *network.Network, id delivery.ID) *Set {
	empty := Set{net: net, id: id, outline: &outline{}}
	return empty.draft()
}

// draft returns a copy of s that the caller may add to, until anything is computed from the copy.
func (s *Set) draft() *Set {
	d := &Set{
		net: s.net, id: s.id, admitted: s.admitted, maker: new(byte), bytes: s.bytes,
		outline: s.outline, own: s.own, timestamps: s.timestamps, receipts: s.receipts,
	}
	d.items = sync.OnceValue(func() []*item { return d.since(&Set{outline: &outline{}}) })
	d.brief = sync.OnceValue(d.briefItems)
	d.tally.Store(s.tally.Load())
	return d
}

func (s *Set) tables() []*table { return []*table{&s.outline.table, &s.own, &s.timestamps} }

// since returns the items that s has and older lacks, in the order of compareItems.
func (s *Set) since(older *Set) (items []*item) {
	old := older.tables()
	for i, t := range s.tables() {
		items = slices.AppendSeq(items, t.since(old[i]))
	}
	slices.SortFunc(items, compareItems)
	return items
}

func groupOf(author identity.ID) digest.Hash { return digest.Hash(author) }

// home returns the table in which the item belongs, and its group there.
func (s *Set) home(it *item) (*table, digest.Hash) {
	switch b := it.body.(type) {
	case statement.Timestamp:
		return &s.timestamps, b.For
	case statement.Collected, statement.Progress, statement.Failed, statement.Complete:
		return &s.own, groupOf(it.author)
	}
	if it.isBid() {
		return &s.own, groupOf(it.author)
	}
	return &s.outline.table, it.slot
}

// rival returns what s has in the item's slot, or nil.
func (s *Set) rival(it *item) *item {
	t, group := s.home(it)
	return t.get(group, it.slot)
}

// Restore rebuilds a set from its own [Set.Entries], and checks no signature.
func Restore(net *network.Network, id delivery.ID, entries []Entry) (*Set, error) {
	s := NewSet(net, id)
	for _, e := range entries {
		it, err := parse(e)
		if err != nil {
			return nil, err
		}
		s.put(it)
	}
	return s, nil
}

// Add returns s with entries, given in any order. If one of them is invalid it
// returns an error of class [fault.Integrity], or [ErrContext].
func (s *Set) Add(entries ...Entry) (*Set, error) {
	added, _, err := s.add(entries, s.holds, s)
	return added, err
}

// add is like [Set.Add], and also returns the items that it verified. It skips the items for which known returns
// true. Items that trusted holds are taken from there, with no signature check.
func (s *Set) add(entries []Entry, known func(*item) bool, trusted *Set) (*Set, []*item, error) {
	if len(entries) > MaxEntries {
		return nil, nil, fault.Integrity.Errorf("%d statements; the limit is %d", len(entries), MaxEntries)
	}
	var fresh []*item
	for _, e := range entries {
		it, err := parse(e)
		if err != nil {
			return nil, nil, err
		}
		if known(it) {
			continue
		}
		if trusted.holds(it) {
			it.Entry, it.vouched = trusted.rival(it).Entry, true
		}
		fresh = append(fresh, it)
	}
	if len(fresh) == 0 {
		return s, nil, nil
	}
	slices.SortFunc(fresh, compareItems)
	fresh = slices.CompactFunc(fresh, func(a, b *item) bool { return a.hash == b.hash })
	d := s.draft()
	for _, it := range fresh {
		if err := cmp.Or(d.checkStatement(it), d.checkEffect(it)); err != nil {
			return nil, nil, err
		}
		d.put(it)
	}
	return d, fresh, nil
}

func (s *Set) holds(it *item) bool {
	held := s.rival(it)
	return held != nil && held.hash == it.hash
}

func (s *Set) wants(it *item) bool {
	held := s.rival(it)
	return held == nil || it.outranks(held)
}

func (s *Set) put(it *item) {
	if held := s.rival(it); held != nil && !it.outranks(held) {
		return
	} else if held != nil {
		s.bytes -= Bytes([]Entry{held.Entry})
	}
	s.bytes += Bytes([]Entry{it.Entry})
	if t, group := s.home(it); t == &s.outline.table {
		s.outline = s.outline.draft(s.maker)
		s.outline.add(it)
	} else {
		t.put(s.maker, group, it)
	}
	switch b := it.body.(type) {
	case statement.Offer:
		s.admitted = statement.Grant{Offer: it.Statement, Votes: []signed.Message(it.Votes)}.Trust(s.net, b)
	case statement.Complete:
		s.receipts.put(s.maker, it.hash, it)
	}
}

// checkStatement checks the item's signature, and that its author may make such a statement.
func (s *Set) checkStatement(it *item) error {
	if it.delivery != s.id {
		return fault.Integrity.Errorf("a %s statement is about another delivery than %s", it.kind(), s.id.Short())
	}
	if it.kind() == kindOffer && it.vouched {
		return nil
	} else if it.kind() == kindOffer {
		_, _, err := OpenOffer(s.net, it.Statement)
		return err
	}
	if s.admitted == nil {
		return fmt.Errorf("%w: the offer", ErrContext)
	}
	if err := s.checkFormat(it); err != nil {
		return err
	}
	switch {
	case isProposed(it.kind()) || it.kind() == kindCancel:
		if err := s.checkEditor(it); err != nil {
			return err
		}
	case it.kind() == kindExpiry && !s.outline.lent:
		return fmt.Errorf("%w: the loan", ErrContext)
	case it.kind() == kindRelease || it.kind() == kindExpiry || it.kind() == kindTimestamp:
		if voters, err := s.admitted.Voters(s.net, it.epoch); err != nil {
			return err
		} else if !voters.IsRecordNode(it.author) {
			return fault.Integrity.Errorf("only a record node may sign a %s statement", it.kind())
		}
	case it.kind() == kindLinkClaim && s.outline.links[it.author]:
	case it.kind() == kindLinkClaim || !s.outline.named[it.author]:
		return fmt.Errorf("%w: %s as a recipient", ErrContext, it.author.Short())
	}
	if timestamp, ok := it.body.(statement.Timestamp); ok && !s.outline.timestampable[timestamp.For] && s.receipts.group(timestamp.For) == nil {
		return fmt.Errorf("%w: what a stamp dates", ErrContext)
	}
	if complete, ok := it.body.(statement.Complete); ok && !s.outline.roots[complete.Root] {
		if len(s.outline.roots) == 0 {
			return fmt.Errorf("%w: the seal", ErrContext)
		}
		return fault.Integrity.Errorf("a completion names another root than the sealed one")
	}
	if it.vouched {
		return nil
	}
	return cmp.Or(s.checkKey(it), it.Statement.Verify(s.net.ID), s.checkRequested(it), s.checkNames(it))
}

func (s *Set) checkEffect(it *item) error {
	if it.vouched {
		return nil
	}
	if NeedsVotes(it.kind()) {
		return s.checkQuorum(it)
	}
	if len(it.Votes) > 0 {
		return fault.Integrity.Errorf("a %s statement takes no votes", it.kind())
	}
	return nil
}

// OpenOffer verifies an offer, and returns it with the invite of its sender.
func OpenOffer(net *network.Network, m signed.Message) (statement.Offer, network.Issued, error) {
	offer, err := statement.OpenOffer(m, net)
	if err != nil {
		return offer, network.Issued{}, fault.Integrity.Wrap(err)
	}
	if offer.Requested() != nil {
		invite, err := checkLinkUse(net, offer, m.Author.ID())
		return offer, invite, err
	}
	invite, err := offer.Member.Check(net, m.Author.ID(), network.User)
	return offer, invite, err
}

// Merge returns the union of two sets of one delivery: s itself if other adds nothing.
func (s *Set) Merge(other *Set) *Set {
	if s.Len() == 0 && other.Len() > 0 && s.net == other.net && s.id == other.id {
		return other
	}
	merged := s
	for _, it := range other.since(s) {
		if merged.wants(it) {
			if merged == s {
				merged = s.draft()
			}
			merged.put(it)
		}
	}
	return merged
}

// Since returns the entries that s has and older lacks, by their slots. An
// entry replaces any earlier one of its slot.
func (s *Set) Since(older *Set) map[digest.Hash]Entry {
	news := map[digest.Hash]Entry{}
	for _, it := range s.since(older) {
		news[it.slot] = it.Entry
	}
	return news
}

// Attachments returns the hashes of the attachments of the entries that s has and older lacks.
func (s *Set) Attachments(older *Set) (hashes []digest.Hash) {
	for it := range s.outline.since(&older.outline.table) {
		hashes = append(hashes, it.attachments()...)
	}
	return hashes
}

// ID returns the set's delivery.
func (s *Set) ID() delivery.ID { return s.id }

// Admitted returns the checked offer, or nil if the set is empty.
func (s *Set) Admitted() *statement.Admitted { return s.admitted }

// Len returns the number of entries.
func (s *Set) Len() int { return s.outline.size + s.own.size + s.timestamps.size }

// Bytes is [Bytes] of the set's entries.
func (s *Set) Bytes() int { return s.bytes }

// Entries returns the entries, each after those that it depends on.
func (s *Set) Entries() []Entry { return entriesIn(s.items()) }

func entriesIn(items []*item) []Entry {
	entries := make([]Entry, len(items))
	for i, it := range items {
		entries[i] = it.Entry
	}
	return entries
}

// Digest returns a hash of a list of entries that does not depend on their order.
func Digest(entries []Entry) digest.Hash { return digestOf(hashesOf(entries)) }

func hashesOf(entries []Entry) []digest.Hash {
	hashes := make([]digest.Hash, len(entries))
	for i, e := range entries {
		hashes[i] = e.Statement.Hash()
	}
	return hashes
}

func digestOf(hashes []digest.Hash) digest.Hash {
	slices.SortFunc(hashes, digest.Compare)
	return digest.Sum("record", digest.Join(slices.Compact(hashes)))
}

// Parties returns the sender and everyone whom it has named or appointed or who owns a link, revoked or not.
func (s *Set) Parties() []identity.ID {
	if s.admitted == nil {
		return nil
	}
	parties := slices.SortedFunc(maps.Keys(s.outline.named), identity.Compare)
	for _, deputy := range slices.SortedFunc(maps.Keys(s.outline.deputies), identity.Compare) {
		if s.OnlyAppointed(deputy) {
			parties = append(parties, deputy)
		}
	}
	return append(parties, s.admitted.Sender)
}

// Readable reports whether there is a record, and reader may see it.
func (s *Set) Readable(reader identity.ID) bool {
	return s.admitted != nil && (reader == s.admitted.Sender || s.outline.named[reader] || s.Appointed(reader) || s.net.Newest().IsRecordNode(reader))
}
