package recordnode

import (
	"context"

	"baton/internal/connect/transport"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

// checkKnows tells a program that could not read a record to upgrade. It takes that for an outage, and so loses nothing.
func checkKnows(request context.Context, set *record.Set) error {
	if set.Len() > 0 && set.Admitted().Format > transport.CallersFormat(request) {
		return wire.Unavailable.Refuse("this delivery takes a newer baton: upgrade yours, and run the same command again")
	}
	return nil
}
