package statement

import (
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/signed"
)

// ProgressSteps is the number of parts in which a recipient reports progress.
const ProgressSteps = 20

// Collected is what a recipient signs to get its wrapped package key.
type Collected struct {
	_        struct{} `cbor:",toarray"`
	Delivery delivery.ID
	Time     int64
}

// Progress says that Step twentieths of the package are verified. A recipient may skip steps, and signs a slow
// step again to show that it is still downloading.
//
// The last step is only for a recipient who is already complete, and says that it is fetching the package again.
type Progress struct {
	_        struct{} `cbor:",toarray"`
	Delivery delivery.ID
	Seq      int // a recipient numbers its progress and failures, from 1
	Time     int64
	Step     int
	Mark     digest.Hash // see [Progress.Download]; earlier versions put other bytes here, and read none
}

// Failed says that the recipient could not get the package. A later
// [Progress] or [Complete] outdates it.
type Failed struct {
	_        struct{} `cbor:",toarray"`
	Delivery delivery.ID
	Seq      int // also encodes the [Failed.Reason]
	Time     int64
}

// Complete says that the recipient has the whole package, verified against
// Root and synced. It is final.
type Complete struct {
	_        struct{} `cbor:",toarray"`
	Delivery delivery.ID
	Time     int64 // 0 in format 2, so that a recipient has only one possible receipt
	Root     digest.Hash
}

// Kind implements [signed.Body].
func (Collected) Kind() signed.Kind { return "collected" }

// Kind implements [signed.Body].
func (Progress) Kind() signed.Kind { return "progress" }

// Kind implements [signed.Body].
func (Failed) Kind() signed.Kind { return "failed" }

// Kind implements [signed.Body].
func (Complete) Kind() signed.Kind { return "complete" }
