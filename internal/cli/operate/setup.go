package operate

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/remote/chain"
	"baton/internal/remote/quorum"
	"baton/internal/storage/nodedir"
	"baton/internal/system/disk"
	"baton/internal/system/progress"
)

// makeRelay makes a relay's folder and key in dir. For invite, see [ReadInvite].
func (r *relayFlags) makeRelay(cmd *cobra.Command, dir, invite string) (*nodedir.Node, network.Token, error) {
	token, err := ReadInvite(cmd.InOrStdin(), invite)
	if err != nil {
		return nil, token, err
	}
	if token.Terms().Role != network.Relay {
		return nil, token, fault.WithHint(fault.Usage.Errorf("that invite is for a user, not a relay"), "use it with `baton join`")
	}
	token, err = program.Track(cmd, program.Query, func(ctx context.Context, _ *progress.Tracker) (network.Token, error) {
		return chain.Complete(ctx, token)
	})
	if err != nil {
		return nil, token, err
	}
	node := &nodedir.Node{
		Role: nodedir.Relay, Dir: dir, StoreDir: r.store, Key: identity.NewKey(), Network: token.Network,
		Listen: cmp.Or(r.listen, listenFor(r.Addr)), Relay: r.RelaySettings,
	}
	if node.Relay.Member = token.Claim(node.Key.ID()); token.Terms().Shared() {
		node.Relay.SharedInvite = token.String()
	}
	if token.Terms().Apart {
		output.For(cmd).Warn("each relay that uses this invite counts as a separate volunteer, so don't use it for two relays that could fail together")
	}
	if err := pinZone(&node.Relay.Terms); err != nil {
		return nil, token, err
	}
	if r.OutboundOnly && node.Listen == defaultRelayAddr {
		if node.Listen, err = operatorPort(cmd.Context()); err != nil {
			return nil, token, err
		}
	}
	return node, token, nodedir.Init(node)
}

// prepare makes sure that f holds a relay with the given settings, for `relay run`. It reads the invite only if there
// is no relay yet.
func (r *relayFlags) prepare(cmd *cobra.Command, f *folder, invite string) error {
	node, err := nodedir.Inspect(f.dir)
	if invite != "" && errors.Is(err, fs.ErrNotExist) && !nodedir.HasLostSettings(f.dir) {
		return r.firstStart(cmd, f.dir, invite)
	}
	if _, running := nodedir.Running(f.dir); err != nil || running || node.Role != nodedir.Relay {
		return nil //nolint:nilerr // opening the folder says what is wrong with it
	}
	if store, _ := filepath.Abs(r.store); store == node.StoreDir {
		r.store = "" // the store has not moved
	}
	stored := *node
	if err := r.apply(cmd, node); err != nil || reflect.DeepEqual(&stored, node) { // write only a change, so that the relay starts on a full disk
		return err
	}
	if err := f.actAsNode(); err != nil {
		return err
	}
	_, err = nodedir.Edit(cmd.Context(), f.dir, func(node *nodedir.Node) error { return r.apply(cmd, node) })
	if err == nil {
		output.For(cmd).Warn("the flags differ from the relay's earlier settings, and have replaced them; a `relay set` lasts only for settings that this command leaves out")
	}
	return err
}

// firstStart makes a relay and spends the invite on it. It may run unattended, so it refuses if there is any sign
// that the relay already exists on a missing disk.
func (r *relayFlags) firstStart(cmd *cobra.Command, dir, invite string) error {
	if !cmd.Flags().Changed("capacity") {
		return fault.Usage.Errorf("%s holds no relay, and a new one needs --capacity", dir)
	}
	planned := &nodedir.Node{Role: nodedir.Relay, Dir: dir, StoreDir: cmp.Or(r.store, filepath.Join(dir, "store"))}
	if err := checkUnused(planned, disk.Due()); err != nil {
		return err
	}
	if invite != "-" && !network.IsToken(invite) && !exists(invite) {
		return fault.WithHint(fault.Local.Errorf("%s holds no relay, and --invite names no file", dir), "mount the relay's disk, or for a new relay put its invite in that file")
	}
	made := slices.DeleteFunc([]string{planned.StoreDir, dir}, exists)
	r.Addr = cmp.Or(r.Addr, defaultRelayAddr)
	node, token, err := r.makeRelay(cmd, dir, invite)
	if err != nil {
		return err
	}
	if err = join(cmd, node, token); errors.Is(err, quorum.ErrRefused) {
		undone := errors.Join(os.RemoveAll(node.IdentityDir()), os.Remove(filepath.Join(node.StoreDir, nodedir.MarkerFile)))
		for _, folder := range made {
			undone = errors.Join(undone, os.Remove(folder))
		}
		return fault.WithHint(errors.Join(err, undone),
			"if a relay has run with this invite, mount the disk that has its folder at "+node.Dir+"; a new relay needs a new invite")
	} else if err != nil {
		return err
	}
	return reportSettings(cmd, node, "It has joined the network.")
}

// join waits until the record nodes have given node a place in the invite, or refuse to.
func join(cmd *cobra.Command, node *nodedir.Node, token network.Token) error {
	client := transport.NewClient(node.Key, new(transport.Line))
	defer client.Close()
	records := quorum.New(node.Network, node.Key, client)
	_, err := program.Track(cmd, program.NoTimeout, func(ctx context.Context, tracker *progress.Tracker) (struct{}, error) {
		tracker.Phase("joining the network", 0)
		return progress.Await(ctx, tracker, func() (none struct{}, err error) {
			_, err = records.Take(ctx, token)
			return none, err
		})
	})
	return err
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// checkUnused fails if a relay has left data in planned's folders, or if the disk of either folder may be missing.
// due reports whether the system should have a drive mounted on a folder, and has none.
func checkUnused(planned *nodedir.Node, due func(folder string) bool) error {
	traces := append(writtenByRun(planned), filepath.Join(planned.StoreDir, nodedir.MarkerFile))
	if i := slices.IndexFunc(traces, exists); i >= 0 {
		return fault.WithHint(fault.Local.Errorf("%s holds no relay's key, but %s is from a relay that has run", planned.Dir, traces[i]),
			"mount the disk that has its key, or put the backup back with `baton relay restore --from`")
	}
	for _, folder := range []string{planned.Dir, planned.StoreDir} {
		if sign := signOfMissingDisk(folder, planned.Dir, due); sign != "" {
			return fault.WithHint(fault.Local.Errorf("no relay is set up in %s, since its disk may be missing: %s", folder, sign),
				"mount the disk; if this is the right place for a new relay, make it with `baton relay init`")
		}
	}
	return nil
}

// signOfMissingDisk returns evidence that folder's disk is missing, or "". Only folder and dir are allowed not to
// exist yet.
func signOfMissingDisk(folder, dir string, due func(string) bool) string {
	if _, err := os.Stat(folder); errors.Is(err, fs.ErrNotExist) && exists(folder) {
		return "that is a link to nothing"
	}
	above := filepath.Dir(filepath.Clean(folder))
	if _, err := os.Stat(above); errors.Is(err, fs.ErrNotExist) && above != filepath.Clean(dir) {
		return above + " is not there"
	}
	resolved, mount, _ := disk.Locate(folder) // making the folder says what else is wrong with its path
	for ; len(resolved) > len(mount); resolved = filepath.Dir(resolved) {
		if due(resolved) {
			return "/etc/fstab has a drive at " + resolved + ", and none is mounted there"
		}
	}
	return ""
}
