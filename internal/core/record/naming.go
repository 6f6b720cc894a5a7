package record

import (
	"cmp"
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// MaxHouseBytes bounds the name of a team or a link.
const MaxHouseBytes = 128

// withinLimits reports whether a naming is within the size limits, and does not mix the fields of a link with
// those of a team or a member.
func withinLimits(b statement.Recipients) bool {
	return len(b.Named) > 0 && len(b.Named) <= statement.MaxRecipients && len(b.Team) <= MaxHouseBytes &&
		len(b.Link) <= MaxHouseBytes && (b.Link == "" || b.Team == "" && b.Member == nil) && (b.Lapse == 0 || b.Lapse > 0 && b.Link != "")
}

// checkNames checks that the names in the item are those that the network gave.
func (s *Set) checkNames(it *item) error {
	switch b := it.body.(type) {
	case statement.Recipients:
		if s.admitted.Format == statement.Format1 {
			return nil
		} else if s.admitted.Requested() != nil { // From is then the link's name
			return s.checkMember(b.Member, b.Named[0].ID)
		}
		return cmp.Or(s.checkFrom(b.From), s.checkMember(b.Member, b.Named[0].ID))
	case statement.Appointment:
		return cmp.Or(s.checkFrom(b.From), s.checkMember(b.Member, b.Deputy.ID))
	case statement.LinkClaim:
		return cmp.Or(fault.Integrity.Wrap(b.Owner.Check()), s.checkMember(b.Member, b.OwnerID()))
	}
	return nil
}

func (s *Set) checkFrom(name network.Name) error {
	invite, err := signed.Decode[network.Invite](s.admitted.Member.Invite)
	return cmp.Or(err, invite.CheckName(name))
}

func (s *Set) checkMember(m *network.Membership, id identity.ID) error {
	if m == nil {
		return nil
	}
	_, err := m.Check(s.net, id, network.User)
	return err
}

func nameIn(m *network.Membership) string {
	if m == nil {
		return ""
	}
	return m.Name.Text
}

// Signer returns who signs for the recipient. For a link that is its owner, or zero.
func (r Recipient) Signer() identity.ID {
	if r.Link != "" {
		return r.Owner
	}
	return r.ID
}

// Lines returns id's own line, and the lines of the links that id owns.
func (r *Record) Lines(id identity.ID) (lines []Recipient) {
	for _, recipient := range r.Recipients {
		if recipient.ID == id || recipient.Owner == id && id != (identity.ID{}) {
			lines = append(lines, recipient)
		}
	}
	return lines
}

// Line returns the recipient that is named by key itself, whatever links key owns.
func (r *Record) Line(key identity.ID) (Recipient, bool) {
	at, named := r.index[key]
	if !named {
		return Recipient{}, false
	}
	return r.Recipients[at], true
}

// Recipient returns the first of [Record.Lines] that is not revoked, or else the
// first. It reports false if id was never named.
func (r *Record) Recipient(id identity.ID) (Recipient, bool) {
	lines := r.Lines(id)
	if len(lines) == 0 {
		return Recipient{}, false
	}
	return lines[max(slices.IndexFunc(lines, func(line Recipient) bool { return !line.Revoked }), 0)], true
}

// foldOwners gives each link its owner, and notes whose statements count for whom.
func (r *Record) foldOwners(items []*item) {
	for _, it := range items {
		claim, ok := it.body.(statement.LinkClaim)
		if at, named := r.index[it.author]; ok && claim.Final && named && r.Recipients[at].Link != "" && r.Recipients[at].Owner == (identity.ID{}) {
			r.Recipients[at].Owner, r.Recipients[at].Member, r.Recipients[at].Browser = it.owner, nameIn(claim.Member), claim.Browser
		}
	}
	r.signers = make(map[identity.ID][]int, len(r.Recipients))
	for at, recipient := range r.Recipients {
		r.signers[recipient.Signer()] = append(r.signers[recipient.Signer()], at)
	}
}
