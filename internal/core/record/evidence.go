package record

import (
	"errors"
	"fmt"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/placement"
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

// Evidence is what a node has at hand to check a statement.
type Evidence struct {
	// Attachment returns the attachment with a hash, or nil.
	Attachment func(digest.Hash) []byte
	// Volunteer returns who runs a relay, or "" for one that is not on the roster.
	Volunteer func(identity.ID) string
}

// CheckAttachments reports whether m's attachments bear it out. b is what
// [Ballot.Vote] returned for m. Its errors are [ErrShort], [ErrNoAttachment],
// or of class [fault.Integrity].
func (b Ballot) CheckAttachments(m signed.Message, e Evidence) error {
	it, err := parse(Entry{Statement: m})
	if err != nil || b.Set.holds(it) { // a quorum has checked it
		return err
	}
	for _, hash := range it.attachments() {
		if size := len(e.Attachment(hash)); size == 0 {
			return ErrNoAttachment
		} else if size > MaxAttachmentBytes || it.kind() == kindRecipients && size > maxWrappedKeyBytes {
			return fault.Integrity.Errorf("an attachment of %d bytes is too large for a %s statement", size, it.kind())
		}
	}
	a := b.Set.admitted
	switch body := it.body.(type) {
	case statement.Recipients:
		for _, r := range body.Named {
			if err := a.CheckTicket(r.ID, r.Ticket); err != nil {
				return err
			}
		}
	case statement.Seal:
		_, err = OpenLotRoots(a, body.Root, e.Attachment(body.LotRoots))
	case statement.Certificate:
		err = b.checkCertificate(body, e)
	}
	return err
}

// OpenLotRoots checks a seal's attachment against its root.
func OpenLotRoots(a *statement.Admitted, root digest.Hash, attachment []byte) ([]digest.Hash, error) {
	roots, err := digest.Split(attachment)
	if err != nil || len(roots) != a.Geometry.Lots() || merkle.Root(a.ID, roots) != root {
		return nil, fault.Integrity.Errorf("the lot roots don't give the sealed root")
	}
	return roots, nil
}

func (b Ballot) checkCertificate(certificate statement.Certificate, e Evidence) error {
	for _, it := range b.known() {
		seal, ok := it.body.(statement.Seal)
		if !ok || seal.Root != certificate.Root || e.Attachment(seal.LotRoots) == nil {
			continue
		}
		roots, err := OpenLotRoots(b.Set.admitted, seal.Root, e.Attachment(seal.LotRoots))
		if err != nil {
			return err
		}
		roll, err := codec.Decode[custody.RollCall](e.Attachment(certificate.Receipts))
		if err != nil || roll.Nonce == (custody.Nonce{}) || len(roll.Receipts) > maxReceipts {
			return fault.Integrity.Errorf("the roll call is malformed, has no nonce, or has over %d receipts", maxReceipts)
		}
		return b.checkRollCall(roll, roots, e)
	}
	return ErrNoAttachment
}

func (b Ballot) checkRollCall(roll custody.RollCall, roots []digest.Hash, e Evidence) error {
	a := b.Set.admitted
	holders, relays := make([][]string, len(roots)), map[identity.ID]bool{}
	for _, receipt := range roll.Receipts {
		relay := receipt.Record.Author.ID()
		held, err := custody.Open(receipt.Record, b.Set.net.ID, a.ID, len(roots))
		if err != nil {
			return err
		}
		if relays[relay] || len(receipt.Addr) > maxAddrBytes || held.Nonce != roll.Nonce || !held.Binds(roots) {
			return fault.Integrity.Errorf("the receipt of relay %s is repeated, stale, or for other lot roots", relay.Short())
		}
		relays[relay] = true
		if volunteer := e.Volunteer(relay); volunteer != "" {
			for lot := range held.Lots.All() {
				holders[lot] = append(holders[lot], volunteer)
			}
		}
	}
	credit := placement.Credit(a.Geometry, min(max(roll.Share, 0), a.Geometry.Width()), holders)
	if lot := slices.IndexFunc(credit, func(n int) bool { return n < a.Copies }); lot >= 0 {
		return fmt.Errorf("%w: lot %d has %d of %d on the roster's relays", ErrShort, lot, credit[lot], a.Copies)
	}
	return nil
}

// Shared reports whether hash names lot roots or a roll call of the delivery.
func (r *Record) Shared(hash digest.Hash) bool { return slices.Contains(r.shared, hash) }

// MayFetch says why reader may not have the attachment with hash, or returns nil.
func (r *Record) MayFetch(reader identity.ID, hash digest.Hash) error {
	recipient, named := r.Recipient(reader)
	switch {
	case reader == r.Sender:
		return nil
	case !named:
		return errors.New("you are not a recipient")
	case recipient.State == Revoked:
		return errors.New("the sender has revoked you")
	case r.Shared(hash):
		return nil
	case hash != recipient.PackageKey && hash != recipient.ListingKey:
		return errors.New("no such attachment is yours")
	case r.State == Cancelled && recipient.State != Complete:
		return errors.New("the sender has cancelled it")
	case hash == recipient.PackageKey && !recipient.Collected:
		return errors.New("the package key is handed out only once you have signed for it")
	}
	return nil
}
