package record

// An Outcome is what a whole record comes to, which no slice of it shows. It is stored
// as the first byte of a slice's version.
type Outcome byte

const (
	undelivered Outcome = iota
	arrived             // see [Record.Arrived]
	byRevoked           // delivered, but only if the receipts of revoked recipients count
)

// Outcome returns what r comes to, if it is a whole record.
func (r *Record) Outcome() Outcome {
	switch {
	case r.Arrived():
		return arrived
	case r.State == Delivered:
		return byRevoked
	}
	return undelivered
}

// IsToldDelivered reports whether the reader of the slice r is told that the whole is delivered. It is
// not if that rests on a revoked signer whom it can't see, since it would conclude that all have the files.
func (r *Record) IsToldDelivered(whole Outcome) bool {
	return whole == arrived || whole == byRevoked && r.Done() && !r.releasable()
}
