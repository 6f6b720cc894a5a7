// Package operate has the commands of those who run a network, a record node or
// a relay.
package operate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/files/letter"
	"baton/internal/role/recordnode"
	"baton/internal/role/relay"
	"baton/internal/storage/nodedir"
)

// Commands returns `baton network`, `record`, `relay` and `doctor`.
func Commands() []*cobra.Command {
	return []*cobra.Command{networkCommand(), recordCommand(), relayCommand(), doctorCommand()}
}

// ReadInvite reads the invite that arg is, or is the file of, or with "-" the
// one in stdin. It never shows arg, which may be a mistyped secret.
func ReadInvite(stdin io.Reader, arg string) (network.Token, error) {
	if arg != "-" {
		file, err := os.Open(arg)
		if err != nil {
			return network.ParseToken(arg)
		}
		defer file.Close()
		stdin = file
	}
	text, err := io.ReadAll(io.LimitReader(stdin, letter.MaxBytes))
	if err != nil {
		return network.Token{}, fault.Local.Wrap(err)
	}
	return network.ParseToken(letter.Words(text))
}

// dataOf names what a node makes in its store when it first runs.
var dataOf = map[nodedir.Role]string{nodedir.Relay: relay.LotsFolder, nodedir.Record: recordnode.StoreFile}

// A folder is the --dir of a role's commands.
type folder struct {
	role nodedir.Role
	dir  string
}

// nodeGroup returns the command that holds a role's commands.
func nodeGroup(role nodedir.Role, short string) (*cobra.Command, *folder) {
	f := &folder{role: role}
	cmd := &cobra.Command{Use: string(role), Short: short}
	cmd.PersistentFlags().StringVar(&f.dir, "dir", "", "the node's `folder`")
	require(cmd.MarkPersistentFlagRequired("dir"))
	return cmd, f
}

// require panics if a flag that the program itself names does not exist.
func require(err error) {
	if err != nil {
		panic(err)
	}
}

// inspectAsOwner is [nodedir.Inspect] for a command that may write to the node's folder.
func inspectAsOwner(dir string) (*nodedir.Node, error) {
	if _, err := nodedir.Inspect(dir); err != nil {
		return nil, err
	}
	if err := nodedir.ActAsOwner(dir); err != nil {
		return nil, err
	}
	return nodedir.Inspect(dir)
}

// inspect reads the node without locking it.
func (f *folder) inspect() (*nodedir.Node, error) {
	node, err := inspectAsOwner(f.dir)
	if err == nil && node.Role != f.role {
		return nil, fault.WithHint(fault.Usage.Errorf("%s is the folder of a %s node", node.Dir, node.Role), "use `baton "+string(node.Role)+"`")
	}
	return node, err
}

// edit changes the node's settings.
func (f *folder) edit(ctx context.Context, change func(*nodedir.Node) error) (*nodedir.Node, error) {
	if _, err := f.inspect(); err != nil {
		return nil, err
	}
	return nodedir.Edit(ctx, f.dir, change)
}

// actAsNode goes on as the user who runs the node: its folder's owner, unless root has written its data.
func (f *folder) actAsNode() error {
	node, err := nodedir.Inspect(f.dir)
	if err == nil && (node.Role != f.role || !slices.ContainsFunc(writtenByRun(node), nodedir.IsRoots)) {
		_, err = f.inspect()
	}
	return err
}

// writtenByRun returns what only a running node writes. Some of it outlasts the store.
func writtenByRun(node *nodedir.Node) []string {
	return []string{filepath.Join(node.StoreDir, dataOf[node.Role]), filepath.Join(node.Dir, relay.TrafficFile)}
}

// open locks the node, in order to run it.
func (f *folder) open() (*nodedir.Node, error) {
	if err := f.actAsNode(); err != nil {
		return nil, err
	}
	return nodedir.Open(f.dir)
}

// listenFor returns where to listen in order to be called at addr: on its port,
// and on every interface unless addr is a loopback address.
func listenFor(addr string) string {
	if ip, err := netip.ParseAddrPort(addr); err == nil && ip.Addr().IsLoopback() {
		return addr
	}
	_, port, _ := net.SplitHostPort(network.Addrs(addr)[0])
	return ":" + port
}

const storeUsage = "the `folder` for the node's data, if not in its own folder"

// sinceBackup says what a node's backup lacks, and the network can't give back.
var sinceBackup = map[nodedir.Role]string{
	nodedir.Relay:  "the backup has the settings, the store's place and the count of traffic of its day. If the whole folder was lost, so are a drain and the traffic since",
	nodedir.Record: "a draft that this node approved after the backup must be approved again",
}

func restoreCommand(f *folder) *cobra.Command {
	var from string
	cmd := &cobra.Command{
		Use: "restore --dir DIR [--from FILE]", Short: "Declare the node's data gone, so that it starts empty", Args: cobra.NoArgs,
		Long: `Declare that the node's data is gone for good, so that it starts empty and
catches up. DIR/identity must be in place, or come --from a backup. Nothing is
deleted. If the data's disk is only not mounted, mount it instead. A damaged
marker is written again.`,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			apart, stale := false, false // stale settings may name a place that the store has left
			if from != "" {
				if err := nodedir.ActAsOwner(f.dir); err != nil {
					return err
				}
				stale = nodedir.HasLostSettings(f.dir)
				if apart, err = unpack(from, f.dir, nodeFiles, output.For(cmd).Warn); err != nil {
					return err
				}
				output.For(cmd).Warn(sinceBackup[f.role])
			}
			node, err := f.inspect()
			if err != nil {
				return err
			}
			restored, text := false, "The store in %s is in place, and is left as it is."
			if from != "" && (apart || stale || node.StoreLiesApart()) && errors.Is(node.CheckStore(), nodedir.ErrNoStore) {
				text = "The key and the settings are back, but the store in %s has no marker. Mount its disk, or name it with `set --store` if it was moved since the backup; if its data is gone too, run `restore` again without --from."
				if f.role == nodedir.Relay {
					text += " If only its folder lots had a disk of its own, put that back first, and then do the same."
				}
			} else if restored, err = node.Restore(); err != nil {
				return err
			} else if restored {
				text = "The store in %s has a new marker. The node keeps what is there, and catches up when it runs."
			}
			return output.For(cmd).Result("restore", struct {
				ID       identity.ID `json:"id"`
				Restored bool        `json:"restored"`
			}{node.Key.ID(), restored}, fmt.Sprintf(text, node.StoreDir))
		},
	}
	cmd.Flags().StringVar(&from, "from", "", "first put back the backup in this `file`")
	return cmd
}
