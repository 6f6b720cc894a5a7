package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/core/epoch"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/role/authority"
	"baton/internal/role/recordnode"
	"baton/internal/storage/nodedir"
)

func recordCommand() *cobra.Command {
	cmd, f := nodeGroup(nodedir.Record, "Run a record node")
	cmd.AddCommand(recordInitCommand(f), recordRunCommand(f), recordSetCommand(f), approveCommand(f), f.backupCommand(), restoreCommand(f))
	return cmd
}

func recordInitCommand(f *folder) *cobra.Command {
	var addr, listen, store, programURL string
	cmd := &cobra.Command{
		Use: "init --dir DIR --addr HOST:PORT", Short: "Make a record node's folder and key, and print its card", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := (&network.Network{Private: true}).CheckAddr(addr); err != nil {
				return err
			}
			node := &nodedir.Node{Role: nodedir.Record, Dir: f.dir, StoreDir: store, Key: identity.NewKey(), Listen: cmp.Or(listen, listenFor(addr)), ProgramURL: programURL}
			if err := nodedir.Init(node); err != nil {
				return err
			}
			output.For(cmd).Notef("Back up %s/identity, and give this card to the network's operator:", node.Dir)
			return reportCard(cmd, node, addr)
		},
	}
	cmd.Flags().StringVar(&addr, "addr", "", "the `address` at which others call the node; a name can move later")
	cmd.Flags().StringVar(&listen, "listen", "", "the `address` to listen on, if not the port of --addr")
	cmd.Flags().StringVar(&store, "store", "", storeUsage)
	cmd.Flags().StringVar(&programURL, "program-url", "", programURLUsage)
	require(cmd.MarkFlagRequired("addr"))
	return cmd
}

func reportCard(cmd *cobra.Command, node *nodedir.Node, addr string) error {
	card := node.Key.ID().String() + "@" + addr
	return output.For(cmd).Result("record", struct {
		ID   identity.ID `json:"id"`
		Addr string      `json:"addr"`
		Card string      `json:"card"`
	}{node.Key.ID(), addr, card}, card)
}

func recordRunCommand(f *folder) *cobra.Command {
	cmd := &cobra.Command{Use: "run --dir DIR [--network FILE]", Short: "Run a record node in the foreground", Args: cobra.NoArgs}
	networkFile := cmd.Flags().String("network", "", "the network's public `file`, or a draft that adds this node; needed once")
	d := newDaemon(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		node, err := f.open()
		if errors.Is(err, nodedir.ErrKeyErased) && *networkFile == "" { // exit with success, or the service manager would restart the node for ever
			output.For(cmd).Warn("this record node has nothing to do: " + nodedir.ErrKeyErased.Error())
			return nil
		} else if err != nil {
			return err
		}
		defer node.Close()
		if err := adoptNetwork(cmd.Context(), node, *networkFile); err != nil {
			return err
		}
		return d.run(cmd, node, func(ctx context.Context) error {
			return recordnode.Run(ctx, recordnode.Config{Node: node, Version: cmd.Root().Version, Log: d.log, Metrics: d.metrics, Ready: d.markReady})
		}, func(ctx context.Context) error { return recordHealth(ctx, node) })
	}
	return cmd
}

// adoptNetwork stores the network in file as the node's. A node never changes networks.
func adoptNetwork(ctx context.Context, node *nodedir.Node, file string) error {
	if file == "" {
		if node.Network == nil {
			return fault.WithHint(fault.Usage.Errorf("this record node has no network yet"), "pass --network with the file that `baton network init` made")
		} else if node.Network.Ever(func(n *network.Network) bool { return n.IsRecordNode(node.Key.ID()) }) {
			return nil
		}
		file = node.NetworkPath() // for a new node, this file may be the draft that adds it
	}
	given, draft, err := authority.ReadDraft(file)
	if err != nil {
		return err
	}
	self, next := node.Key.ID(), network.Epoch{}
	if draft != nil && !given.IsRecordNode(self) { // giving a draft to a present node does not approve it
		next, _ = given.OpenDraft(*draft) // it was checked with its file
	}
	incoming := network.Lists(next.Records, self)
	if node.Network != nil && (!given.Is(node.Network) || given.Follow(node.Network.EpochCertificates(epoch.First)...) != nil) {
		return fault.Usage.Errorf("this record node belongs to the network %s, and %s is of another", node.Network.ID.Short(), file)
	}
	if !incoming && file != node.NetworkPath() && !given.Ever(func(n *network.Network) bool { return n.IsRecordNode(self) }) {
		return fault.Usage.Errorf("%s: %s is not a record node of the network %q", file, self.Short(), given.Name)
	}
	if node.Network != nil {
		_ = given.Recall(node.Network.First().Offers()) // it fails only to store, and given is stored below
		_ = given.Learn(node.Network)                   // the node's lists of gateways, unless a root key that given has replaced signed them
	}
	if node.Network == nil || node.Network.Newest().Hash() != given.Newest().Hash() || node.Network.First().Offers() < given.First().Offers() { // write only a change, so that a node starts on a full disk
		node.Network = given.Newest()
		if _, err := nodedir.Edit(ctx, node.Dir, func(stored *nodedir.Node) error { stored.Network = node.Network; return nil }); err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
	}
	if incoming && given == given.Newest() {
		return fault.Local.Wrap(node.Approve(given, *draft))
	}
	return nil
}
