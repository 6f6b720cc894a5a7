package keeper

import (
	"context"

	"baton/internal/core/identity"
	"baton/internal/core/wire"
)

func (k *Keeper) grant(ctx context.Context, from identity.ID, request wire.GrantRequest) (wire.GrantReply, error) {
	if !k.Follower.Knows(ctx, from) {
		return wire.GrantReply{}, wire.Forbidden.Refuse("only relays on the roster ask for a grant")
	}
	a, err := k.admitted(request.Delivery, nil)
	if err != nil {
		return wire.GrantReply{}, err
	}
	return wire.GrantReply{Grant: a.Grant}, nil
}
