package relay

import (
	"context"
	"errors"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/remote/quorum"
	"baton/internal/storage/nodedir"
	"baton/internal/system/wait"
)

// takeSeat claims a seat for the relay in its invite, if the invite is shared and the relay has no seat yet.
func (s *shifts) takeSeat(ctx context.Context) error {
	node := s.Node
	if node.Relay.SharedInvite == "" {
		return nil
	}
	token, err := network.ParseToken(node.Relay.SharedInvite)
	if err == nil {
		token, err = token.On(node.Network)
	}
	if err != nil {
		return err
	}
	client := transport.NewClient(node.Key, s.line)
	defer client.Close()
	records := quorum.New(node.Network, node.Key, client)
	for node.Relay.SharedInvite != "" {
		member, err := records.Take(ctx, token)
		switch {
		case err == nil:
			node.Relay.Member, node.Relay.SharedInvite = member, ""
		case errors.Is(err, quorum.ErrRefused):
			return fault.WithHint(err, "with a new invite, run `baton relay init` on another folder")
		case wait.Sleep(ctx, idleInterval) != nil:
			return nil
		default:
			s.Log.Warn("it has not joined yet", "err", err)
		}
	}
	s.Log.Info("joined", "volunteer", node.Relay.Member.Terms().Volunteer)
	_, err = nodedir.Edit(ctx, node.Dir, func(stored *nodedir.Node) error { // `relay set` may have changed it meanwhile
		stored.Network, stored.Relay.Member, stored.Relay.SharedInvite = node.Network, node.Relay.Member, ""
		return nil
	})
	return fault.Local.Wrap(err)
}
