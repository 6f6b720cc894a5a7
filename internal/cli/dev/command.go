package dev

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/storage/nodedir"
)

const outboundUsage = "make the last `N` of the relays outbound-only"

// Command returns `baton dev`.
func Command() *cobra.Command {
	cmd := &cobra.Command{Use: "dev", Short: "Run a whole network on this machine"}
	// All of a cluster is on loopback, and its nodes inherit the setting.
	cmd.PersistentPreRunE = func(*cobra.Command, []string) error { return os.Setenv("NO_PROXY", "*") }
	dir := cmd.PersistentFlags().String("dir", "", "the cluster's `folder`")
	_ = cmd.MarkPersistentFlagRequired("dir")
	cmd.AddCommand(upCommand(dir), addCommand(dir), replaceCommand(dir), downCommand(dir), pageCommand(dir))
	return cmd
}

func upCommand(dir *string) *cobra.Command {
	options := Options{Capacity: defaultCapacity}
	cmd := &cobra.Command{
		Use: "up --dir DIR", Short: "Start a network, each node as its own process", Args: cobra.NoArgs,
		Long: "Start a network on free loopback ports, and return when it is ready. DIR/cluster.json\ndescribes it. If DIR holds a stopped cluster, that one starts again as it was.",
		RunE: func(cmd *cobra.Command, _ []string) error {
			if options.Relays < 0 || options.Records < 1 || options.Capacity < 1 || options.TimeScale < 1 {
				return fault.Usage.Errorf("--records, --capacity and --time-scale must be above zero, and --relays not below")
			}
			if options.Dir = *dir; options.Relays == 0 {
				options.Relays = NoRelays
			}
			options.Page = os.Getenv(NoPageVariable) == "" && runnerOf(cmd.Context()) == nil
			c, err := Up(cmd.Context(), options)
			if err != nil {
				return err
			}
			return report(cmd, c)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&options.Relays, "relays", defaultRelays, "how many relays")
	flags.IntVar(&options.OutboundOnly, "outbound-only", 0, outboundUsage)
	flags.StringArrayVar(&options.Gateways, "gateway", nil, "also start a gateway at this `address`; :0 is any free loopback port")
	flags.IntVar(&options.Records, "records", defaultRecords, "how many record nodes")
	flags.StringSliceVar(&options.Users, "users", defaultUsers, "the users' `names`")
	flags.Var((*units.Size)(&options.Capacity), "capacity", "the space that each relay offers")
	flags.IntVar(&options.Format, "format", 0, "begin with deliveries of format `N`, to try an upgrade (default: the newest)")
	flags.IntVar(&options.TimeScale, "time-scale", 1, "divide every protocol timer by `N`")
	return cmd
}

func addCommand(dir *string) *cobra.Command {
	var relays, outboundOnly int
	cmd := &cobra.Command{
		Use: "add --dir DIR --relays N", Short: "Add fresh relays", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if relays < 1 {
				return fault.Usage.Errorf("--relays must be above zero")
			}
			c, err := Add(cmd.Context(), *dir, relays, outboundOnly)
			if err != nil {
				return err
			}
			return report(cmd, c)
		},
	}
	cmd.Flags().IntVar(&relays, "relays", 1, "how many")
	cmd.Flags().IntVar(&outboundOnly, "outbound-only", 0, outboundUsage)
	return cmd
}

func replaceCommand(dir *string) *cobra.Command {
	var rescue bool
	cmd := &cobra.Command{
		Use: "replace --dir DIR NODE", Short: "Replace a record node, alive or dead, by the operators' own steps", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := Replace(cmd.Context(), *dir, args[0], rescue)
			if err != nil {
				return err
			}
			return report(cmd, c)
		},
	}
	cmd.Flags().BoolVar(&rescue, "rescue", false, "go on though two record nodes are dead, as record approve --rescue does")
	return cmd
}

func downCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use: "down --dir DIR", Short: "Stop every node, and keep their files", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			stopped, err := Down(cmd.Context(), *dir)
			if err != nil {
				return err
			}
			return output.For(cmd).Result("stopped", struct {
				Nodes int `json:"nodes"`
			}{stopped}, fmt.Sprintf("Stopped %d nodes.", stopped))
		},
	}
}

func report(cmd *cobra.Command, c *Cluster) error {
	lines := []string{fmt.Sprintf("%d record nodes and %d relays are described in %s", len(c.WithRole(nodedir.Record)),
		len(c.WithRole(nodedir.Relay)), output.NewPath(filepath.Join(filepath.Dir(c.Network), clusterFile)).Shown())}
	for _, name := range slices.Sorted(maps.Keys(c.Users)) {
		lines = append(lines, fmt.Sprintf("To be %s: export BATON_HOME=%s", name, output.NewPath(c.Users[name].Home).Shown()))
	}
	if c.Page != "" {
		lines = append(lines, "Links that are sent with --browser open at "+c.Page)
	}
	return output.For(cmd).Result("cluster", c, strings.Join(lines, "\n"))
}
