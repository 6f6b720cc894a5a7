package statement

import (
	"baton/internal/core/codec"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// These statements take effect only with the record nodes' votes, and so may carry optional fields.

// Extensible implements [signed.Extensible].
func (Offer) Extensible() {}

// Extensible implements [signed.Extensible].
func (Recipients) Extensible() {}

// Extensible implements [signed.Extensible].
func (Seal) Extensible() {}

// Extensible implements [signed.Extensible].
func (Certificate) Extensible() {}

// Extensible implements [signed.Extensible].
func (Terms) Extensible() {}

// Extensible implements [signed.Extensible].
func (Amendment) Extensible() {}

// Extensible implements [signed.Extensible].
func (Revoke) Extensible() {}

// Extensible implements [signed.Extensible].
func (Cancellation) Extensible() {}

// Extensible implements [signed.Extensible].
func (LinkClaim) Extensible() {}

// The optional fields of an offer, of a naming and of a claim.
const urgentField, pageField, browserField = 1, 1, 1

// Optional implements [signed.Extended].
func (o Offer) Optional() signed.Fields {
	if !o.Urgent {
		return nil
	}
	return signed.Fields{urgentField: codec.Encode(true)}
}

// TakeOptional undoes [Offer.Optional].
func (o *Offer) TakeOptional(fields signed.Fields) {
	o.Urgent, _ = codec.Decode[bool](fields[urgentField]) // any other value is skipped
}

// Optional implements [signed.Extended].
func (r Recipients) Optional() signed.Fields {
	if r.Page == "" {
		return nil
	}
	return signed.Fields{pageField: codec.Encode(r.Page)}
}

// TakeOptional undoes [Recipients.Optional].
func (r *Recipients) TakeOptional(fields signed.Fields) {
	if page, err := codec.Decode[string](fields[pageField]); err == nil && r.Link != "" && network.CheckPage(page) == nil {
		r.Page = page
	}
}

// Optional implements [signed.Extended].
func (c LinkClaim) Optional() signed.Fields {
	if !c.Browser {
		return nil
	}
	return signed.Fields{browserField: codec.Encode(true)}
}

// TakeOptional undoes [LinkClaim.Optional].
func (c *LinkClaim) TakeOptional(fields signed.Fields) {
	c.Browser, _ = codec.Decode[bool](fields[browserField]) // any other value is skipped
}
