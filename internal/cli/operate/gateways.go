package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/role/authority"
)

// A gatewayChange is what `baton network gateways` is asked for.
type gatewayChange struct {
	add, region, volunteer string
	remove                 []string
}

func gatewaysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "gateways --dir DIR [--add CARD] [--remove GATEWAY]", Short: "List, add or remove the network's gateways", Args: cobra.NoArgs,
		Long: `List the network's gateways, or change them. The root key signs the list, and the
record nodes take it up at once. Invites and links that are made from then on name
a gateway, and members learn of it with their next transfer.`,
	}
	dir := authorityFlag(cmd)
	var c gatewayChange
	cmd.Flags().StringVar(&c.add, "add", "", "name the gateway with this `card`, in place of any with the same key or address")
	cmd.Flags().StringVar(&c.region, "region", "", "the added gateway's `region`, for deliveries that are sent with --regions")
	cmd.Flags().StringVar(&c.volunteer, "volunteer", "", "the `name` of who runs it, for deliveries that are sent with --volunteers")
	cmd.Flags().StringArrayVar(&c.remove, "remove", nil, "take out the `gateway` with this id, start of an id, or address")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		operator, err := authority.Open(*dir)
		if err == nil {
			err = operator.Refresh(cmd.Context())
		}
		if err != nil {
			return err
		}
		n := operator.Network
		if err := c.learn(cmd.Context(), operator); err != nil {
			return err
		}
		gateways, err := c.apply(n.Gateways())
		if err == nil {
			err = operator.SetGateways(gateways)
		}
		if err != nil {
			return err
		}
		if agreed := operator.SwapGateways(cmd.Context()).Agreed; n.SignedGateways() != nil && agreed < n.Quorum() {
			output.For(cmd).Warn(fmt.Sprintf("only %d of the %d record nodes have this list: run `baton network gateways` again when they can be reached, "+
				"or give this folder's %s to a gateway with `baton network update`", agreed, len(n.Records), authority.NetworkFile))
		}
		var telling sync.WaitGroup
		telling.Go(func() { operator.TellGateways(cmd.Context()) })
		states := probeGateways(cmd.Context(), n)
		telling.Wait()
		return output.For(cmd).Result("gateways", struct {
			Gateways []gatewayStatus `json:"gateways"`
		}{states}, cmp.Or(gatewaysText(states), noGateways))
	}
	return cmd
}

// learn brings the folder's list up to date, since it may be a spare key's or from a backup. The first list that a
// new root key signs outranks all earlier ones, so learn fails if that would be a list which the operator has not seen.
func (c gatewayChange) learn(ctx context.Context, operator *authority.Authority) error {
	n := operator.Network
	swap := operator.SwapGateways(ctx)
	switch known := n.SignedGateways(); {
	case known == nil || known.Author.ID() == n.Root():
	case swap.Answered < n.Quorum() && c.add == "" && len(c.remove) == 0:
		return fault.WithHint(fault.Later.Errorf("only %d of the %d record nodes answer, so this folder's list of gateways may be out of date", swap.Answered, len(n.Records)),
			"run this again when they can be reached; on an offline machine, first give this folder a record node's "+authority.NetworkFile+" with `baton network update`, and then repeat one gateway's --add")
	case operator.GatewaysUnseen():
		if err := operator.SeeGateways(); err != nil {
			return err
		}
		return fault.WithHint(fmt.Errorf("nothing is signed yet, because the former root key had signed a later list than this folder knew:\n%s",
			strings.TrimSpace(cmp.Or(gatewaysText(probeGateways(ctx, n)), noGateways))),
			"run this again to sign that list; if the former key was stolen, first check it, and correct it with --add and --remove")
	}
	return nil
}

const noGateways = "The network has no gateways."

func (c gatewayChange) apply(known []network.Gateway) ([]network.Gateway, error) {
	gateways := slices.Clone(known)
	for _, name := range c.remove {
		before := len(gateways)
		gateways = slices.DeleteFunc(gateways, func(g network.Gateway) bool { return isCalled(g.Peer(), name) })
		if before-len(gateways) != 1 {
			return nil, fault.WithHint(fault.Usage.Errorf("%.80q names %d gateways, not one", name, before-len(gateways)), "`baton network gateways` lists them")
		}
	}
	if c.add == "" {
		if c.region+c.volunteer != "" {
			return nil, fault.Usage.Errorf("--region and --volunteer describe the gateway that --add names")
		}
		return gateways, nil
	}
	peer, err := readCard(c.add)
	gateways = slices.DeleteFunc(gateways, func(g network.Gateway) bool { return g.ID == peer.ID || g.Addr == peer.Addr })
	return append(gateways, network.Gateway{ID: peer.ID, Addr: peer.Addr, Region: c.region, Volunteer: c.volunteer}), err
}

type gatewayStatus struct {
	network.Gateway
	Up      bool   `json:"up"`
	Problem string `json:"problem,omitempty"`
}

func probeGateways(ctx context.Context, n *network.Network) []gatewayStatus {
	gateways := n.Gateways()
	states := make([]gatewayStatus, len(gateways))
	var group sync.WaitGroup
	for i, g := range gateways {
		group.Go(func() {
			states[i] = gatewayStatus{Gateway: g, Up: true}
			if err := probe(ctx, n, g.Peer()); err != nil {
				states[i].Up, states[i].Problem = false, cmp.Or(errors.Unwrap(err), err).Error() // without the gateway's name
			}
		})
	}
	group.Wait()
	return states
}

func gatewaysText(states []gatewayStatus) string {
	var text strings.Builder
	for _, g := range states {
		fmt.Fprintf(&text, "Gateway %s at %s", g.ID.Short(), g.Addr)
		if g.Region != "" {
			text.WriteString(" in " + g.Region)
		}
		if g.Volunteer != "" {
			text.WriteString(", run by " + g.Volunteer)
		}
		fmt.Fprintf(&text, ": %s\n", cmp.Or(g.Problem, "up"))
	}
	return text.String()
}

// checkGateways only warns, since the other checks show whether this machine needs them.
func checkGateways(ctx context.Context, n *network.Network) []finding {
	states := probeGateways(ctx, n)
	if len(states) == 0 {
		return nil
	}
	down := slices.DeleteFunc(slices.Clone(states), func(g gatewayStatus) bool { return g.Up })
	f := finding{Check: "gateways", Result: passed, Detail: fmt.Sprintf("%d of %d answer", len(states)-len(down), len(states))}
	if len(down) > 0 {
		f.Result, f.Detail = warned, f.Detail+"; "+down[0].Addr+": "+down[0].Problem
	}
	return []finding{f}
}
