package dev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/home"
	"baton/internal/role/authority"
	"baton/internal/storage/nodedir"
	"baton/internal/system/disk"
	"baton/internal/system/progress"
)

// The defaults of [Options], and the most relays of one cluster.
const (
	defaultRelays   = 8
	defaultRecords  = 5
	defaultCapacity = 10_000_000_000
	maxRelays       = 4096
)

var defaultUsers = []string{"alice", "bob"}

// Options describe a cluster. A zero field has the default of `baton dev up`.
type Options struct {
	Dir          string
	Binary       string // the baton program; by default, the running one
	Relays       int    // [NoRelays] for none
	OutboundOnly int    // how many of the relays are outbound-only
	Records      int
	Gateways     []string // their addresses; see [AnyPort]
	Users        []string
	Capacity     int64 // of each relay, in bytes
	TimeScale    int
	Format       int
	Page         bool // also serve the page on which browsers receive
}

// NoRelays asks for a cluster of record nodes alone.
const NoRelays = -1

func (o Options) filled() (_ Options, err error) {
	o.Relays, o.Records = max(cmp.Or(o.Relays, defaultRelays), 0), cmp.Or(o.Records, defaultRecords)
	o.Capacity, o.TimeScale = cmp.Or(o.Capacity, defaultCapacity), cmp.Or(o.TimeScale, 1)
	if o.Users == nil {
		o.Users = defaultUsers
	}
	if o.Binary == "" {
		o.Binary, err = os.Executable()
	}
	if err == nil {
		o.Binary, err = filepath.Abs(o.Binary)
	}
	if err == nil {
		o.Dir, err = filepath.Abs(o.Dir)
	}
	return o, cmp.Or(err, o.check())
}

func (o Options) check() error {
	for i, name := range o.Users {
		if err := home.CheckName(name); err != nil {
			return fault.Usage.Wrap(err)
		}
		if !filepath.IsLocal(name) || filepath.Base(name) != name || name == "." || slices.Contains(o.Users[:i], name) {
			return fault.Usage.Errorf("the user %.80q is named twice, or can't name a folder", name)
		}
	}
	for i, addr := range o.Gateways {
		if addr == AnyPort {
			continue
		} else if err := cmp.Or(network.CheckGatewayAddr(addr), (&network.Network{Private: true}).CheckAddr(addr)); err != nil {
			return err
		} else if slices.Contains(o.Gateways[:i], addr) {
			return fault.Usage.Errorf("the gateway %s is given twice", addr)
		}
	}
	if o.OutboundOnly < 0 || o.OutboundOnly > o.Relays {
		return fault.Usage.Errorf("--outbound-only must be 0 to %d, the number of relays", o.Relays)
	}
	if format := delivery.Format(o.Format); format != 0 && (format < delivery.Format2 || format > delivery.NewestFormat) {
		return fault.Usage.Errorf("the format must be 2 to %d", delivery.NewestFormat)
	}
	if o.Relays > maxRelays || o.Records < 1 || o.Records > network.MaxRecords || o.TimeScale < 1 || o.TimeScale > network.MaxTimeScale {
		return fault.Usage.Errorf("a cluster has at most %d relays, 1 to %d record nodes and a time scale of 1 to %d",
			maxRelays, network.MaxRecords, network.MaxTimeScale)
	}
	return nil
}

// Up makes a cluster in options.Dir, or starts the stopped one that is there. It
// returns once every record node answers and lists every relay, and the users
// have joined. The nodes outlive the caller, unless Up fails.
func Up(ctx context.Context, options Options) (*Cluster, error) {
	options, err := options.filled()
	if err != nil {
		return nil, err
	}
	if options.OutboundOnly > 0 && options.OutboundOnly == options.Relays {
		return nil, fault.Usage.Errorf("outbound-only relays need a reachable one to attach to")
	}
	if err := disk.MkdirAll(options.Dir, 0o700); err != nil {
		return nil, fault.Local.Wrap(err)
	}
	unlock, err := lock(options.Dir, "up")
	if err != nil {
		return nil, err
	}
	defer unlock()
	c, err := Load(options.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		var ports *portPool
		if ports, err = reserve(ctx, options.ports(), nil); err != nil {
			return nil, err
		}
		defer ports.giveBack()
		c, err = create(ctx, options, ports)
	} else if err == nil {
		if err = c.checkStopped(options.Dir); err == nil { // the nodes may have been stopped one by one
			err = stopPage(ctx, options.Dir)
		}
		for _, node := range c.processes() { // the program that made the cluster may be older, or gone
			node.Command[0] = options.Binary
		}
	}
	if err != nil {
		return nil, err
	}
	return c, c.launch(ctx, options.Dir, c.Nodes, c.PageServer, func(ctx context.Context, operator *authority.Authority) error {
		return c.joinUsers(ctx, operator, options.Users)
	})
}

func (o Options) ports() int {
	count := o.Records + o.Relays + len(o.Gateways)
	if o.Page {
		count += pagePorts
	}
	return count
}

func (c *Cluster) checkStopped(dir string) error {
	for _, node := range c.Nodes {
		if holder, running := nodedir.Running(node.Dir); running {
			return fault.WithHint(fmt.Errorf("the cluster in %s is up already: %s is process %d", dir, node.Name, holder.PID),
				"`baton dev down` stops it, and `baton dev add` adds relays")
		}
	}
	return nil
}

// Add starts more relays like the first, and returns once the record nodes that
// answer list them. It returns the whole cluster, with the new relays last.
func Add(ctx context.Context, dir string, relays, outboundOnly int) (*Cluster, error) {
	unlock, err := lockExisting(dir, "add")
	if err != nil {
		return nil, err
	}
	defer unlock()
	c, options, err := loadForAdding(Options{Dir: dir, Relays: relays, OutboundOnly: outboundOnly})
	if err != nil {
		return nil, err
	}
	operator, err := authority.Open(dir)
	if err != nil {
		return nil, err
	}
	ports, err := reserve(ctx, relays, c.Nodes)
	if err != nil {
		return nil, err
	}
	defer ports.giveBack()
	before := len(c.Nodes)
	if err := c.createRelays(options, operator, ports); err != nil {
		return nil, err
	}
	return c, c.launch(ctx, dir, c.Nodes[before:], nil, func(context.Context, *authority.Authority) error { return nil })
}

// loadForAdding takes the capacity from the first relay whose folder is still there.
func loadForAdding(options Options) (*Cluster, Options, error) {
	c, err := Load(options.Dir)
	if err != nil {
		return nil, Options{}, err
	}
	for _, relay := range c.WithRole(nodedir.Relay) {
		if node, err := nodedir.Inspect(relay.Dir); err == nil {
			options.Capacity = node.Relay.Capacity
			break
		}
	}
	options, err = options.filled()
	return c, options, err
}

func (c *Cluster) joinUsers(ctx context.Context, operator *authority.Authority, names []string) error {
	if len(c.Users) > 0 {
		return nil
	}
	homes := make([]*home.Home, len(names))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(initsAtOnce)
	for i, name := range names {
		group.Go(func() (err error) {
			homes[i], err = joinUser(ctx, operator, name)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	c.Users = map[string]User{}
	for i, name := range names {
		c.Users[name] = User{ID: homes[i].Key.ID(), Home: homes[i].Dir}
	}
	for _, h := range homes {
		group.Go(func() error { return h.EditContacts(c.addUsers) })
	}
	return group.Wait()
}

func joinUser(ctx context.Context, operator *authority.Authority, name string) (*home.Home, error) {
	dir := filepath.Join(operator.Dir, "users", name)
	if joined, err := home.Open(dir); err == nil {
		return joined, nil
	}
	token, _, err := operator.Invite(network.Invite{Role: network.User}, name)
	if err != nil {
		return nil, err
	}
	return home.Join(ctx, dir, token, progress.New(func(string) {}))
}

func (c *Cluster) addUsers(contacts home.Contacts) error {
	for name, user := range c.Users {
		contacts[name] = user.ID
	}
	return nil
}
