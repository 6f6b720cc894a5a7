package record

import (
	"errors"
	"fmt"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

const (
	// MaxAttachmentBytes bounds an attachment. The most lot roots take 4 MiB.
	MaxAttachmentBytes = 8 << 20
	maxWrappedKeyBytes = 2 << 10
	maxReceipts        = 8192
	maxAddrBytes       = 300
)

var (
	// ErrShort means that a roll call credits some lot with too few copies.
	ErrShort = errors.New("too few copies")
	// ErrNoAttachment means that an attachment which a check needs is not at hand.
	ErrNoAttachment = errors.New("an attachment is missing")
)

// Uncredited is the error for a roll call that shows too few copies. It lists the relays whose receipts the node
// can't count, because they are not on its roster.
type Uncredited struct {
	Err    error
	Relays []identity.ID
}

func (u Uncredited) Error() string { return u.Err.Error() }
func (u Uncredited) Unwrap() error { return u.Err }

// Evidence is what a node has at hand to check a statement.
type Evidence struct {
	// Attachment returns the attachment with a hash, or nil.
	Attachment func(digest.Hash) []byte
	// Roster ranks the holders that the sender did not place.
	Roster *roster.Roster
	// Relay returns the entry of a relay whose receipt may count.
	Relay func(identity.ID) (roster.Relay, bool)
}

// CheckAttachments checks that m's attachments support what m says. rs must be the result of [ReplicaState.Vote]
// for m. The errors are [ErrShort], [ErrNoAttachment], or of class [fault.Integrity].
func (rs ReplicaState) CheckAttachments(m signed.Message, e Evidence) error {
	it, err := parse(Entry{Statement: m})
	if err != nil || rs.Set.holds(it) { // a quorum has checked it
		return err
	}
	for _, hash := range it.attachments() {
		if size := len(e.Attachment(hash)); size == 0 {
			return ErrNoAttachment
		} else if size > MaxAttachmentBytes || it.wrapsKeys() && size > maxWrappedKeyBytes {
			return fault.Integrity.Errorf("an attachment of %d bytes is too large for a %s statement", size, it.kind())
		}
	}
	a := rs.Set.admitted
	switch body := it.body.(type) {
	case statement.Recipients:
		for _, r := range body.Named {
			if err := a.CheckTicketBy(m.Author, r.ID, r.Ticket); err != nil {
				return err
			}
		}
	case statement.Appointment:
		err = a.CheckTicket(body.Deputy.ID, body.Deputy.Ticket)
	case statement.Seal:
		_, err = OpenLotRoots(a, body.Root, e.Attachment(body.LotRoots))
	case statement.Certificate:
		err = rs.checkCertificate(body, e)
	}
	return err
}

// OpenLotRoots checks a seal's attachment against its root. A patch's attachment has one more hash: see [Record.OpenSeal].
func OpenLotRoots(a *statement.Admitted, root digest.Hash, attachment []byte) ([]digest.Hash, error) {
	roots, err := digest.Split(attachment)
	if err != nil || len(roots) < a.Geometry.Lots() || len(roots) > a.Geometry.Lots()+1 || merkle.Root(a.ID, roots) != root {
		return nil, fault.Integrity.Errorf("the lot roots don't give the sealed root")
	}
	return roots[:a.Geometry.Lots()], nil
}

func (rs ReplicaState) checkCertificate(certificate statement.Certificate, e Evidence) error {
	for _, it := range rs.known() {
		seal, ok := it.body.(statement.Seal)
		if !ok || seal.Root != certificate.Root || e.Attachment(seal.LotRoots) == nil {
			continue
		}
		roots, err := OpenLotRoots(rs.Set.admitted, seal.Root, e.Attachment(seal.LotRoots))
		if err != nil {
			return err
		}
		roll, err := codec.Decode[custody.RollCall](e.Attachment(certificate.Receipts))
		if err != nil || roll.Nonce == (custody.Nonce{}) || len(roll.Receipts) > maxReceipts || len(roll.Placements) > len(roll.Receipts) {
			return fault.Integrity.Errorf("the roll call is malformed, has no nonce, or has over %d receipts", maxReceipts)
		}
		return rs.checkRollCall(roll, roots, e)
	}
	return ErrNoAttachment
}

func (rs ReplicaState) checkRollCall(roll custody.RollCall, roots []digest.Hash, e Evidence) error {
	a := rs.Set.admitted
	placed := map[identity.ID]delivery.LotSet{}
	for _, p := range roll.Placements {
		if err := p.Check(rs.Set.net.ID, a, p.Relay); err != nil {
			return err
		}
		placed[p.Relay] = p.Lots
	}
	var holdings []placement.Holding
	var unlisted []identity.ID
	relays := map[identity.ID]bool{}
	for _, receipt := range roll.Receipts {
		relay := receipt.Record.Author.ID()
		held, err := custody.Open(receipt.Record, rs.Set.net.ID, a.ID, len(roots))
		if err != nil {
			return err
		}
		if relays[relay] || len(receipt.Addr) > maxAddrBytes || held.Nonce != roll.Nonce || !held.Binds(roots) {
			return fault.Integrity.Errorf("the receipt of relay %s is repeated, stale, or for other lot roots", relay.Short())
		}
		relays[relay] = true
		if entry, ok := e.Relay(relay); ok {
			holdings = append(holdings, placement.Holding{Relay: entry, Lots: held.Lots, Placed: placed[relay]})
		} else {
			unlisted = append(unlisted, relay)
		}
	}
	counter := placement.NewCounter(rs.Set.Record().Placement(), e.Roster)
	counter.Share = min(max(roll.Share, 0), a.Geometry.Width())
	for lot, count := range counter.Count(holdings) {
		if count.Copies < a.Copies {
			return Uncredited{fmt.Errorf("%w: lot %d has %d of %d on the roster's relays", ErrShort, lot, count.Copies, a.Copies), unlisted}
		}
	}
	return nil
}

// Shared reports whether hash names lot roots or a roll call of the delivery.
func (r *Record) Shared(hash digest.Hash) bool { return slices.Contains(r.shared, hash) }

// MayFetch says why reader may not have the attachment with hash, or returns nil.
func (r *Record) MayFetch(reader identity.ID, hash digest.Hash) error {
	recipient, named := r.Recipient(reader)
	for _, line := range r.Lines(reader) {
		if hash == line.PackageKey || hash == line.ListingKey {
			recipient = line
		}
	}
	switch deputy, appointed := r.Deputy(reader); {
	case reader == r.Sender, appointed && (deputy.HasKey(hash) || r.Shared(hash)):
		return nil
	case !named || recipient.Signer() != reader:
		return errors.New("you are not a recipient")
	case recipient.Revoked: // even if the recipient is complete, since anyone who is named can sign a receipt
		return errors.New("the sender has revoked you")
	case r.Shared(hash):
		return nil
	case hash != recipient.PackageKey && hash != recipient.ListingKey:
		return errors.New("no such attachment is yours")
	case r.State == Cancelled && recipient.State != Complete && r.Declined:
		return errors.New("the maker of its upload link has cancelled it")
	case r.State == Cancelled && recipient.State != Complete:
		return errors.New("the sender has cancelled it")
	case r.lapsed && recipient.State != Complete:
		return errors.New("its time is up")
	case hash == recipient.PackageKey && !recipient.Collected:
		return errors.New("the package key is handed out only once you have signed for it")
	}
	return nil
}
