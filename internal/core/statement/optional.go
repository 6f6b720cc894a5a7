package statement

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
