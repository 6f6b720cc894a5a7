package record

import (
	"fmt"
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
	if !s.hasSliceFor(reader) || s.Appointed(reader) {
		return identity.ID{}
	}
	return reader
}

func (s *Set) hasSliceFor(reader identity.ID) bool {
	return s.admitted != nil && s.admitted.Format != statement.Format1 && reader != s.admitted.Sender && !s.net.Newest().IsRecordNode(reader)
}

// IsFor reports whether r is exactly the part of its record that user is entitled to see.
func (r *Record) IsFor(user identity.ID) bool {
	return r.Slice == user || r.Slice == identity.ID{} && (user == r.Sender || r.Appointed(user) || r.Admitted.Format == statement.Format1)
}

// SeenBy returns what reader may see of s. For a recipient that is its slice: what
// concerns the whole delivery, and what concerns itself, its teams and its links.
// A slice is a valid set.
func (s *Set) SeenBy(reader identity.ID) *Set {
	if s.Readable(reader) && s.SliceOf(reader) == (identity.ID{}) {
		return s
	}
	return s.SeenAsRecipient(reader)
}

// SeenAsRecipient returns reader's slice even if s appoints her, as is right for a former deputy.
func (s *Set) SeenAsRecipient(reader identity.ID) *Set {
	return s.seenBy(reader, s.frame().sameGeneration)
}

// seenBy returns reader's slice. Of all who were ever named for reader's team, the slice shows those for whom
// fellows returns true.
func (s *Set) seenBy(reader identity.ID, fellows fellowship) *Set {
	if !s.Readable(reader) || s.OnlyAppointed(reader) {
		return NewSet(s.net, s.id)
	}
	slice := NewSet(s.net, s.id)
	for _, it := range s.withTimestamps(s.withAppointments(slices.Concat(s.frame().common, s.sliceOf(reader, fellows)))) {
		slice.put(it)
	}
	return slice
}

// withTimestamps returns items, followed by the timestamps on them.
func (s *Set) withTimestamps(items []*item) []*item {
	all := slices.Clip(items)
	for _, it := range items {
		if dated, ok := it.timestampedAs(); ok {
			all = append(all, s.timestamps.group(dated)...)
		}
	}
	return all
}

// parts index an outline's statements by whom they concern.
type parts struct {
	common       []*item
	about        map[identity.ID][]*item // by the key that is named
	members      map[string][]identity.ID
	belongs      map[identity.ID][]string
	generations  map[seat][]int // see [teamGenerations]
	generationOf map[*item]int
	links        map[identity.ID][]identity.ID // by owner
	owners       map[identity.ID][]identity.ID // by link

	appointments map[identity.ID][]*item // by deputy
}

func partsOf(items []*item) parts {
	p := parts{
		about: map[identity.ID][]*item{}, members: map[string][]identity.ID{}, belongs: map[identity.ID][]string{},
		links: map[identity.ID][]identity.ID{}, owners: map[identity.ID][]identity.ID{}, appointments: map[identity.ID][]*item{},
	}
	p.generations, p.generationOf = teamGenerations(items)
	for _, it := range items {
		var subject identity.ID
		switch b := it.body.(type) {
		case statement.Recipients:
			if subject = b.Named[0].ID; b.Team != "" && !slices.Contains(p.belongs[subject], b.Team) {
				p.members[b.Team], p.belongs[subject] = append(p.members[b.Team], subject), append(p.belongs[subject], b.Team)
			}
		case statement.Revoke:
			subject = b.Revoked[0]
		case statement.LinkClaim:
			subject, p.links[it.owner], p.owners[it.author] = it.owner, append(p.links[it.owner], it.author), append(p.owners[it.author], it.owner)
		case statement.Appointment:
			p.appointments[b.Deputy.ID] = append(p.appointments[b.Deputy.ID], it)
			continue
		default:
			p.common = append(p.common, it)
			continue
		}
		p.about[subject] = append(p.about[subject], it)
	}
	return p
}

// onlyTeam returns a string that identifies key's team and its generations, if key has no other role in the
// delivery. Otherwise it returns "". All keys with the same string have the same slice.
func (p *parts) onlyTeam(key identity.ID) string {
	otherwise := slices.ContainsFunc(p.about[key], func(it *item) bool {
		naming, ok := it.body.(statement.Recipients)
		return ok && naming.Team == ""
	})
	if otherwise || len(p.belongs[key]) != 1 || len(p.links[key]) > 0 {
		return ""
	}
	return fmt.Sprint(p.generations[seat{p.belongs[key][0], key}], p.belongs[key][0])
}

// sliceOf returns the statements of reader's slice that are not common, without timestamps. Some may come twice.
func (s *Set) sliceOf(reader identity.ID, fellows fellowship) []*item {
	p := s.frame()
	items := slices.Concat(p.about[reader], s.signedBy(reader))
	// others adds the namings of key that fit, but nothing about the links that key owns.
	others := func(key identity.ID, fits func(*item) bool) {
		person := false
		for _, it := range p.about[key] {
			naming, isNaming := it.body.(statement.Recipients)
			if it.kind() == kindRevoke || isNaming && fits(it) {
				items, person = append(items, it), person || isNaming && naming.Link == ""
			}
		}
		if person {
			items = append(items, s.signedBy(key)...)
		}
	}
	for _, link := range p.links[reader] {
		others(link, func(*item) bool { return true })
	}
	for _, team := range p.belongs[reader] {
		fits := func(it *item) bool {
			naming, isNaming := it.body.(statement.Recipients)
			return isNaming && naming.Team == team && fellows(seat{team, reader}, it)
		}
		for _, member := range p.members[team] {
			if slices.ContainsFunc(p.about[member], fits) {
				others(member, fits)
			}
		}
	}
	return items
}

func (s *Set) signedBy(key identity.ID) []*item {
	return slices.DeleteFunc(s.own.group(groupOf(key)), (*item).isBid)
}

// readersOf returns the readers whose slices of s may differ from their slices of older.
func (s *Set) readersOf(older *Set) map[identity.ID]bool {
	if !s.SameOutline(older) {
		return s.outline.named
	}
	p, readers := s.frame(), map[identity.ID]bool{}
	for signer := range s.signersSince(older) {
		sharing := append([]identity.ID{signer}, p.owners[signer]...)
		for _, team := range p.belongs[signer] {
			sharing = append(sharing, p.members[team]...)
		}
		for _, reader := range sharing {
			if s.outline.named[reader] {
				readers[reader] = true
			}
		}
	}
	return readers
}

// signersSince returns the keys that have new statements since older, or new timestamps on their receipts or claims.
func (s *Set) signersSince(older *Set) map[identity.ID]bool {
	signers := map[identity.ID]bool{}
	for it := range s.own.since(&older.own) {
		signers[it.author] = true
	}
	for it := range s.timestamps.since(&older.timestamps) {
		dated := it.body.(statement.Timestamp).For
		if receipts := s.receipts.group(dated); receipts != nil {
			signers[receipts[0].author] = true
		} else if claim := s.outline.get(dated, dated); claim != nil && claim.kind() == kindLinkClaim {
			signers[claim.owner] = true
		}
	}
	return signers
}

// SliceVersions returns the versions of the slices, as [Set.Sum] does for the whole set. A version has two parts,
// and neither depends on anything that its reader may not see. common is the same for all recipients, and includes
// the state. own has a part for each recipient whose slice may have changed since older, and is nil if the set has
// no slices.
func (s *Set) SliceVersions(older *Set, delivered bool) (common digest.Hash, own map[identity.ID]digest.Hash) {
	if s.admitted == nil || s.admitted.Format == statement.Format1 {
		return common, nil
	}
	sum := func(items []*item) digest.Hash {
		var hashes []digest.Hash
		for _, it := range s.withTimestamps(items) {
			hashes = append(hashes, it.hash)
		}
		return digestOf(hashes)
	}
	own, teams := map[identity.ID]digest.Hash{}, map[string]digest.Hash{}
	for reader := range s.readersOf(older) {
		team := s.frame().onlyTeam(reader)
		version, known := teams[team]
		if !known || team == "" {
			version = sum(s.sliceOf(reader, s.frame().sameGeneration))
		}
		teams[team], own[reader] = version, version
	}
	delete(own, s.admitted.Sender)
	for deputy := range s.outline.deputies {
		delete(own, deputy)
	}
	return withState(sum(s.frame().common), delivered), own
}

// VersionAsRecipient returns the version of [Set.SeenAsRecipient].
func (s *Set) VersionAsRecipient(reader identity.ID) digest.Hash {
	return SliceVersion(withState(digest.Hash{}, s.Summary().State == Delivered), s.SeenAsRecipient(reader).Sum())
}

func withState(common digest.Hash, delivered bool) digest.Hash {
	if common[0] = 0; delivered {
		common[0] = deliveredMark
	}
	return common
}

// deliveredMark is the first byte of a slice's version while the delivery is delivered.
const deliveredMark = 1

// SliceVersion joins the two parts from [Set.SliceVersions].
func SliceVersion(common, own digest.Hash) digest.Hash {
	version := digest.Sum("slice version", common[:], own[:])
	version[0] = common[0]
	return version
}

// HoldsAt reports whether r can be cached under version, which the record had before r was read. A slice can
// return to an earlier version, since its reader does not see other recipients being added and signing.
func (r *Record) HoldsAt(version digest.Hash) bool {
	return r.Slice == identity.ID{} || (version[0] == deliveredMark) == (r.State == Delivered)
}

// Done reports whether no recipient in the slice is pending after the handoff, so that only other recipients can
// keep the delivery from being [Delivered].
func (r *Record) Done() bool {
	return r.Certificate != nil && !slices.ContainsFunc(r.Recipients, Recipient.Pending)
}

// checkSlice checks that s has only what a view of slice may show. It allows everyone who was ever named for the
// reader's team, because older proofs show them all, and so may a node that lacks a revocation.
func (s *Set) checkSlice(slice identity.ID) error {
	anyGeneration := func(seat, *item) bool { return true }
	if slice != (identity.ID{}) && (!s.hasSliceFor(slice) || s.seenBy(slice, anyGeneration).Len() != s.Len()) {
		return fault.Integrity.Errorf("a recipient's part of the record has statements that are no part of it")
	}
	return nil
}

// An unverifiedState counts what a quorum's views claim about the state of the whole delivery, which the reader of
// a slice can't compute.
type unverifiedState struct {
	slice                     identity.ID
	views, checked            int
	delivered, checkedAndSaid int
}

func unverifiedStateOf(views []signed.Message) (h unverifiedState) {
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

// sure reports whether the views prove that the delivery is delivered. Only a quorum is sure to hold each naming,
// so more nodes must say so than may lie or have missed a naming. Of nodes that asked a quorum first, f+1 are
// enough.
func (h unverifiedState) sure(net *network.Network) bool {
	return h.delivered >= net.Size().Witnesses() || h.checkedAndSaid > net.Faulty
}

// record returns the record that is computed from s, with the state that h gives a slice.
func (h unverifiedState) record(s *Set) *Record {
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

// CheckSigned verifies each entry's own signature. A set skips that check for a statement that it already holds,
// which would let a forger find out that the statement is on record.
func CheckSigned(net *network.Network, entries []Entry) error {
	for _, e := range entries {
		if err := e.Statement.Verify(net.ID); err != nil {
			return err
		}
	}
	return nil
}
