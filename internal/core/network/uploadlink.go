package network

import (
	"log/slog"

	"baton/internal/core/codec"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

// An UploadLink is all that someone who has not joined needs to send one delivery to a member.
// It has the parts of a share link, and its Delivery is the id of the member's request.
type UploadLink DeliveryLink

var (
	errUploadLink   = fault.WithHint(fault.Usage.Errorf("that link is for sending files, and there is nothing to receive by it"), "run `baton send PATH --request LINK`")
	errDownloadLink = fault.WithHint(fault.Usage.Errorf("that link is for receiving files, and nothing can be sent by it"), "ask its sender for an upload link, which `baton request` makes")
)

// IsUploadLink reports whether text holds a whole upload link.
func IsUploadLink(text string) bool {
	format, _, _ := linkForm.read(text)
	return format == uploadLink
}

// ParseUploadLink is like [ParseDeliveryLink], for an upload link.
func ParseUploadLink(text string) (UploadLink, error) {
	if HasWholeLink(text) && !IsUploadLink(text) {
		return UploadLink{}, errDownloadLink
	}
	link, err := ParseLink(text)
	return UploadLink(link), err
}

// Secret returns the link as one word.
func (l UploadLink) Secret() string {
	return linkForm.write(uploadLink, codec.Encode(DeliveryLink(l).packed()))
}

func (UploadLink) String() string { return "an upload link" }

// LogValue implements [slog.LogValuer].
func (l UploadLink) LogValue() slog.Value { return slog.StringValue(l.String()) }

// A LinkUse is signed by an upload link's key. In an offer it takes the place of the [Claim] to the invite,
// which relays carry without checking it. So relays that know nothing of upload links hold such a delivery too.
type LinkUse struct {
	Owner   identity.ID    `cbor:"1,keyasint"`
	Request signed.Message `cbor:"2,keyasint"` // a statement.Request
	Claim   signed.Message `cbor:"3,keyasint"` // of the member who has signed that
}

// Kind implements [signed.Body].
func (LinkUse) Kind() signed.Kind { return "link-use" }

// Payer returns the membership to which an offer with m is charged: m itself, or that of an upload link's maker.
func (m Membership) Payer() Membership {
	if m.Claim.Kind == (LinkUse{}).Kind() {
		use, _ := signed.Decode[LinkUse](m.Claim) // a claim that is left empty passes no check
		m.Claim = use.Claim
	}
	return m
}
