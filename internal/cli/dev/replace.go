package dev

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/cli/operate"
	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/role/authority"
	"baton/internal/role/recordnode"
	"baton/internal/storage/nodedir"
)

// Replace puts a new record node in place of the node with the given name, id or address, which may be dead. It runs
// the operators' own commands, and returns once the new node serves. If it was cut short, running it again finishes
// that change.
func Replace(ctx context.Context, dir, name string, rescue bool) (*Cluster, error) {
	unlock, err := lockExisting(dir, "replace")
	if err != nil {
		return nil, err
	}
	defer unlock()
	c, options, err := loadForAdding(Options{Dir: dir})
	if err != nil {
		return nil, err
	}
	at := slices.IndexFunc(c.Nodes, func(n Node) bool {
		return n.Role == nodedir.Record && (n.Name == name || n.ID.String() == name || n.Addr == name)
	})
	if at < 0 {
		return nil, fault.Usage.Errorf("the cluster has no record node %.80q", name)
	}
	ports, err := reserve(ctx, 1, c.Nodes)
	if err != nil {
		return nil, err
	}
	defer ports.giveBack()
	r := replacement{Options: options, old: c.Nodes[at], present: c.WithRole(nodedir.Record), rescue: rescue}
	if err := r.makeNode(ctx, ports.take()); err != nil {
		return nil, err
	}
	if err := r.change(ctx); err != nil {
		return nil, err
	}
	c.Nodes[at] = r.fresh
	if err := c.save(options.Dir); err != nil {
		return nil, err
	}
	_, err = stop(ctx, func() []int { return holderOf(r.old.Dir) })
	return c, err
}

// A replacement is the work of replacing one record node.
type replacement struct {
	Options
	old, fresh Node
	present    []Node
	rescue     bool
}

func (r *replacement) run(ctx context.Context, args ...string) error {
	if said, err := exec.CommandContext(ctx, r.Binary, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("baton %s: %w\n%s", strings.Join(args, " "), err, strings.TrimSpace(string(said)))
	}
	return nil
}

// makeNode makes the new node's folder, unless an earlier run did. The folder is named after the node that is
// replaced.
func (r *replacement) makeNode(ctx context.Context, addr string) error {
	dir := filepath.Join(r.Dir, r.old.Name+successorMark+r.old.ID.Short())
	node, err := nodedir.Inspect(dir)
	if err != nil {
		if err := r.run(ctx, "record", "init", "--dir", dir, "--addr", addr); err != nil {
			return err
		}
		if node, err = nodedir.Inspect(dir); err != nil {
			return err
		}
	}
	r.fresh = Node{
		Name: r.old.Name, Role: nodedir.Record, ID: node.Key.ID(), Dir: dir, Addr: node.Listen,
		Command: []string{r.Binary, "record", "run", "--dir", dir},
	}
	return nil
}

func (r *replacement) change(ctx context.Context) error {
	operator, err := authority.Open(r.Dir)
	if err == nil {
		err = operator.Refresh(ctx)
	}
	if err == nil && !operator.Network.IsRecordNode(r.fresh.ID) {
		err = r.propose(ctx, operator)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if running := holderOf(r.fresh.Dir); running != nil {
		r.fresh.PID = running[0]
	} else {
		first := r.fresh
		first.Command = append(slices.Clone(first.Command), "--network", filepath.Join(r.Dir, authority.DraftFile))
		process, err := start(first, first.Dir, cancel)
		if err != nil {
			return err
		}
		r.fresh.PID = process.Pid
	}
	if err := r.awaitTakeover(ctx, operator); err != nil {
		return err
	}
	return operator.Refresh(ctx)
}

// propose signs the draft, unless an earlier run did, and approves it for each node that has its folder.
func (r *replacement) propose(ctx context.Context, operator *authority.Authority) error {
	if !network.Lists(operator.Draft().Records, r.fresh.ID) {
		err := r.run(ctx, "network", "change", "--dir", r.Dir, "--instead", "--remove", r.old.ID.String(), "--add", r.fresh.ID.String()+"@"+r.fresh.Addr)
		if err != nil {
			return err
		}
	}
	for _, node := range r.present {
		if _, err := nodedir.Inspect(node.Dir); err != nil || !operator.Network.IsRecordNode(node.ID) {
			continue
		}
		if err := r.run(ctx, "record", "approve", "--dir", node.Dir, filepath.Join(r.Dir, authority.DraftFile), fmt.Sprint("--rescue=", r.rescue)); err != nil {
			return err
		}
	}
	return nil
}

// awaitTakeover returns once the new node serves, and the old one is no longer needed.
func (r *replacement) awaitTakeover(ctx context.Context, operator *authority.Authority) error {
	client := transport.NewClient(operator.Key, new(transport.Line))
	defer client.Close()
	for {
		copied := r.storeBytes()
		err := until(ctx, func(ctx context.Context) error {
			return operate.TakenOver(ctx, client, operator.Network, r.fresh.Peer())
		})
		if err == nil || ctx.Err() != nil || r.storeBytes() == copied { // a long record takes a while to copy
			return err
		}
	}
}

func (r *replacement) storeBytes() int64 {
	if node, err := nodedir.Inspect(r.fresh.Dir); err == nil {
		if info, err := os.Stat(filepath.Join(node.StoreDir, recordnode.StoreFile)); err == nil {
			return info.Size()
		}
	}
	return 0
}
