package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"baton/internal/core/network"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/client"
	"baton/internal/lab/rig/history"
	"baton/internal/system/wait"
)

// Config describes one machine's part of a plan.
type Config struct {
	Traffic
	Homes    []*cluster.User // the users who run here
	Studio   []*cluster.User // none, or [StudioSize] more, who send corrections and have deputies
	Lab      string          // the batonlab program, which sends in small stripes
	Dir, Out string          // for the sources, and for what is received
	Guests   string          // for the homes that links make; Dir if empty
	Logs     string          // a folder for all that each transfer logs, if that is wanted
	Start    time.Time
	// Timeout is how long a transfer may take, from its start or the plan's end if that is later.
	Timeout time.Duration
	History *history.Writer

	// Restriction is that of the restricted deliveries.
	Restriction Restriction
	// KeepReceived leaves the received packages in Out.
	KeepReceived bool
	// Succeeded, if set, is called the moment that a command has exited with 0.
	Succeeded func(verb string)
	// Calm, if set, is closed when the faults are over. Timeout counts from then,
	// and the recipients who come last wait for it.
	Calm <-chan struct{}
}

// A Run is a plan under way.
type Run struct {
	Config
	homes       map[string]*cluster.User
	guests      map[string]*cluster.User
	jobs        []*job
	network     *network.Network
	networkFile string

	clients client.Recorder
	pages   client.Pages
	hooks   *hooks
	work    sync.WaitGroup

	mu         sync.Mutex
	deliveries map[string]*delivery
	over       map[*job]bool // its local sender has ended
	received   []Received
	records    []string // the record nodes' addresses
	issued     []string // links
	errs       []error
}

// A delivery is a job that has an id. A send that is killed just after its
// handoff can make two of one job.
type delivery struct {
	id       string
	job      *job
	taken    map[string]bool // the local recipients who know of it
	proof    []byte
	stranded chan struct{} // closed by [Run.Strand]
}

// Received is a package that a recipient was told is complete.
type Received struct{ User, Delivery, Path string }

// New prepares a run, which the caller closes.
func New(config Config) (*Run, error) {
	if len(config.Users) < 2 || len(config.Homes) == 0 {
		return nil, errors.New("a load needs two users, and the home of one")
	}
	r := &Run{
		Config: config, homes: map[string]*cluster.User{}, jobs: config.plan(),
		networkFile: filepath.Join(config.Dir, "network.json"), deliveries: map[string]*delivery{}, over: map[*job]bool{},
	}
	for _, user := range config.Homes {
		opened, err := home.Open(user.Home)
		if err != nil {
			return nil, err
		}
		id := opened.Key.ID().String()
		if !slices.Contains(config.Users, id) {
			return nil, fmt.Errorf("%s, of the home %s, is not among the plan's users", id, user.Home)
		}
		r.homes[id], r.network = user, opened.Network
	}
	r.clients.History, r.clients.Ended = config.History, r.ended
	r.guests = r.guestHomes()
	for _, node := range r.network.Records {
		r.records = append(r.records, node.Addr)
	}
	if err := os.MkdirAll(config.Dir, 0o755); err != nil {
		return nil, err
	}
	if err := os.WriteFile(r.networkFile, r.network.Marshal(), 0o644); err != nil {
		return nil, err
	}
	r.pages.Dir, r.hooks = config.Dir, newHooks(config.History)
	return r, nil
}

// Close stops the users' pages and the webhook.
func (r *Run) Close() {
	r.pages.Close()
	r.hooks.server.Close()
}

// Play runs the local users' transfers and changes to their end.
func (r *Run) Play(ctx context.Context) {
	for _, j := range r.jobs {
		if r.homes[j.from] != nil {
			r.work.Go(func() { r.send(ctx, j) })
		}
	}
	if len(r.guests) > 0 {
		for i := range requestsARun {
			r.work.Go(func() { r.request(ctx, i) })
		}
	}
	if len(r.Studio) > 0 && !r.Overloaded {
		r.work.Go(func() { r.playDesk(ctx, 0) })
		r.work.Go(func() { r.playDesk(ctx, 1) })
	}
	for user := range r.homes {
		r.work.Go(func() { r.watchInbox(ctx, user) })
	}
	r.work.Wait()

	// Other machines may have added recipients since the last look.
	for user := range r.homes {
		r.work.Go(func() { r.readInbox(ctx, user) })
	}
	r.work.Wait()
}

// Conclude follows [Run.Play], and checks proofs and copies. It fails only if the
// lab has: what baton gets wrong is for the checker to find in the history.
func (r *Run) Conclude(ctx context.Context) error {
	for _, d := range r.known() {
		r.work.Go(func() { r.fetchAgain(ctx, d) })
		if r.homes[d.job.from] != nil {
			r.work.Go(func() { r.conclude(ctx, d) })
		}
	}
	r.work.Wait()
	return errors.Join(append(r.errs, ctx.Err())...)
}

// await returns at a time of the plan. The plan's end is no sooner than the faults'.
func (r *Run) await(ctx context.Context, at time.Duration) {
	_ = wait.Sleep(ctx, time.Until(r.Start.Add(at)))
	if at >= r.Over && r.Calm != nil {
		select {
		case <-r.Calm:
		case <-ctx.Done():
		}
	}
}

// withTimeout returns a context that ends when work that starts now is overdue.
func (r *Run) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		r.await(ctx, r.Over)
		_ = wait.Sleep(ctx, r.Timeout)
	}()
	return ctx, cancel
}

// Busy reports whether a client is running.
func (r *Run) Busy() bool { return r.clients.Busy() }

// Received returns the packages that recipients were told are complete.
func (r *Run) Received() []Received {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.received)
}

// Proofs returns each local sender's proofs, by the sender's home, after [Run.Conclude].
func (r *Run) Proofs() map[string][][]byte {
	proofs := map[string][][]byte{}
	for _, d := range r.known() {
		if d.proof != nil {
			dir := r.homes[d.job.from].Home
			proofs[dir] = append(proofs[dir], d.proof)
		}
	}
	return proofs
}

// Unfetched returns a delivery that some recipient will ask for only when the faults are
// over, or "". Its send has ended: one that still runs would replace whatever is damaged.
func (r *Run) Unfetched() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, d := range r.deliveries {
		if r.over[d.job] && d.job.edit == "" && !d.job.followed && !d.job.outlasts() && slices.ContainsFunc(d.job.to, func(user string) bool { return d.job.turns[user].at >= r.Over }) {
			return d.id
		}
	}
	return ""
}

// Strand says that a delivery from [Run.Unfetched] may wait for a holder that will
// never return. Its receives are run once more, with a timeout within the run's.
func (r *Run) Strand(id string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.deliveries[id].stranded)
}

func (r *Run) known() []*delivery {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Values(r.deliveries))
}

// learn notes that id is a delivery of j, and starts the receives of those of
// the named who run here.
func (r *Run) learn(ctx context.Context, j *job, id string, named ...string) *delivery {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := r.deliveries[id]
	if d == nil {
		d = &delivery{id: id, job: j, taken: map[string]bool{}, stranded: make(chan struct{})}
		r.deliveries[id] = d
	}
	for _, user := range named {
		if r.homes[user] != nil && !d.taken[user] {
			d.taken[user] = true
			r.work.Go(func() { r.receive(ctx, d, user) })
		}
	}
	return d
}

func (r *Run) fail(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.errs = append(r.errs, err)
}
