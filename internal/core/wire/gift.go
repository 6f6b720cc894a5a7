package wire

import (
	"baton/internal/core/custody"
	"baton/internal/core/identity"
	"baton/internal/core/statement"
)

// Give is called by a recipient or a deputy who has made a lot again that no relay has. Once the relay has answered,
// the caller puts the lot's pieces as a sender would, with no signatures.
var Give = Call[GiftRequest, None]{"/v2/give", 256 << 10, 32 << 10}

// A GiftRequest offers one lot.
type GiftRequest struct {
	Grant  statement.Grant
	Ticket identity.Signature
	Lot    int
	Head   custody.Head // by which the relay checks each piece
}
