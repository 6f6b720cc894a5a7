package wire

import (
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
)

// The calls about deputies.
var (
	// RecordDepute stores a statement.Deputation or a statement.Voiding that the caller has signed.
	RecordDepute = Call[signed.Message, None]{"/v2/record/depute", 64 << 10, 16}
	// RecordDeputations lists a member's deputations: all for that member, and for anyone else only the caller's own.
	RecordDeputations = Call[identity.ID, codec.List[signed.Message]]{"/v2/record/deputations", 128, 8 << 20}
	// RecordLastEdit tells a former deputy what has become of the edit during which she was removed.
	RecordLastEdit = Call[LastEditRequest, LastEdit]{"/v2/record/last-edit", 256 << 10, record.MaxProofBytes}
)

// A LastEditRequest names some of the caller's own statements.
type LastEditRequest struct {
	Delivery   delivery.ID
	Statements codec.List[digest.Hash]
}

// A LastEdit is all that a former deputy learns of a record.
type LastEdit struct {
	Entries   codec.List[record.Entry] // those of her statements that are on record, with their timestamps
	Undone    bool                     // another statement outranks one of them
	Unsettled bool                     // her removal has not ended, and may yet outrank them
	Versions  codec.List[delivery.ID]  // the package's other live versions to which she was appointed
}
