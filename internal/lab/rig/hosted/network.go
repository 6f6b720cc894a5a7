package hosted

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/timed"
	"baton/internal/system/wait"
)

const (
	relayDisk    = 20e9
	mostUsers    = 2000
	readyTimeout = 2 * time.Minute
	readyEvery   = 250 * time.Millisecond
)

// MetricsAddr is within each node's own host.
const MetricsAddr = "127.0.0.1:9464"

// regions are given to relays in turn.
var regions = []string{"americas", "europe", "asia"}

// Config says what runs, and where its files go.
type Config struct {
	Baton string // the program
	Dir   string // an empty folder for all data
}

// A Network is record nodes and relays. Its caller stops it, even if it failed to start.
type Network struct {
	Config
	TimeScale  int
	Desk       *Host      // where the operator's commands run, on the first machine; nil is this process's own namespace
	Rendezvous Rendezvous // every machine makes the same calls, and each does the part of its own hosts
	// InGroups has the users share one invite, and the relays of each region another, which is quicker. Builds before 2609d00 can't make such.
	InGroups bool
	// Measured has the nodes serve their metrics at [MetricsAddr], and all processes keep a [Network.TimesFile].
	Measured bool

	Records, Relays []*Node
	dev             *cluster.Cluster
	usersInvite     string // with InGroups
}

// A Node is a record node or a relay. Only that of a local host has a process.
type Node struct {
	*cluster.Node
	Host *Host
}

// on returns a way to run baton on h, with the threads of a small machine.
func (w *Network) on(h *Host) *cluster.User {
	limit := []string{"env", fmt.Sprint("GOMAXPROCS=", min(2+int(h.Mbit)/500, runtime.NumCPU()))}
	if h.Cores > 0 {
		limit = []string{"taskset", "--cpu-list", fmt.Sprint("0-", h.Cores-1)}
	}
	if w.Measured {
		limit = append(limit, "env", timed.Variable+"="+w.TimesFile(h))
	}
	return &cluster.User{Binary: w.Baton, Home: filepath.Join(w.Dir, h.Name), Prefix: append(h.Enter(), limit...)}
}

// TimesFile returns where h's latest process has noted the times of its requests. See package timed.
func (w *Network) TimesFile(h *Host) string { return filepath.Join(w.Dir, h.Name+".times") }

func (w *Network) operator() *cluster.User {
	operator := &cluster.User{Binary: w.Baton, Home: filepath.Join(w.Dir, "no-home")}
	if w.Desk != nil {
		operator.Prefix = w.Desk.Enter()
	}
	return operator
}

// operate runs a `baton network` command.
func (w *Network) operate(ctx context.Context, args ...string) cluster.Result {
	return w.operator().Run(ctx, append([]string{"network", "--dir", w.networkDir()}, args...)...)
}

func (w *Network) networkDir() string { return filepath.Join(w.Dir, "network") }

// File returns this machine's copy of the network's first public file.
func (w *Network) File() string {
	if w.dev != nil {
		return w.dev.NetworkFile
	}
	return filepath.Join(w.Dir, "network.json")
}

// share has one machine produce a text, and returns it on any.
func (w *Network) share(ctx context.Context, machine int, name string, produce func() (string, error)) (string, error) {
	if machine != w.Rendezvous.Self {
		return w.Rendezvous.Read(ctx, machine, name)
	}
	text, err := produce()
	if err != nil {
		return "", err
	}
	return text, w.Rendezvous.Post(ctx, name, text)
}

// shareFile runs an operator's command, and copies a file that it has written to path, on every machine.
func (w *Network) shareFile(ctx context.Context, written, path string, args ...string) error {
	text, err := w.share(ctx, 0, filepath.Base(path), func() (string, error) {
		failure := w.operate(ctx, args...).Err()
		text, err := os.ReadFile(filepath.Join(w.networkDir(), written))
		return string(text), cmp.Or(failure, err)
	})
	return cmp.Or(err, os.WriteFile(path, []byte(text), 0o644))
}

func said(result cluster.Result) (string, error) {
	return strings.TrimSpace(result.Stdout), result.Err()
}

// invite returns h's invite on h's machine.
func (w *Network) invite(ctx context.Context, h *Host, args ...string) (string, error) {
	if h.Remote && w.Rendezvous.Self > 0 {
		return "", nil
	}
	return w.share(ctx, 0, "the invite of "+h.Name, func() (string, error) {
		return said(w.operate(ctx, append([]string{"invite"}, args...)...))
	})
}

func (w *Network) nodes(role string, before int, hosts ...*Host) (nodes []*Node) {
	for i, h := range hosts {
		n := &cluster.Node{Name: fmt.Sprint(role, "-", before+i), Role: role, Dir: filepath.Join(w.Dir, h.Name), Addr: h.Public.String()}
		nodes = append(nodes, &Node{n, h})
	}
	return nodes
}

func (w *Network) run(n *Node, flags ...string) error {
	if w.Measured {
		flags = append(flags, "--metrics", MetricsAddr)
	}
	n.Command = slices.Concat(w.on(n.Host).Prefix, []string{w.Baton, n.Role, "run", "--dir", n.Dir}, flags)
	return n.Start()
}

// Start returns when every relay is on the roster, but those of lost machines.
func (w *Network) Start(ctx context.Context, records, relays []*Host) error {
	w.Records, w.Relays = w.nodes("record", 0, records...), w.nodes("relay", 0, relays...)
	if err := w.startRecords(ctx); err != nil {
		return err
	}
	groups, err := w.inviteGroups(ctx)
	if err == nil && w.InGroups {
		w.usersInvite, err = w.inviteMany(ctx, "users", mostUsers, "--user", "user")
	}
	if err != nil {
		return err
	}
	var started atomic.Int32
	err = Each(len(relays), func(i int) error {
		err := w.startRelay(ctx, i, groups[i%len(groups)])
		if err == nil && !relays[i].Remote {
			started.Add(1)
		}
		return err
	})
	if err != nil {
		return err
	}
	counts, _, err := w.Rendezvous.Gather(ctx, "relays started", strings.Repeat("r", int(started.Load())))
	if err != nil {
		return err
	}
	_, err = w.share(ctx, 0, "the roster", func() (string, error) { return "", w.awaitRelays(ctx, len(strings.Join(counts, ""))) })
	return err
}

// StartOnLoopback is [Network.Start] by `baton dev up`, which needs no root. The hosts only lend their names.
func (w *Network) StartOnLoopback(ctx context.Context, records, relays, users []*Host) (err error) {
	options := cluster.Options{
		Binary: w.Baton, Dir: w.networkDir(), Records: len(records), Relays: len(relays), Capacity: relays[0].DiskBytes, TimeScale: w.TimeScale,
	}
	for _, h := range users {
		options.Users = append(options.Users, h.Name)
	}
	if w.dev, err = cluster.Start(ctx, options); err != nil {
		return err
	}
	for i, n := range w.dev.Records() {
		w.Records = append(w.Records, &Node{n, records[i]})
	}
	for i, n := range w.dev.Relays() {
		w.Relays = append(w.Relays, &Node{n, relays[i]})
	}
	return nil
}

// awaitRelays does without a hundredth of them after a while, since of many machines some have bad lines.
func (w *Network) awaitRelays(ctx context.Context, due int) error {
	for began := time.Now(); ; {
		status, err := cluster.Last[struct {
			Up int `json:"relays_up"`
		}](w.operate(ctx, "status", "--json"))
		if status.Up >= due || time.Since(began) > readyTimeout/4 && status.Up >= due-due/100 {
			return nil
		}
		if time.Since(began) > readyTimeout || wait.Sleep(ctx, readyEvery) != nil {
			return errors.Join(fmt.Errorf("only %d of %d relays came up", status.Up, due), err)
		}
	}
}

func (w *Network) card(ctx context.Context, n *Node) (string, error) {
	return w.share(ctx, n.Host.Machine, "the card of "+n.Name, func() (string, error) {
		return said(w.on(n.Host).Run(ctx, "record", "init", "--dir", n.Dir, "--addr", n.Addr))
	})
}

func (w *Network) startRecords(ctx context.Context) (err error) {
	args := []string{"init", "--private", "--time-scale", strconv.Itoa(w.TimeScale)}
	for _, n := range w.Records {
		if !n.Host.Remote || w.Rendezvous.Self == 0 {
			card, err := w.card(ctx, n)
			if args = append(args, card); err != nil {
				return err
			}
		}
	}
	err = w.shareFile(ctx, "network.json", w.File(), args...)
	for _, n := range w.Records {
		if err == nil && !n.Host.Remote {
			err = w.run(n, "--network", w.File())
		}
	}
	return err
}

// inviteGroups returns each region's invite, which is empty if each relay gets its own.
func (w *Network) inviteGroups(ctx context.Context) (tokens []string, err error) {
	tokens = make([]string, len(regions))
	for i, region := range regions {
		if w.InGroups && err == nil {
			tokens[i], err = w.inviteMany(ctx, region, len(w.Relays), "--volunteers", region, "--region", region)
		}
	}
	return tokens, err
}

// inviteMany returns one invite for count members, on every machine.
func (w *Network) inviteMany(ctx context.Context, name string, count int, args ...string) (string, error) {
	return w.share(ctx, 0, "the invite of "+name, func() (string, error) {
		return said(w.operate(ctx, append([]string{"invite", "--count", strconv.Itoa(count)}, args...)...))
	})
}

// startRelay tells an outbound-only relay nothing. It finds that out for itself.
func (w *Network) startRelay(ctx context.Context, i int, token string) (err error) {
	n := w.Relays[i]
	if token == "" {
		token, err = w.invite(ctx, n.Host, "--relay", "volunteer-"+strconv.Itoa(i), "--region", regions[i%len(regions)])
	}
	if err != nil || n.Host.Remote {
		return err
	}
	args := []string{"relay", "init", token, "--dir", n.Dir, "--capacity", fmt.Sprint(cmp.Or(n.Host.DiskBytes, relayDisk), "B"), "--uplink", fmt.Sprintf("%.0fMbit", n.Host.Mbit)}
	if !n.Host.OutboundOnly {
		args = append(args, "--addr", n.Addr)
	}
	if err := w.on(n.Host).Run(ctx, args...).Err(); err != nil {
		return err
	}
	return w.run(n)
}

// Replace puts a new record node on h in the place of a dead one, by the operators' steps. On
// the first machine it returns when a quorum serves in the new epoch. All machines must have added h.
func (w *Network) Replace(ctx context.Context, dead *Node, h *Host) error {
	fresh, draft := w.nodes("record", len(w.Records), h)[0], filepath.Join(w.Dir, "draft.json")
	others := slices.DeleteFunc(slices.Clone(w.Records), func(n *Node) bool { return n == dead || n.Host.Remote })
	if w.Records = append(w.Records, fresh); len(others) == 0 && h.Remote && w.Rendezvous.Self > 0 {
		return nil
	}
	card, err := w.card(ctx, fresh)
	if err == nil {
		err = w.shareFile(ctx, "next.json", draft, "change", "--remove", dead.Addr, "--add", card)
	}
	if err == nil && !h.Remote {
		err = w.run(fresh, "--network", draft)
	}
	for _, n := range others {
		if err == nil {
			err = w.on(n.Host).Run(ctx, "record", "approve", "--dir", n.Dir, draft).Err()
		}
	}
	if err == nil && w.Rendezvous.Self == 0 && !w.operator().AwaitEpoch(ctx, w.networkDir(), 1) {
		return ctx.Err()
	}
	return err
}

// Reach asks a relay how it is called.
func (w *Network) Reach(ctx context.Context, n *Node) (wire.ReachStatus, error) {
	status, err := cluster.Last[wire.RelayStatus](w.on(n.Host).JSON(ctx, "relay", "status", "--dir", n.Dir))
	return status.Reach, err
}

// Join makes a user on h, if that is local. Other machines learn its id from [Network.IDOf].
func (w *Network) Join(ctx context.Context, h *Host) (user *cluster.User, err error) {
	if w.dev != nil {
		user = w.dev.User(h.Name)
	} else {
		token := w.usersInvite
		if token == "" {
			token, err = w.invite(ctx, h, "--user", h.Name)
		}
		if err != nil || h.Remote {
			return nil, err
		}
		user = w.on(h)
		joined, err := cluster.Last[struct{ ID string }](user.JSON(ctx, "join", token))
		if user.ID = joined.ID; err != nil {
			return nil, err
		}
	}
	return user, w.Rendezvous.Post(ctx, "the id of "+h.Name, user.ID)
}

// JoinMany makes count more users on h, and returns their ids if that is local. They can be named, but run nothing.
func (w *Network) JoinMany(ctx context.Context, h *Host, count int) ([]string, error) {
	name := "beside-" + h.Name
	token, err := w.inviteMany(ctx, name, count, "--user", name)
	if err != nil || h.Remote {
		return nil, err
	}
	ids := make([]string, count)
	return ids, Each(count, func(i int) error {
		user := w.on(h)
		user.Home = filepath.Join(w.Dir, name, strconv.Itoa(i))
		joined, err := cluster.Last[struct{ ID string }](user.JSON(ctx, "join", token))
		ids[i] = joined.ID
		return err
	})
}

// IDOf waits for the user on h to have joined.
func (w *Network) IDOf(ctx context.Context, h *Host) (string, error) {
	return w.Rendezvous.Read(ctx, h.Machine, "the id of "+h.Name)
}

// Local returns this machine's nodes that were started.
func (w *Network) Local() []*Node {
	return slices.DeleteFunc(slices.Concat(w.Records, w.Relays), func(n *Node) bool { return n.PID() == 0 })
}

// Stop ends every node, and reports those that had ended by themselves.
func (w *Network) Stop() (err error) {
	for _, n := range w.Local() {
		if n.Crashed() {
			err = errors.Join(err, fmt.Errorf("%s ended by itself:\n%s", n.Name, n.LogTail(4000)))
		}
		err = errors.Join(err, n.Kill())
	}
	if w.dev != nil {
		err = errors.Join(err, w.dev.Stop())
	}
	return err
}
