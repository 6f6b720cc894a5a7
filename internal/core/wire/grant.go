package wire

import (
	"baton/internal/core/delivery"
	"baton/internal/core/statement"
)

// Grant is served by a keeper. A holder calls it when it has lots of a delivery, but has lost the grant along with
// the lots' headers.
var Grant = Call[GrantRequest, GrantReply]{"/v2/grant", 1 << 10, 256 << 10}

// A GrantRequest names a delivery.
type GrantRequest struct{ Delivery delivery.ID }

// A GrantReply is to be checked by the caller.
type GrantReply struct{ Grant statement.Grant }
