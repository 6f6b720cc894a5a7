package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/printable"
	"baton/internal/home"
)

// addOnFlag lets every command work on another network of whose links the home knows.
func addOnFlag(root *cobra.Command) {
	var wanted string
	root.PersistentFlags().StringVar(&wanted, "on", "", "work on this `NETWORK`, by its name or id, whose link you have used")
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		if !cmd.Flags().Changed("on") {
			return nil
		}
		client, err := baton.Open(home.DirFrom(cmd.Context()))
		if err != nil {
			return err
		}
		defer client.Close()
		all, err := client.Networks()
		if err != nil {
			return err
		}
		found := slices.DeleteFunc(slices.Clone(all), func(n baton.Identity) bool {
			return !slices.Contains([]string{n.NetworkName, n.Network.Short(), n.Network.String()}, wanted)
		})
		if len(found) > 1 && found[0].Network == found[1].Network { // an earlier release let a second network with one id in
			return fault.WithHint(fault.Usage.Errorf("%d of this home's networks have the id %s", len(found), found[0].Network.Short()),
				"leave out --on, and set "+home.Variable+" to "+output.NewPath(found[0].Home).Shown()+" or to "+output.NewPath(found[1].Home).Shown())
		} else if len(found) != 1 {
			return fault.WithHint(fault.Usage.Errorf("%d of this home's networks are called %.80q", len(found), wanted), "give one of these: "+onFlags(all))
		}
		cmd.SetContext(home.WithDir(cmd.Context(), found[0].Home))
		return nil
	}
}

// homeFor returns the home's folder for a command. A link in a delivery's place chooses its own network.
func homeFor(cmd *cobra.Command) string {
	if link, err := network.ParseDeliveryLink(cmd.Flags().Arg(0)); err == nil {
		if h, err := peekHome(cmd); err == nil {
			return h.Knowing(link).Dir
		}
	}
	return home.DirFrom(cmd.Context())
}

// onFlags returns the flag that chooses each of some networks. Anyone can give a network any name, so it has the id.
func onFlags(some []baton.Identity) string {
	var flags []string
	for _, n := range some {
		flags = append(flags, "--on "+n.Network.Short()+` for "`+printable.Text(n.NetworkName)+`"`)
	}
	return strings.Join(flags, ", ")
}

// noteLinksNetwork says so if a link has led to another network than the one that other commands work on.
func noteLinksNetwork(cmd *cobra.Command, client *baton.Client) {
	if all, _ := client.Networks(); len(all) > 1 && all[0].Home != client.Identity().Home {
		output.For(cmd).Notef("This link is for another network than your first. To follow its deliveries, give other commands %s.", onFlags([]baton.Identity{client.Identity()}))
	}
}

// noteOtherNetworks says that a list has the deliveries of only one of the user's networks.
func noteOtherNetworks(cmd *cobra.Command, client *baton.Client) {
	all, _ := client.Networks() // the list is right without the note
	if others := slices.DeleteFunc(all, func(n baton.Identity) bool { return n.Home == client.Identity().Home }); len(others) > 0 {
		output.For(cmd).Notef("For the deliveries of another network, add %s.", onFlags(others))
	}
}
