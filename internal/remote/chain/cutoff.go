package chain

import (
	"cmp"
	"errors"
	"net"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/wire"
)

// MovedHint is for a member who may know no address at which the network still is.
const MovedHint = "the network may have moved to other record nodes: get its present file from the operator, and run `baton network update FILE`, for a node with its --dir"

// Unanswered reports whether a call failed with no reply from the node or from a proxy, as it does if the node has moved.
func Unanswered(err error) bool {
	_, refused := errors.AsType[*wire.Refusal](err)
	_, byProxy := errors.AsType[*transport.ProxyError](err)
	return err != nil && !refused && !byProxy && !errors.Is(err, transport.ErrBusy)
}

// CutOff adds [MovedHint] to err. It is for a caller whom no record node answers, and who therefore can't learn of
// a later epoch.
func CutOff(err error) error {
	return fault.WithHint(err, cmp.Or(fault.Hint(err), fault.LaterHint)+"; or "+MovedHint)
}

// Slow reports whether a call failed only because the node was busy, or took the connection and did not answer in time.
func Slow(err error) bool {
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" {
		return false
	}
	late, ok := errors.AsType[net.Error](err)
	return ok && late.Timeout() || wire.Busy.Has(err) || errors.Is(err, transport.ErrBusy)
}
