package wire

import (
	"baton/internal/core/delivery"
	"baton/internal/core/statement"
)

// Grant is a keeper's call for a holder that has lots of a delivery, and has lost
// the grant with their headers.
var Grant = Call[GrantRequest, GrantReply]{"/v2/grant", 1 << 10, 256 << 10}

// A GrantRequest names a delivery.
type GrantRequest struct{ Delivery delivery.ID }

// A GrantReply is to be checked by the caller.
type GrantReply struct{ Grant statement.Grant }
