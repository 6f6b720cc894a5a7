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
	"baton/internal/connect/door"
	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/role/authority"
)

// A gatewayChange is what `baton network gateways` is asked for.
type gatewayChange struct {
	add, region, volunteer, web string
	webOnly                     bool
	remove                      []string
}

func gatewaysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "gateways --dir DIR [--add CARD [--web URL]] [--remove GATEWAY]", Short: "List, add or remove the network's gateways", Args: cobra.NoArgs,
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
	cmd.Flags().StringVar(&c.web, "web", "", "the `address` at which browsers call the added gateway, such as wss://gateway.example.com")
	cmd.Flags().BoolVar(&c.webOnly, "web-only", false, "the added gateway takes nothing but browsers")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		operator, err := openToList(cmd.Context(), *dir, c.add != "" || len(c.remove) > 0)
		if err != nil {
			return err
		}
		n := operator.Network
		all, err := c.apply(listedIn(n))
		if err != nil {
			return err
		}
		gateways, web := listsOf(all)
		if err := signWeb(operator, gateways, web, n.Page()); err != nil {
			return err
		} else if err := operator.SetGateways(gateways); err != nil {
			return err
		}
		states := spreadLists(cmd, operator)
		return output.For(cmd).Result("gateways", struct {
			Gateways []gatewayStatus `json:"gateways"`
		}{states}, cmp.Or(gatewaysText(states), noGateways))
	}
	return cmd
}

// openToList opens the operator's folder, with the latest lists of gateways.
func openToList(ctx context.Context, dir string, changes bool) (*authority.Authority, error) {
	operator, err := authority.Open(dir)
	if err == nil {
		err = operator.Refresh(ctx)
	}
	if err == nil {
		err = operator.CheckCurrent()
	}
	if err != nil {
		return nil, err
	}
	return operator, learnLists(ctx, operator, changes)
}

// spreadLists gives the folder's lists to the record nodes and the gateways, and returns how the gateways are.
func spreadLists(cmd *cobra.Command, operator *authority.Authority) []gatewayStatus {
	n := operator.Network
	if agreed := operator.SwapGateways(cmd.Context()).Agreed; agreed < n.Quorum() && n.SignedWeb() != nil {
		output.For(cmd).Warn(fmt.Sprintf("only %d of the %d record nodes have the list for browsers: run `baton network gateways` again when they can be reached, "+
			"and all run this version of baton", agreed, len(n.Records)))
	} else if agreed < n.Quorum() && n.SignedGateways() != nil {
		output.For(cmd).Warn(fmt.Sprintf("only %d of the %d record nodes have this list: run `baton network gateways` again when they can be reached, "+
			"or give this folder's %s to a gateway with `baton network update`", agreed, len(n.Records), authority.NetworkFile))
	}
	var telling sync.WaitGroup
	defer telling.Wait()
	telling.Go(func() { operator.TellGateways(cmd.Context()) })
	return probeGateways(cmd.Context(), n)
}

// learnLists brings the folder's list up to date, since it may be a spare key's or from a backup. The first list that a
// new root key signs outranks all earlier ones, so it fails if that would be a list which the operator has not seen.
func learnLists(ctx context.Context, operator *authority.Authority, changes bool) error {
	n := operator.Network
	swap := operator.SwapGateways(ctx)
	present := func(list *signed.Message) bool { return list == nil || list.Author.ID() == n.Root() }
	switch {
	case present(n.SignedGateways()) && present(n.SignedWeb()):
	case swap.Answered < n.Quorum() && !changes:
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

// A listed is a gateway as both lists have it. Its Addr is "" if it takes only browsers.
type listed struct {
	network.Gateway
	Web string `json:"web,omitempty"` // where browsers call it
}

func listedIn(n *network.Network) (all []listed) {
	for _, g := range n.Gateways() {
		all = append(all, listed{Gateway: g})
	}
	for _, g := range n.WebGateways() {
		if at := slices.IndexFunc(all, func(l listed) bool { return l.ID == g.ID }); at >= 0 {
			all[at].Web = g.Addr
		} else {
			all = append(all, listed{network.Gateway{ID: g.ID, Region: g.Region, Volunteer: g.Volunteer}, g.Addr})
		}
	}
	return all
}

// listsOf undoes [listedIn].
func listsOf(all []listed) (gateways, web []network.Gateway) {
	for _, g := range all {
		if g.Addr != "" {
			gateways = append(gateways, g.Gateway)
		}
		if g.Addr = g.Web; g.Web != "" {
			web = append(web, g.Gateway)
		}
	}
	return gateways, web
}

func (c gatewayChange) apply(gateways []listed) (_ []listed, err error) {
	for _, name := range c.remove {
		before := len(gateways)
		gateways = slices.DeleteFunc(gateways, func(g listed) bool { return name != "" && (isCalled(g.Peer(), name) || g.Web == name) })
		if before-len(gateways) != 1 {
			return nil, fault.WithHint(fault.Usage.Errorf("%.80q names %d gateways, not one", name, before-len(gateways)), "`baton network gateways` lists them")
		}
	}
	switch {
	case c.add == "" && c.region+c.volunteer != "":
		return nil, fault.Usage.Errorf("--region and --volunteer describe the gateway that --add names")
	case c.add == "" && c.web != "" || c.webOnly && c.web == "":
		return nil, fault.Usage.Errorf("--web describes the gateway that --add names, and --web-only needs both")
	case c.add == "":
		return gateways, nil
	case c.web != "":
		if c.web, err = network.ParseWebAddr(c.web); err != nil {
			return nil, err
		}
	}
	peer, err := readCard(c.add)
	gateways = slices.DeleteFunc(gateways, func(g listed) bool { return g.ID == peer.ID || g.Addr == peer.Addr || c.web != "" && g.Web == c.web })
	if c.webOnly {
		peer.Addr = ""
	}
	return append(gateways, listed{network.Gateway{ID: peer.ID, Addr: peer.Addr, Region: c.region, Volunteer: c.volunteer}, c.web}), err
}

type gatewayStatus struct {
	listed
	Up      bool   `json:"up"`
	Problem string `json:"problem,omitempty"`
}

func probeGateways(ctx context.Context, n *network.Network) []gatewayStatus {
	gateways := listedIn(n)
	states := make([]gatewayStatus, len(gateways))
	var group sync.WaitGroup
	for i, g := range gateways {
		group.Go(func() {
			var err error
			prefix := ""
			if g.Addr != "" {
				err = probe(ctx, n, g.Peer())
			}
			if err == nil && g.Web != "" {
				prefix, err = "browsers can't reach it: ", probeAsBrowser(ctx, n, network.Peer{ID: g.ID, Addr: g.Web})
			}
			if states[i] = (gatewayStatus{listed: g, Up: err == nil}); err != nil {
				states[i].Problem = prefix + cmp.Or(errors.Unwrap(err), err).Error() // without the gateway's name
			}
		})
	}
	group.Wait()
	return states
}

// probeAsBrowser also gives the gateway the lists, from which browsers learn its key.
func probeAsBrowser(ctx context.Context, n *network.Network, gateway network.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	doors := new(door.Network)
	defer doors.Close()
	_, err := transport.Do(ctx, transport.NewDoorClient(identity.NewKey(), doors), gateway, wire.Gateways, wire.GatewaysOf(n))
	return err
}

func gatewaysText(states []gatewayStatus) string {
	var text strings.Builder
	for _, g := range states {
		fmt.Fprintf(&text, "Gateway %s at %s", g.ID.Short(), cmp.Or(g.Addr, g.Web))
		if g.Addr != "" && g.Web != "" {
			text.WriteString(" and " + g.Web)
		}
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
		f.Result, f.Detail = warned, f.Detail+"; "+cmp.Or(down[0].Addr, down[0].Web)+": "+down[0].Problem
	}
	return []finding{f}
}
