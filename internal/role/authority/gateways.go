package authority

import (
	"context"
	"slices"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/remote/chain"
)

// SetGateways signs and stores a list of gateways, unless the present root key has signed the same.
func (a *Authority) SetGateways(gateways []network.Gateway) error {
	n, known := a.Network, a.Network.SignedGateways()
	if slices.Equal(gateways, n.Gateways()) && (known == nil || known.Author.ID() == n.Root()) {
		return nil
	}
	if err := a.CheckRoot(); err != nil {
		return err
	} else if err := n.CheckGateways(gateways); err != nil {
		return err
	}
	return n.TakeGateways(new(signed.Sign(a.Key, n.ID, n.NextGateways(gateways, time.Now().UnixMilli()))))
}

// SwapGateways is [chain.SwapGateways], if the network can be reached.
func (a *Authority) SwapGateways(ctx context.Context) chain.Swap {
	client := transport.NewUserClient(a.Key, new(transport.Line), a.Network)
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	return chain.SwapGateways(ctx, client, a.Network)
}

// TellGateways is like [chain.TellGateways], for those that answer soon.
func (a *Authority) TellGateways(ctx context.Context) {
	client := transport.NewUserClient(a.Key, new(transport.Line), a.Network)
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	chain.TellGateways(ctx, client, a.Network)
}

// RefreshToInvite is like [Authority.Refresh], and also asks for the gateways, which an invite names. A change of
// the root key must not do that, since it could adopt a thief's list unseen.
func (a *Authority) RefreshToInvite(ctx context.Context) error {
	if err := a.Refresh(ctx); err != nil {
		return err
	}
	client := transport.NewUserClient(a.Key, new(transport.Line), a.Network)
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	chain.LearnGateways(ctx, client, a.Network)
	return nil
}
