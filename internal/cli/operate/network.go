package operate

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/role/authority"
	"baton/internal/system/disk"
)

func networkCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "network", Short: "Set up a network, invite to it, change it and look at it"}
	cmd.AddCommand(networkInitCommand(), inviterCommand(), inviteCommand(), invitesCommand(), withdrawCommand(), networkStatusCommand(),
		changeCommand(), gatewaysCommand(), pageCommand(), updateCommand(), networkBackupCommand(), networkRestoreCommand())
	return cmd
}

func authorityFlag(cmd *cobra.Command) *string {
	dir := cmd.Flags().String("dir", "", "the `folder` of the root key or an invite key, with the network's public file")
	require(cmd.MarkFlagRequired("dir"))
	return dir
}

func networkInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "init --dir DIR CARD...", Short: "Make the network's key and public file", Args: cobra.MinimumNArgs(1),
		Long: "Make the network's key and public file. Each CARD is what `baton record init`\nprinted for one record node, or a file that holds it. Use 5 or 7 record nodes.",
	}
	dir := authorityFlag(cmd)
	var n network.Network
	cmd.Flags().StringVar(&n.Name, "name", "baton", "the network's `name`")
	// This lets a network run on a LAN, and is only for that: otherwise a member could make others dial
	// into their own private networks. See journal/operating.md.
	cmd.Flags().BoolVar(&n.Private, "private", false, "allow private and loopback addresses")
	// This flag lets copies count on relays that have only IPv6. It is off by default, since a recipient without IPv6
	// could then fetch nothing. Turn it on if every member has IPv6. See journal/reach.md.
	cmd.Flags().BoolVar(&n.IPv6Only, "ipv6-only", false, "every member has IPv6: count the copies that IPv6 reaches, not those that IPv4 does")
	cmd.Flags().IntVar(&n.Faulty, "faulty", 0, "how many record nodes may lie (default: the most that they can bear)")
	// This plays hours of timers in minutes. It is only for tests, since probes and audits grow by the same
	// factor, and can jam slow relays. See journal/operating.md.
	cmd.Flags().IntVar(&n.TimeScale, "time-scale", 1, "divide every protocol timer by `N`, for tests")
	cmd.RunE = func(cmd *cobra.Command, cards []string) error {
		for _, card := range cards {
			peer, err := readCard(card)
			if err != nil {
				return err
			}
			n.Records = append(n.Records, peer)
		}
		if !cmd.Flags().Changed("faulty") {
			n.Faulty = network.DefaultFaulty(len(n.Records))
		}
		n.Timers = network.DefaultTimers(max(n.TimeScale, 1))
		operator, err := authority.Init(*dir, &n)
		if open := (network.Network{Private: true}); fault.Usage.Has(err) && n.CheckAddr(n.Records[0].Addr) != nil && open.CheckAddr(n.Records[0].Addr) == nil {
			return fault.WithHint(err, "--private allows such addresses")
		} else if err != nil {
			return err
		}
		return reportNetwork(cmd, operator)
	}
	return cmd
}

func reportNetwork(cmd *cobra.Command, operator *authority.Authority) error {
	n, file := operator.Network, filepath.Join(operator.Dir, authority.NetworkFile)
	return output.For(cmd).Result("network", struct {
		ID      identity.ID `json:"id"`
		File    string      `json:"network"`
		Records int         `json:"records"`
		Quorum  int         `json:"quorum"`
	}{n.ID, file, len(n.Records), n.Quorum()}, fmt.Sprintf(
		"The network %q needs %d of its %d record nodes, of which %d may lie.\nGive %s to each record node. Back up the folder, and keep its key private.",
		n.Name, n.Quorum(), len(n.Records), n.Faulty, file))
}

const maxCardBytes = 4 << 10

// readCard reads ID@HOST:PORT from arg, or from the file that arg names.
func readCard(arg string) (network.Peer, error) {
	text, where := arg, "a card"
	if data, err := disk.ReadAtMost(arg, maxCardBytes); err == nil {
		text, where = string(data), arg
	} else if !strings.Contains(arg, "@") && !identity.IsSecret(arg) {
		return network.Peer{}, fault.Usage.Errorf("neither a card like ID@HOST:PORT nor a file: %w", err)
	}
	idText, addr, _ := strings.Cut(text, "@")
	id, idErr := identity.ParseID(idText)
	addr = strings.TrimSpace(addr)
	addrErr := (&network.Network{Private: true}).CheckAddr(addr)
	if err := cmp.Or(idErr, addrErr); err != nil {
		return network.Peer{}, fmt.Errorf("%s: %w", where, err)
	}
	return network.Peer{ID: id, Addr: addr}, nil
}
