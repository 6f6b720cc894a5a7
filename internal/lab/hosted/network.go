package hosted

import (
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

	"baton/internal/lab/cluster"
	"baton/internal/mech/progress"
)

const (
	port         = ":7440"
	relayDisk    = "20GB"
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
	Desk      []string // the words that run the operator's commands where they reach the hosts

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
	return &cluster.User{Binary: w.Baton, Home: filepath.Join(w.Dir, h.Name), Prefix: h.Enter(), Env: []string{threads}}
}

// Operate runs a `baton network` command.
func (w *Network) Operate(ctx context.Context, args ...string) cluster.Result {
	operator := cluster.User{Binary: w.Baton, Home: filepath.Join(w.Dir, "no-home"), Prefix: w.Desk}
	return operator.Run(ctx, append([]string{"network", "--dir", w.networkDir()}, args...)...)
}

func (w *Network) networkDir() string { return filepath.Join(w.Dir, "network") }

func (w *Network) invite(ctx context.Context, args ...string) (string, error) {
	w.inviting.Lock()
	defer w.inviting.Unlock()
	result := w.Operate(ctx, append([]string{"invite"}, args...)...)
	return strings.TrimSpace(result.Stdout), result.Err()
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
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for {
		status, err := cluster.Last[struct {
			Up int `json:"relays_up"`
		}](w.Operate(ctx, "status", "--json"))
		if status.Up == len(relays) {
			return nil
		}
		if progress.Sleep(ctx, readyEvery) != nil {
			return errors.Join(fmt.Errorf("only %d of %d relays came up", status.Up, len(relays)), err)
		}
	}
}

func (w *Network) startRecords(ctx context.Context) error {
	args := []string{"init", "--private", "--time-scale", strconv.Itoa(w.TimeScale)}
	for _, n := range w.Records {
		card := w.on(n.Host).Run(ctx, "record", "init", "--dir", n.Dir, "--addr", n.Host.Addr+port)
		if err := card.Err(); err != nil {
			return err
		}
		args = append(args, strings.TrimSpace(card.Stdout))
	}
	if err := w.Operate(ctx, args...).Err(); err != nil {
		return err
	}
	for _, n := range w.Records {
		n.Process = w.on(n.Host).Start(ctx, "record", "run", "--dir", n.Dir, "--network", filepath.Join(w.networkDir(), "network.json"))
	}
	return nil
}

func (w *Network) startRelay(ctx context.Context, i int) error {
	token, err := w.invite(ctx, "--relay", "volunteer-"+strconv.Itoa(i), "--region", Regions[i%len(Regions)])
	if err != nil {
		return err
	}
	n := w.Relays[i]
	volunteer := w.on(n.Host)
	if err := volunteer.Run(ctx, "relay", "init", token, "--dir", n.Dir, "--addr", n.Host.Addr+port,
		"--capacity", relayDisk, "--uplink", fmt.Sprintf("%.0fMbit", n.Host.Mbit)).Err(); err != nil {
		return err
	}
	n.Process = volunteer.Start(ctx, "relay", "run", "--dir", n.Dir)
	return nil
}

// Join makes a user on h.
func (w *Network) Join(ctx context.Context, h *Host) (*Person, error) {
	token, err := w.invite(ctx, "--user", h.Name)
	if err != nil {
		return nil, err
	}
	user := w.on(h)
	joined, err := cluster.Last[struct{ ID string }](user.JSON(ctx, "join", token))
	user.ID = joined.ID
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
