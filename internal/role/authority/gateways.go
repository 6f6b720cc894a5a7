package authority

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/remote/chain"
	"baton/internal/system/disk"
)

// unseenFile exists while the folder has a list of gateways that `baton network gateways` has not shown.
const unseenFile = "gateways.unseen"

// staleFile exists from a folder's restore until it has been told the network's lists of gateways.
const staleFile = "gateways.stale"

func isStale(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, staleFile))
	return err == nil
}

// noteFresh notes that the operator's folder in dir, if it is one, has the network's present lists.
func noteFresh(dir string) error {
	if !isStale(dir) { // the folder may be read-only
		return nil
	}
	return fault.Local.Wrap(os.Remove(filepath.Join(dir, staleFile)))
}

// Freshen is [Adopt] for the folder in dir, whose network is n. If that is a restored folder of the operator's, it may
// sign lists again, unless the file is known to be no newer than the backup. Freshen reports whether it still may not.
func Freshen(dir string, n *network.Network, file string) (stale bool, _ error) {
	theirs, _ := os.Stat(file) // Adopt reports an error
	own, _ := os.Stat(filepath.Join(dir, NetworkFile))
	given, _, err := Adopt(n, file)
	if err != nil {
		return false, err
	} else if given.IsBehind(n) || os.SameFile(theirs, own) {
		return isStale(dir), nil
	}
	return false, noteFresh(dir)
}

// checkFresh reports why the folder may sign no list. A list replaces all earlier ones, so one that is made from a
// backup's would bring back the gateways and the page that were taken out since.
func (a *Authority) checkFresh() error {
	if isStale(a.Dir) {
		return fault.WithHint(fault.Later.Errorf("%s is from a backup, and too few record nodes answer to tell it the present gateways and page", a.Dir), offlineHint)
	}
	return nil
}

// noteUnseenGateways runs before newest is stored. Any command that asks the network may bring a later list.
func (a *Authority) noteUnseenGateways(newest *network.Network) error {
	if stored, err := ReadNetwork(filepath.Join(a.Dir, NetworkFile)); err == nil && slices.Equal(stored.Gateways(), newest.Gateways()) && slices.Equal(stored.WebGateways(), newest.WebGateways()) {
		return nil
	}
	return fault.Local.Wrap(disk.WriteFile(filepath.Join(a.Dir, unseenFile), nil, 0o644))
}

// GatewaysUnseen reports whether the folder's list has changed since [Authority.SeeGateways].
func (a *Authority) GatewaysUnseen() bool {
	_, err := os.Stat(filepath.Join(a.Dir, unseenFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// SeeGateways notes that the operator is shown the folder's list.
func (a *Authority) SeeGateways() error {
	if !a.GatewaysUnseen() { // the folder may be read-only
		return nil
	}
	return fault.Local.Wrap(os.RemoveAll(filepath.Join(a.Dir, unseenFile)))
}

// SetGateways signs and stores a list of gateways, unless the present root key has signed the same.
func (a *Authority) SetGateways(gateways []network.Gateway) error {
	n, known := a.Network, a.Network.SignedGateways()
	if slices.Equal(gateways, n.Gateways()) && (known == nil || known.Author.ID() == n.Root()) {
		return a.SeeGateways()
	}
	if err := cmp.Or(a.CheckRoot(), a.checkFresh()); err != nil {
		return err
	} else if err := n.CheckGateways(gateways); err != nil {
		return err
	}
	if err := n.TakeGateways(new(signed.Sign(a.Key, n.ID, n.NextGateways(gateways, a.Now().UnixMilli())))); err != nil {
		return err
	}
	return a.SeeGateways()
}

// SetWeb is like [Authority.SetGateways], for the gateways that take browsers and the page's address.
func (a *Authority) SetWeb(gateways []network.Gateway, page string) error {
	n, known := a.Network, a.Network.SignedWeb()
	if slices.Equal(gateways, n.WebGateways()) && page == n.Page() && (known == nil || known.Author.ID() == n.Root()) {
		return nil
	}
	if err := cmp.Or(a.CheckRoot(), a.checkFresh(), n.CheckWeb(gateways, page)); err != nil {
		return err
	}
	unseen := a.GatewaysUnseen()
	if err := n.TakeGateways(new(signed.Sign(a.Key, n.ID, n.NextWeb(gateways, page, a.Now().UnixMilli())))); err != nil || unseen {
		return err
	}
	return a.SeeGateways() // the operator's own change is no news
}

// SwapGateways is [chain.SwapGateways], if the network can be reached.
func (a *Authority) SwapGateways(ctx context.Context) chain.Swap {
	client := transport.NewUserClient(a.Key, new(transport.Line), a.Network)
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	swap := chain.SwapGateways(ctx, client, a.Network)
	if swap.Answered >= a.Network.Quorum() {
		_ = noteFresh(a.Dir) // or else the folder goes on refusing to sign
	}
	return swap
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
	_ = chain.LearnGateways(ctx, client, a.Network) // the folder's list will do
	return nil
}
