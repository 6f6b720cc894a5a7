package statement

import (
	"cmp"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
)

// maxRequestBytes keeps an offer that carries a request within what every relay stores.
const maxRequestBytes = 1024

// RequestTeam is the name of the team in a delivery to an upload link's maker and her colleagues.
const RequestTeam = "requesters"

// A Request is signed by a member, and lets the owner of an upload link send her one delivery.
// Its hash is its id. Relays see it in that delivery's offer, so it has no names.
type Request struct {
	Link     identity.ID             `cbor:"1,keyasint"`
	Name     digest.Hash             `cbor:"2,keyasint"` // of her [network.Name] for the link
	Member   digest.Hash             `cbor:"3,keyasint"` // see [MemberHash]
	Time     int64                   `cbor:"4,keyasint"`
	Lapse    time.Duration           `cbor:"5,keyasint"`          // from Time until no upload may begin
	MaxBytes int64                   `cbor:"6,keyasint"`          // of the files
	Team     codec.List[identity.ID] `cbor:"7,keyasint,omitzero"` // colleagues, any of whom may sign in her place

	// The offer must have these terms.
	Copies  int           `cbor:"8,keyasint"`
	Expires time.Duration `cbor:"9,keyasint"`
	Keep    time.Duration `cbor:"10,keyasint"`
	Holders roster.Filter `cbor:"11,keyasint,omitzero"`
}

// A Retraction is signed by the author of a [Request], and revokes its link.
type Retraction struct {
	Request delivery.ID `cbor:"1,keyasint"`
}

// Kind implements [signed.Body].
func (Request) Kind() signed.Kind { return "request" }

// Kind implements [signed.Body].
func (Retraction) Kind() signed.Kind { return "retraction" }

// MemberHash is how a [Request] names the membership to which it is charged.
func MemberHash(m network.Membership) digest.Hash {
	invite, claim := m.Invite.Hash(), m.Claim.Hash()
	return digest.Sum("request's member", invite[:], claim[:])
}

// Requested is a [Request] together with its id and its author.
type Requested struct {
	Request
	ID delivery.ID
	By identity.ID
}

// ReadRequest returns the request in a message that was checked earlier.
func ReadRequest(m signed.Message) *Requested {
	body, _ := signed.Decode[Request](m)
	return &Requested{body, delivery.ID(m.Hash()), m.Author.ID()}
}

// OpenRequest verifies that the holder of member has signed m, and returns it with her invite.
func OpenRequest(net *network.Network, m signed.Message, member network.Membership) (*Requested, network.Issued, error) {
	body, err := signed.Open[Request](m, net.ID)
	switch {
	case err != nil:
	case body.Member != MemberHash(member):
		err = fault.Integrity.Errorf("the upload link is charged to another invite")
	case len(m.Body) > maxRequestBytes:
		err = fault.Integrity.Errorf("an upload link has no room for so many colleagues, regions and volunteers")
	case body.MaxBytes < 1 || body.Lapse <= 0 || body.Expires <= 0 || body.Keep < 0:
		err = fault.Integrity.Errorf("an upload link needs a size and times above zero")
	case body.Copies < 1 || body.Copies > MaxCopies:
		err = fault.Integrity.Errorf("an upload link asks for 1 to %d copies", MaxCopies)
	}
	if err = cmp.Or(err, fault.Integrity.Wrap(body.Holders.Check())); err != nil {
		return nil, network.Issued{}, err
	}
	invite, err := member.Check(net, m.Author.ID(), network.User)
	return ReadRequest(m), invite, err
}

// Requested returns the request under which a checked offer is made, or nil if its sender used no upload link.
func (o Offer) Requested() *Requested {
	if o.Member.Claim.Kind != (network.LinkUse{}).Kind() {
		return nil
	}
	use, _ := signed.Decode[network.LinkUse](o.Member.Claim)
	return ReadRequest(use.Request)
}

// Lapses returns the time from which no upload may begin.
func (r Request) Lapses() time.Time { return time.UnixMilli(r.Time).Add(r.Lapse).UTC() }

// Recipients returns all who may get the delivery, the link's maker first.
func (r *Requested) Recipients() []identity.ID { return slices.Concat([]identity.ID{r.By}, r.Team) }

// MayDecline reports whether user has made the upload link through which the delivery came.
func (a *Admitted) MayDecline(user identity.ID) bool {
	asked := a.Requested()
	return asked != nil && asked.By == user && a.Sender != user
}

// Declining returns the only statement by which a deputy or an upload link's maker can cancel the delivery. Its
// Seq is fixed, since nothing outranks a cancellation, and the sender could use up all higher numbers.
func (a *Admitted) Declining() Cancellation { return Cancellation{Delivery: a.ID, Seq: 1} }

// CheckSize refuses files that are too large for the link.
func (r Request) CheckSize(bytes int64) error {
	if bytes <= r.MaxBytes {
		return nil
	}
	return fault.WithHint(fault.Local.Errorf("the files are too large for the link: they have %s (%d bytes), and it allows at most %s (%d bytes)",
		humanize.Bytes(uint64(bytes)), bytes, humanize.Bytes(uint64(r.MaxBytes)), r.MaxBytes), "send less, or ask for a link that allows more")
}

// CheckOffer refuses an offer that is too large for the link, or has other terms.
func (r Request) CheckOffer(o Offer) error {
	if o.Format == Format1 || o.Copies != r.Copies || o.Expires != r.Expires || o.Keep != r.Keep || o.Holders.Key() != r.Holders.Key() {
		return fault.Integrity.Errorf("the offer has other terms than its upload link")
	} else if err := r.CheckSize(o.Geometry.ContentBytes); err != nil {
		return fault.Integrity.Errorf("%s", err.Error())
	}
	return nil
}

// CheckStatement refuses what a sender may sign, but the owner of an upload link may not.
func (r *Requested) CheckStatement(body signed.Body) error {
	switch b := body.(type) {
	case Recipients:
		team := ""
		if len(r.Team) > 0 {
			team = RequestTeam
		}
		if len(b.Named) != 1 || b.Link != "" || b.Team != team || !slices.Contains(r.Recipients(), b.Named[0].ID) {
			return fault.Integrity.Errorf("an upload link sends to whoever made it, and to nobody else")
		} else if b.From.Hash() != r.Name {
			return fault.Integrity.Errorf("the name is not the one that the upload link was made for")
		}
	case Amendment, Revoke, Version, Replacement, Loan, Appointment:
		return fault.Integrity.Errorf("an upload link fixes the terms and the recipients of its delivery")
	}
	return nil
}
