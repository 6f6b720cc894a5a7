// Package operate has the commands of those who run a network, a record node or
// a relay.
package operate

import (
	"context"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/files/letter"
	"baton/internal/remote/follow"
	"baton/internal/role/recordnode"
	"baton/internal/role/relay"
	"baton/internal/storage/nodedir"
)

// Commands returns `baton network`, `record`, `relay`, `gateway` and `doctor`.
func Commands() []*cobra.Command {
	return []*cobra.Command{networkCommand(), recordCommand(), relayCommand(), gatewayCommand(), doctorCommand()}
}

// ReadInvite reads an invite from arg itself, from the file that arg names, or from stdin if arg is "-". It never
// shows arg, which may be a mistyped secret.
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
var dataOf = map[nodedir.Role]string{nodedir.Relay: relay.LotsFolder, nodedir.Record: recordnode.StoreFile, nodedir.Gateway: follow.CacheFile}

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

// inspectAsOwner is like [nodedir.Inspect], for a command that may write to the node's folder.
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

// actAsNode switches to the user who runs the node. That is the owner of its folder, unless root has written its
// data.
func (f *folder) actAsNode() error {
	node, err := nodedir.Inspect(f.dir)
	if err == nil && (node.Role != f.role || !slices.ContainsFunc(writtenByRun(node), nodedir.IsRoots)) {
		_, err = f.inspect()
	}
	return err
}

// writtenByRun returns the paths that only a running node writes. Some of them remain when the store is lost.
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
