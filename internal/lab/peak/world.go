package peak

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/lab/cluster"
	"baton/internal/mech/progress"
)

const (
	recordNodes      = 5
	recordLink  Link = 1000
	port             = ":7440"
	relayDisk        = "20GB"
	// With timers this much faster, the repair of a relay that leaves competes
	// with the users in the same run.
	timeScale    = "10"
	setUpsAtOnce = 16
	readyTimeout = time.Minute
)

var regions = []string{"americas", "europe", "asia"}

// A world is a network that was set up as operators would, each node on its own host.
type world struct {
	Config
	hub             *hub
	records, relays []*node
	inviting        sync.Mutex
}

// A node is a record node or a relay.
type node struct {
	*cluster.Process
	host *host
	dir  string
	left bool // guarded by the run's lock
}

// on returns a way to run baton on h, with the threads of a small machine.
func (w *world) on(h *host) *cluster.User {
	threads := fmt.Sprint("GOMAXPROCS=", 2+int(h.link)/500)
	return &cluster.User{Binary: w.Baton, Home: filepath.Join(w.Dir, h.name), Prefix: h.enter(), Env: []string{threads}}
}

// operate runs a command of the network's operator, and returns its output.
func (w *world) operate(ctx context.Context, args ...string) cluster.Result {
	operator := cluster.User{Binary: w.Baton, Home: filepath.Join(w.Dir, "no-home")}
	return operator.Run(ctx, append([]string{"network", "--dir", w.networkDir()}, args...)...)
}

func (w *world) networkDir() string { return filepath.Join(w.Dir, "network") }

func (w *world) invite(ctx context.Context, args ...string) (string, error) {
	w.inviting.Lock()
	defer w.inviting.Unlock()
	result := w.operate(ctx, append([]string{"invite"}, args...)...)
	return strings.TrimSpace(result.Stdout), result.Err()
}

func (w *world) newNode(ctx context.Context, link Link) (*node, error) {
	h, err := w.hub.add(ctx, link, mostMTU)
	return &node{host: h, dir: filepath.Join(w.Dir, h.name)}, err
}

// start returns when every relay is on the roster. The nodes run until ctx ends.
func (w *world) start(ctx context.Context, links []Link) (err error) {
	if w.hub, err = newHub(ctx); err != nil {
		return err
	}
	if err := w.startRecords(ctx); err != nil {
		return err
	}
	w.relays = make([]*node, len(links))
	if err := each(len(links), func(i int) error { return w.startRelay(ctx, i, links[i]) }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for {
		status, err := cluster.Last[struct {
			Up int `json:"relays_up"`
		}](w.operate(ctx, "status", "--json"))
		if status.Up == len(links) {
			return nil
		}
		if progress.Sleep(ctx, sampleEvery) != nil {
			return errors.Join(fmt.Errorf("only %d of %d relays came up", status.Up, len(links)), err)
		}
	}
}

func (w *world) startRecords(ctx context.Context) error {
	args := []string{"init", "--private", "--time-scale", timeScale}
	for range recordNodes {
		n, err := w.newNode(ctx, recordLink)
		if err != nil {
			return err
		}
		card := w.on(n.host).Run(ctx, "record", "init", "--dir", n.dir, "--addr", n.host.addr+port)
		if err := card.Err(); err != nil {
			return err
		}
		w.records, args = append(w.records, n), append(args, strings.TrimSpace(card.Stdout))
	}
	if err := w.operate(ctx, args...).Err(); err != nil {
		return err
	}
	for _, n := range w.records {
		n.Process = w.on(n.host).Start(ctx, "record", "run", "--dir", n.dir, "--network", filepath.Join(w.networkDir(), "network.json"))
	}
	return nil
}

func (w *world) startRelay(ctx context.Context, i int, link Link) error {
	n, err := w.newNode(ctx, link)
	token, inviteErr := w.invite(ctx, "--relay", "volunteer-"+strconv.Itoa(i), "--region", regions[i%len(regions)])
	if err := errors.Join(err, inviteErr); err != nil {
		return err
	}
	volunteer := w.on(n.host)
	if err := volunteer.Run(ctx, "relay", "init", token, "--dir", n.dir, "--addr", n.host.addr+port,
		"--capacity", relayDisk, "--uplink", fmt.Sprintf("%.0fMbit", link)).Err(); err != nil {
		return err
	}
	n.Process, w.relays[i] = volunteer.Start(ctx, "relay", "run", "--dir", n.dir), n
	return nil
}

// A person is a user on a host of their own.
type person struct {
	*cluster.User
	host *host
}

func (w *world) join(ctx context.Context, link Link) (*person, error) {
	h, err := w.hub.add(ctx, link, link.mtu())
	token, inviteErr := w.invite(ctx, "--user", h.name)
	if err := errors.Join(err, inviteErr); err != nil {
		return nil, err
	}
	user := w.on(h)
	joined, err := cluster.Last[struct{ ID string }](user.JSON(ctx, "join", token))
	user.ID = joined.ID
	return &person{user, h}, err
}

// stop ends every node, and reports those that had ended by themselves.
func (w *world) stop() (err error) {
	for _, n := range append(w.records, w.relays...) {
		if n == nil || n.Process == nil {
			continue
		}
		result := n.Kill()
		if result.Code >= 0 {
			err = errors.Join(err, &cluster.ExitError{Result: result})
		}
		err = errors.Join(err, w.keepLog(result.Args[0], n.host, result))
	}
	return err
}

func (w *world) keepLog(role string, h *host, result cluster.Result) error {
	if w.Logs == "" {
		return nil
	}
	return os.WriteFile(filepath.Join(w.Logs, fmt.Sprintf("%s-%s-%.0f.log", role, h.name, h.link)), []byte(result.Stderr), 0o644)
}

// each runs do for 0 to n-1, a few at a time.
func each(n int, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(setUpsAtOnce)
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}
