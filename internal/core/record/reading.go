package record

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/epoch"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// A Reading gathers the record nodes' replies to one nonce into an [Answer].
// It is not safe for concurrent use.
type Reading struct {
	nonce    custody.Nonce
	reader   identity.ID // zero for a reader who sees every record whole
	former   bool        // see [Reading.AsFormerDeputy]
	union    *Set
	trusted  *Set
	verified map[digest.Hash]Entry // includes the entries that the union has superseded
	views    []heldView
	stored   []signed.Message
}

type heldView struct {
	view signed.Message
	held map[digest.Hash]bool
}

// NewReading starts a read.
func NewReading(net *network.Network, id delivery.ID, nonce custody.Nonce) *Reading {
	empty := NewSet(net, id)
	return &Reading{nonce: nonce, union: empty, trusted: empty, verified: map[digest.Hash]Entry{}}
}

// Trust lets r skip the signature checks of the entries that set holds. Those entries still count only if a view shows them.
func (r *Reading) Trust(set *Set) { r.trusted = set }

// For makes r accept only the views that reader is entitled to. For a recipient, that is its slice.
func (r *Reading) For(reader identity.ID) { r.reader = reader }

// ErrFormerDeputy is the error of a view that shows a deputy only her slice as a recipient.
var ErrFormerDeputy = errors.New("it takes you for no deputy of the sender")

// AsFormerDeputy makes r accept only slices, even if they appoint its reader. A quorum's views must be either all
// slices or all whole.
func (r *Reading) AsFormerDeputy() { r.former = true }

func (r *Reading) sliceOf(union *Set) identity.ID {
	if r.former && union.Len() > 0 { // a node that has missed her naming shows her nothing
		return r.reader
	}
	return union.SliceOf(r.reader)
}

// AddView adds one node's reply. After an error r is unchanged, so a node that withholds or invents a statement
// only gets its own reply ignored.
func (r *Reading) AddView(node identity.ID, view signed.Message, entries []Entry) error {
	hashes := hashesOf(entries)
	held := make(map[digest.Hash]bool, len(hashes))
	for _, hash := range hashes {
		held[hash] = true
	}
	next := r.startingWith(held)
	var fresh []Entry
	for i, hash := range hashes {
		if _, known := next.verified[hash]; !known {
			fresh = append(fresh, entries[i])
		}
	}
	err := next.add(fresh, func(union *Set) error {
		due := View{Delivery: union.id, Nonce: r.nonce, Digest: digestOf(hashes), Epoch: union.net.Epoch}
		if len(entries) > 0 {
			due = due.as(r.sliceOf(union), view)
		}
		if !r.former && union.Appointed(r.reader) && unverifiedStateOf([]signed.Message{view}).slice == r.reader {
			return ErrFormerDeputy
		}
		return CheckVote(union.net, view, node, due)
	})
	if err != nil {
		return err
	}
	r.union, r.verified, r.views = next.union, next.verified, append(r.views, heldView{view, held})
	return nil
}

// startingWith returns the reading to which a view is added. If the first view holds all of a large trusted set, that
// is a reading which starts from the set, so that only the rest need be parsed.
func (r *Reading) startingWith(held map[digest.Hash]bool) *Reading {
	if r.union.Len() > 0 || !r.trusted.Large() || r.trusted.net != r.union.net ||
		slices.ContainsFunc(r.trusted.items(), func(it *item) bool { return !held[it.hash] }) {
		return r
	}
	next := *r
	next.union, next.verified = r.trusted, make(map[digest.Hash]Entry, len(held))
	for _, it := range r.trusted.items() {
		next.verified[it.hash] = it.Entry
	}
	return &next
}

// add adds fresh to the union, unless check rejects the result.
func (r *Reading) add(fresh []Entry, check func(*Set) error) error {
	union, items, err := r.union.add(fresh, func(*item) bool { return false }, r.trusted)
	if err != nil {
		return err
	}
	if err := cmp.Or(check(union), union.checkSlice(r.sliceOf(union))); err != nil {
		return err
	}
	for _, it := range items {
		r.verified[it.hash] = it.Entry
	}
	r.union = union
	return nil
}

// AddTimestamps adds the timestamps that a node returned after it stored the [Set.Undated] statements. After a
// quorum's timestamps, nothing is undated.
func (r *Reading) AddTimestamps(node identity.ID, timestamps []Entry) error {
	timestamps = slices.DeleteFunc(slices.Clone(timestamps), func(e Entry) bool { return !IsTimestamp(e) })
	if err := r.add(timestamps, func(*Set) error { return nil }); err != nil {
		return err
	}
	if len(r.union.Undated(node)) > 0 {
		return errors.New("it withholds its stamp")
	}
	return nil
}

// Union returns the merged sets.
func (r *Reading) Union() *Set { return r.union }

func (r *Reading) unverifiedState() unverifiedState {
	views := make([]signed.Message, len(r.views))
	for i, v := range r.views {
		views[i] = v.view
	}
	return unverifiedStateOf(views)
}

// Record returns the record that is computed from the union, or nil if it is empty.
func (r *Reading) Record() *Record { return r.unverifiedState().record(r.union) }

// Doubts reports whether the views of a slice leave it unclear if the whole delivery is delivered. Views that are
// [View.Checked] never do.
func (r *Reading) Doubts() bool {
	h := r.unverifiedState()
	return h.delivered > 0 && !h.sure(r.union.net) && h.checked < h.views && r.union.Record().Done()
}

// Straddles reports whether the release may have come during the read, so that the union lacks the statements that
// led to it. A read that begins after the release was seen lacks nothing.
func (r *Reading) Straddles() bool {
	held := make([]map[digest.Hash]bool, len(r.views))
	for i, v := range r.views {
		held[i] = v.held
	}
	return r.union.straddles(held)
}

// Blind reports whether some node showed nothing of a record that exists, or showed a deputy only a slice. Such a
// node may not know the reader yet, and so may have more than it showed.
func (r *Reading) Blind() bool {
	return r.union.Len() > 0 && slices.ContainsFunc(r.views, func(v heldView) bool {
		return len(v.held) == 0 || r.union.Appointed(r.reader) && unverifiedStateOf([]signed.Message{v.view}).slice == r.reader
	})
}

// Heard reports whether r has taken node's view.
func (r *Reading) Heard(node identity.ID) bool {
	return slices.ContainsFunc(r.views, func(v heldView) bool { return v.view.Author.ID() == node })
}

// Whole reports whether node's view already held all that was read.
func (r *Reading) Whole(node identity.ID) bool {
	return slices.ContainsFunc(r.views, func(v heldView) bool {
		return v.view.Author.ID() == node && len(v.held) == len(r.verified)
	})
}

// AddStored adds the verified [Stored] of a node whose view lacked part of the union.
func (r *Reading) AddStored(m signed.Message) { r.stored = append(r.stored, m) }

// Answer returns the outcome and its record, which is nil if there is none. The caller must have added a quorum of
// views, and made sure that a quorum has the union.
func (r *Reading) Answer() (*Answer, *Record) {
	hashes := slices.SortedFunc(maps.Keys(r.verified), digest.Compare)
	a := &Answer{Network: r.union.net.ID, Delivery: r.union.id, Nonce: r.nonce, Stored: r.stored, Chain: r.union.net.EpochCertificates(epoch.First)}
	for _, hash := range hashes {
		a.Entries = append(a.Entries, r.verified[hash])
	}
	for _, v := range r.views {
		a.Views = append(a.Views, SignedView{View: v.view, Holds: bitmap(hashes, v.held)})
	}
	return a, a.record(r.union)
}
