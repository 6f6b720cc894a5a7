package record

import (
	"slices"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// SliceOf returns reader if it may see at most a slice of s, and otherwise zero.
func (s *Set) SliceOf(reader identity.ID) identity.ID {
	if s.admitted == nil || s.admitted.Format == statement.Format1 || reader == s.admitted.Sender || s.net.Newest().IsRecordNode(reader) {
		return identity.ID{}
	}
	return reader
}

// IsFor reports whether r is as much of its record as a user is due.
func (r *Record) IsFor(user identity.ID) bool {
	return r.Slice == user || r.Slice == identity.ID{} && (user == r.Sender || r.Admitted.Format == statement.Format1)
}

// SeenBy returns what reader may see of s. For a recipient that is its slice: what
// concerns the whole delivery, and what concerns itself, its teams and its links.
// A slice is a valid set, and grows as s does.
func (s *Set) SeenBy(reader identity.ID) *Set {
	if !s.Readable(reader) {
		return NewSet(s.net, s.id)
	} else if s.SliceOf(reader) == (identity.ID{}) {
		return s
	}
	parts, slice := s.parts(), NewSet(s.net, s.id)
	for _, it := range append(parts.common, parts.of(reader)...) {
		slice.put(it)
	}
	for _, it := range s.items() {
		if stamp, ok := it.body.(statement.Stamp); ok && slice.stampable[stamp.For] {
			slice.put(it)
		}
	}
	return slice
}

// parts are a set's statements by whom they concern, without stamps and bids.
type parts struct {
	common  []*item
	about   map[identity.ID][]*item // by the key that is named
	teams   map[string][]identity.ID
	belongs map[identity.ID][]string
	links   map[identity.ID][]identity.ID // by owner
}

func (s *Set) parts() parts {
	p := parts{
		about: map[identity.ID][]*item{}, teams: map[string][]identity.ID{},
		belongs: map[identity.ID][]string{}, links: map[identity.ID][]identity.ID{},
	}
	for _, it := range s.items() {
		subject := it.author
		switch b := it.body.(type) {
		case statement.Stamp:
			continue
		case statement.Recipients:
			if subject = b.Named[0].ID; b.Team != "" && !slices.Contains(p.belongs[subject], b.Team) {
				p.teams[b.Team], p.belongs[subject] = append(p.teams[b.Team], subject), append(p.belongs[subject], b.Team)
			}
		case statement.Revoke:
			subject = b.Revoked[0]
		case statement.LinkClaim:
			if !b.Final {
				continue
			}
			subject, p.links[it.owner] = it.owner, append(p.links[it.owner], it.author)
		case statement.Collected, statement.Progress, statement.Failed, statement.Complete:
		default:
			p.common = append(p.common, it)
			continue
		}
		p.about[subject] = append(p.about[subject], it)
	}
	return p
}

// of returns the statements of reader's slice that are not common. Some may come twice.
func (p parts) of(reader identity.ID) []*item {
	items := slices.Clone(p.about[reader])
	for _, link := range p.links[reader] {
		items = append(items, p.ofLink(link)...)
	}
	for _, team := range p.belongs[reader] {
		for _, member := range p.teams[team] {
			for _, it := range p.about[member] { // but not what the member is to other houses
				if naming, ok := it.body.(statement.Recipients); it.kind() != kindLinkClaim && (!ok || naming.Team == team) {
					items = append(items, it)
				}
			}
		}
	}
	return items
}

// ofLink leaves out what a link's key does as the owner of other links, which the slice lacks.
func (p parts) ofLink(link identity.ID) []*item {
	person := slices.ContainsFunc(p.about[link], func(it *item) bool {
		naming, ok := it.body.(statement.Recipients)
		return ok && naming.Link == ""
	})
	return slices.DeleteFunc(slices.Clone(p.about[link]), func(it *item) bool {
		return it.kind() == kindLinkClaim || !person && !isProposed(it.kind())
	})
}

// SliceVersions returns [Set.Version] in parts, of which none changes with what its
// reader may not see: one for all recipients, which has the state, and one for each.
func (s *Set) SliceVersions(delivered bool) (common digest.Hash, own map[identity.ID]digest.Hash) {
	if s.admitted == nil || s.admitted.Format == statement.Format1 {
		return common, nil
	}
	sum := func(items []*item) digest.Hash {
		hashes := make([]digest.Hash, len(items))
		for i, it := range items {
			hashes[i] = it.hash
		}
		return digestOf(hashes)
	}
	parts, own := s.parts(), map[identity.ID]digest.Hash{}
	for reader := range s.named {
		if reader != s.admitted.Sender {
			own[reader] = sum(parts.of(reader))
		}
	}
	if common = sum(parts.common); delivered {
		common[0] = deliveredMark
	} else {
		common[0] = 0
	}
	return common, own
}

// deliveredMark is the first byte of a slice's version while the delivery is delivered.
const deliveredMark = 1

// SliceVersion joins the two parts from [Set.SliceVersions].
func SliceVersion(common, own digest.Hash) digest.Hash {
	version := digest.Sum("slice version", common[:], own[:])
	version[0] = common[0]
	return version
}

// HoldsAt reports whether r, which was read after a record had this version, is the latest
// whenever the record has that version again. A slice's version can come back, since
// its reader does not see the others who are added and sign.
func (r *Record) HoldsAt(version digest.Hash) bool {
	return r.Slice == identity.ID{} || (version[0] == deliveredMark) == (r.State == Delivered)
}

// Done reports whether a slice's own part is over, so that only others can keep
// the delivery from being [Delivered].
func (r *Record) Done() bool {
	return r.Certificate != nil && !slices.ContainsFunc(r.Recipients, Recipient.Pending)
}

// checkSlice reports whether s has only what a view of slice may show.
func (s *Set) checkSlice(slice identity.ID) error {
	if slice != (identity.ID{}) && (s.SliceOf(slice) != slice || s.SeenBy(slice).Len() != s.Len()) {
		return fault.Integrity.Errorf("a recipient's part of the record has statements that are no part of it")
	}
	return nil
}

// A hearsay is what a quorum's views say of a state that their slice does not add up to.
type hearsay struct {
	slice                     identity.ID
	views, checked            int
	delivered, checkedAndSaid int
}

func hear(views []signed.Message) (h hearsay) {
	for _, m := range views {
		v, _ := signed.Decode[View](m) // the caller has checked it
		h.slice, h.views = v.Slice, h.views+1
		if v.Delivered {
			h.delivered++
		}
		if v.Checked {
			h.checked++
		}
		if v.Delivered && v.Checked {
			h.checkedAndSaid++
		}
	}
	return h
}

// sure reports whether the delivery is delivered. A quorum holds each naming, so
// that takes more nodes than may lie or have missed one, or more than may lie of
// those that asked a quorum.
func (h hearsay) sure(net *network.Network) bool {
	return h.delivered > len(net.Records)-net.Quorum()+net.Faulty || h.checkedAndSaid > net.Faulty
}

// record returns what s adds up to, with the state that h gives a slice.
func (h hearsay) record(s *Set) *Record {
	r := s.Record()
	if r == nil || h.slice == (identity.ID{}) {
		return r
	}
	r.Slice, r.State = h.slice, r.state(r.Done() && h.sure(s.net))
	if r.State != Delivered {
		r.KeptUntil = time.Time{}
	}
	return r
}

// CheckSigned verifies each entry's own signature. A set skips that for a statement
// that it holds, which would tell whoever forges one that it is there.
func CheckSigned(net *network.Network, entries []Entry) error {
	for _, e := range entries {
		if err := e.Statement.Verify(net.ID); err != nil {
			return err
		}
	}
	return nil
}
