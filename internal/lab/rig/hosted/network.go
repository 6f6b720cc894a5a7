package hosted

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	"baton/internal/system/progress"
)

const (
	port         = ":7440"
	relayDisk    = 20e9
	readyTimeout = 2 * time.Minute
	readyEvery   = 250 * time.Millisecond
)

// Regions are given to relays in turn.
var Regions = []string{"americas", "europe", "asia"}

// Config says what runs, and where its files go.
type Config struct {
	Baton string // the program
	Dir   string // an empty folder for all data
	Logs  string // a folder for every process's log, if they are wanted
}

// A Network is record nodes and relays. Its caller stops it, even if it failed to start.
type Network struct {
	Config
	TimeScale int
	Desk      *Host // where the operator's commands run; nil is this process's own namespace
	Board     Board // every machine makes the same calls, and each does the part of its own hosts

	Records, Relays []*Node
	inviting        sync.Mutex
}

// A Node is a record node or a relay.
type Node struct {
	*cluster.Process
	Host *Host
	Dir  string
}

// DiskBytes adds up the sizes of the node's files.
func (n *Node) DiskBytes() int64 { return (&cluster.Node{Dir: n.Dir}).DiskBytes() }

// A Person is a user on a host of their own.
type Person struct {
	*cluster.User
	Host *Host
}

// on returns a way to run baton on h, with the threads of a small machine.
func (w *Network) on(h *Host) *cluster.User {
	threads := fmt.Sprint("GOMAXPROCS=", 2+int(h.Mbit)/500)
	user := &cluster.User{Binary: w.Baton, Home: filepath.Join(w.Dir, h.Name), Prefix: h.Enter(), Env: []string{threads}}
	if h.Cores > 0 {
		user.Prefix, user.Env = append(user.Prefix, "taskset", "--cpu-list", fmt.Sprint("0-", h.Cores-1)), nil
	}
	return user
}

// Operate runs a `baton network` command.
func (w *Network) Operate(ctx context.Context, args ...string) cluster.Result {
	operator := cluster.User{Binary: w.Baton, Home: filepath.Join(w.Dir, "no-home")}
	if w.Desk != nil {
		operator.Prefix = w.Desk.Enter()
	}
	return operator.Run(ctx, append([]string{"network", "--dir", w.networkDir()}, args...)...)
}

func (w *Network) networkDir() string { return filepath.Join(w.Dir, "network") }

func (w *Network) operates() bool { return w.Desk == nil || !w.Desk.Remote }

// share returns what the machine that is at it has made, on every machine.
func (w *Network) share(ctx context.Context, key string, atIt bool, produce func() (string, error)) (string, error) {
	if atIt {
		text, err := produce()
		if err != nil {
			return "", err
		}
		w.Board.Post(key, text)
	}
	return w.Board.Read(ctx, key)
}

func said(result cluster.Result) (string, error) {
	return strings.TrimSpace(result.Stdout), result.Err()
}

func (w *Network) invite(ctx context.Context, h *Host, args ...string) (string, error) {
	return w.share(ctx, "the invite of "+h.Name, w.operates(), func() (string, error) {
		w.inviting.Lock()
		defer w.inviting.Unlock()
		return said(w.Operate(ctx, append([]string{"invite"}, args...)...))
	})
}

func (w *Network) nodes(hosts []*Host) (nodes []*Node) {
	for _, h := range hosts {
		nodes = append(nodes, &Node{Host: h, Dir: filepath.Join(w.Dir, h.Name)})
	}
	return nodes
}

// Start returns when every relay is on the roster. The nodes run until ctx ends.
func (w *Network) Start(ctx context.Context, records, relays []*Host) error {
	w.Records, w.Relays = w.nodes(records), w.nodes(relays)
	if err := w.startRecords(ctx); err != nil {
		return err
	}
	if err := Each(len(relays), func(i int) error { return w.startRelay(ctx, i) }); err != nil {
		return err
	}
	_, err := w.share(ctx, "the roster", w.operates(), func() (string, error) { return "", w.awaitRelays(ctx) })
	return err
}

func (w *Network) awaitRelays(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for {
		status, err := cluster.Last[struct {
			Up int `json:"relays_up"`
		}](w.Operate(ctx, "status", "--json"))
		if status.Up == len(w.Relays) {
			return nil
		}
		if progress.Sleep(ctx, readyEvery) != nil {
			return errors.Join(fmt.Errorf("only %d of %d relays came up", status.Up, len(w.Relays)), err)
		}
	}
}

func (w *Network) startRecords(ctx context.Context) error {
	args := []string{"init", "--private", "--time-scale", strconv.Itoa(w.TimeScale)}
	for _, n := range w.Records {
		card, err := w.share(ctx, "the card of "+n.Host.Name, !n.Host.Remote, func() (string, error) {
			return said(w.on(n.Host).Run(ctx, "record", "init", "--dir", n.Dir, "--addr", n.Host.Addr+port))
		})
		if err != nil {
			return err
		}
		args = append(args, card)
	}
	public, err := w.share(ctx, "the network's file", w.operates(), func() (string, error) {
		initErr := w.Operate(ctx, args...).Err()
		public, err := os.ReadFile(filepath.Join(w.networkDir(), "network.json"))
		return string(public), cmp.Or(initErr, err)
	})
	file := filepath.Join(w.Dir, "network.json")
	if err := cmp.Or(err, os.WriteFile(file, []byte(public), 0o644)); err != nil {
		return err
	}
	for _, n := range w.Records {
		if !n.Host.Remote {
			n.Process = w.on(n.Host).Start(ctx, "record", "run", "--dir", n.Dir, "--network", file)
		}
	}
	return nil
}

func (w *Network) startRelay(ctx context.Context, i int) error {
	n := w.Relays[i]
	token, err := w.invite(ctx, n.Host, "--relay", "volunteer-"+strconv.Itoa(i), "--region", Regions[i%len(Regions)])
	if err != nil || n.Host.Remote {
		return err
	}
	volunteer := w.on(n.Host)
	args := []string{"relay", "init", token, "--dir", n.Dir, "--capacity", fmt.Sprint(cmp.Or(n.Host.DiskBytes, relayDisk), "B"), "--uplink", fmt.Sprintf("%.0fMbit", n.Host.Mbit)}
	if !n.Host.home {
		args = append(args, "--addr", n.Host.Addr+port)
	}
	if err := volunteer.Run(ctx, args...).Err(); err != nil {
		return err
	}
	n.Process = volunteer.Start(ctx, "relay", "run", "--dir", n.Dir)
	return nil
}

// Reach asks a relay how it is called.
func (w *Network) Reach(ctx context.Context, n *Node) (wire.ReachStatus, error) {
	status, err := cluster.Last[wire.RelayStatus](w.on(n.Host).JSON(ctx, "relay", "status", "--dir", n.Dir))
	return status.Reach, err
}

// Join makes a user on h.
func (w *Network) Join(ctx context.Context, h *Host) (*Person, error) {
	token, err := w.invite(ctx, h, "--user", h.Name)
	if err != nil {
		return nil, err
	}
	user := w.on(h)
	user.ID, err = w.share(ctx, "the id of "+h.Name, !h.Remote, func() (string, error) {
		joined, err := cluster.Last[struct{ ID string }](user.JSON(ctx, "join", token))
		return joined.ID, err
	})
	return &Person{user, h}, err
}

// Stop ends every node, and reports those that had ended by themselves.
func (w *Network) Stop() (err error) {
	for _, n := range slices.Concat(w.Records, w.Relays) {
		if n.Process == nil {
			continue
		}
		result := n.Kill()
		if result.Code >= 0 {
			err = errors.Join(err, &cluster.ExitError{Result: result})
		}
		err = errors.Join(err, w.KeepLog(result.Args[0], n.Host, result.Stderr))
	}
	return err
}

// KeepLog saves a process's log, if logs are wanted.
func (w *Network) KeepLog(role string, h *Host, text string) error {
	if w.Logs == "" {
		return nil
	}
	return os.WriteFile(filepath.Join(w.Logs, fmt.Sprintf("%s-%s-%.0f.log", role, h.Name, h.Mbit)), []byte(text), 0o644)
}
