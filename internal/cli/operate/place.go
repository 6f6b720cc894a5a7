package operate

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/storage/nodedir"
)

const (
	movedStoreUsage = "the `folder` to which you have moved the node's data"
	programURLUsage = "the `URL` at which the operator offers baton, for the message that goes with a link"
)

// nameStore sets dir as the node's store. The store must already be in dir, so that a mistyped path hides no data.
func nameStore(node *nodedir.Node, dir string) (err error) {
	former, formerErr := node.StoreDir, node.CheckStore()
	if node.StoreDir, err = filepath.Abs(dir); err != nil {
		return err
	}
	if _, running := nodedir.Running(node.Dir); running && node.StoreDir != former {
		return fault.WithHint(fault.Local.Errorf("the node is running, and goes on writing to %s", former), "stop it, and then move its store")
	}
	if err := node.CheckStore(); err != nil {
		return fault.WithHint(err, "stop the node and move its whole store there first, with the file "+nodedir.MarkerFile)
	}
	if _, err := os.Lstat(filepath.Join(former, nodedir.MarkerFile)); formerErr == nil || err != nil { // a move that was cut short may have taken the marker
		return node.CheckCopyOf(former)
	}
	return nil
}

func recordSetCommand(f *folder) *cobra.Command {
	cmd := &cobra.Command{Use: "set --dir DIR [--addr HOST:PORT] [--store FOLDER] [--program-url URL]", Short: "Change a record node's settings", Args: cobra.NoArgs}
	store := cmd.Flags().String("store", "", movedStoreUsage)
	programURL := cmd.Flags().String("program-url", "", programURLUsage)
	addr := cmd.Flags().String("addr", "", "the new `address` at which others call the node; this prints its new card")
	listen := cmd.Flags().String("listen", "", "the `address` to listen on, if not the port of --addr")
	cmd.MarkFlagsOneRequired("addr", "listen", "store", "program-url")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		node, err := f.edit(cmd.Context(), func(node *nodedir.Node) error {
			if cmd.Flags().Changed("addr") {
				if err := cmp.Or(node.Network, &network.Network{Private: true}).CheckAddr(*addr); err != nil {
					return err
				}
				node.Listen = listenFor(*addr)
			}
			node.Listen = cmp.Or(*listen, node.Listen)
			if cmd.Flags().Changed("program-url") {
				node.ProgramURL = *programURL
			}
			if !cmd.Flags().Changed("store") {
				return nil
			}
			return nameStore(node, *store)
		})
		if err != nil {
			return err
		}
		if *addr != "" {
			output.For(cmd).Notef("From its next start the node listens at %s. Give this card to the network's operator, and restart the node once the change is approved:", node.Listen)
			return reportCard(cmd, node, *addr)
		}
		return output.For(cmd).Result("store", output.NewPath(node.StoreDir), "The change takes effect when the node next starts.")
	}
	return cmd
}

// operatorPort returns where an outbound-only relay listens for its own commands. The port is
// free now, and below those that the system gives to outgoing connections.
func operatorPort(ctx context.Context) (addr string, err error) {
	const first, count, tries = 10_000, 22_000, 100
	for range tries {
		var listener net.Listener
		addr = fmt.Sprint("127.0.0.1:", first+rand.N(count))
		if listener, err = new(net.ListenConfig).Listen(ctx, "tcp", addr); err == nil {
			return addr, listener.Close()
		}
	}
	return "", fmt.Errorf("find a free port: %w", err)
}
