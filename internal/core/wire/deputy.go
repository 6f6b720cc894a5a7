package wire

import (
	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

// The calls about deputies.
var (
	// RecordDepute stores a statement.Deputation or a statement.Voiding that the caller has signed.
	RecordDepute = Call[signed.Message, None]{"/v2/record/depute", 64 << 10, 16}
	// RecordDeputations lists a member's deputations: all for that member, and for anyone else only the caller's own.
	RecordDeputations = Call[identity.ID, codec.List[signed.Message]]{"/v2/record/deputations", 128, 8 << 20}
)
