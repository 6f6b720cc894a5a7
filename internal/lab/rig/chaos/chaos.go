// Package chaos runs a cluster of real processes under load and under a seeded
// schedule of faults, and writes the history that package checker judges.
//
// A seed fixes the cluster, the traffic and each lane's draws. It does not fix
// the timing of real processes, so a rare failure may need several runs.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/lab/cluster"
	"baton/internal/lab/lies/front"
	"baton/internal/lab/rig/history"
	"baton/internal/lab/rig/load"
	"baton/internal/role/authority"
)

const (
	copies = 3
	// largeBytes make enough rows for relays to build the parity of most.
	largeBytes = 16e6
)

// Config describes one run.
type Config struct {
	Seed       uint64
	Baton, Lab string // the two programs
	Clocks     bool   // Baton is a build of [BuildWithClock]
	// Isolated says that this process has network and mount namespaces of its own, as hosted.Isolate gives it.
	// Without them the run causes no network or disk faults.
	Isolated   bool
	Dir        string // gets the history and the nodes' logs
	Deliveries int
	// Scenes, if any are named, are played on a small quiet network, in place of the schedule and its traffic.
	Scenes   []string
	Replace  bool          // every record node, in turn, during the faults
	Gateways bool          // the users reach the network only through gateways, which fail too
	Duration time.Duration // of the faults
	Timeout  time.Duration // for the work to end after them
}

// farSeeds has the congestion control of the runs whose clients are far away, by their seed modulo 5.
var farSeeds = map[uint64]string{3: "cubic", 4: "bbr"}

// A shape is the cluster that a seed draws.
type shape struct {
	relays, records, faulty int
	timeScale               int
	capacity, largest       int64
	overloaded              bool
}

func drawShape(random *rand.Rand) shape {
	s := shape{relays: 8 + random.IntN(5), records: 5, faulty: 1, timeScale: 12, capacity: 100e6, largest: 4e6}
	if random.IntN(4) == 0 { // repair is quick enough to race with everything, at much cost in probes
		s.timeScale = 40
	}
	if random.IntN(3) == 0 { // some packages have stripes of full width
		s.largest = 12e6
	}
	if random.IntN(6) == 0 {
		s.records, s.faulty = 7, 2
	}
	if random.IntN(10) == 0 {
		s.overloaded, s.capacity, s.largest = true, 40e6/int64(s.relays), 4e6
	}
	return s
}

// A lab is a run under way.
type lab struct {
	Config
	shape
	work    string // holds all that the run makes, except for what goes to Dir
	history *history.Writer
	leftOut []string

	relays, records []*machine
	gateways        []*machine
	users, studio   []*cluster.User // see [load.Config]
	shaper          *shaper         // nil without the rights
	downloads       *disk           // the recipients' disk; nil without the rights
	clientClock     *Clock
	load            *load.Run // the latest of loads
	loads           []*load.Run
	budget          budget
	questions       sync.WaitGroup
	operator        *cluster.User // nil unless it replaces the record nodes
	ambush          atomic.Pointer[ambush]

	mu   sync.Mutex
	errs []error
}

// Run plays one seed. It fails only if the lab does.
func Run(ctx context.Context, config Config) (err error) {
	random := rand.New(rand.NewPCG(config.Seed, 's'))
	l := &lab{Config: config, shape: drawShape(random), work: filepath.Join(config.Dir, "work")}
	if l.staged() {
		l.shape = stageShape
		l.shape.relays += l.homeRelays()
	}
	if err := os.MkdirAll(l.work, 0o755); err != nil {
		return err
	}
	if l.history, err = history.Create(filepath.Join(config.Dir, history.File)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.close()) }()
	if err := l.build(ctx, random); err != nil {
		return err
	}
	if l.noteSetting(); l.Gateways {
		defer l.shutUsersIn()()
	}
	if l.staged() {
		return l.playScenes(ctx)
	}
	if congestion, far := farSeeds[l.Seed%5]; far && l.shaper != nil {
		stop, err := l.shaper.moveClientsAway(ctx, congestion)
		if err != nil {
			return err
		}
		defer func() { l.check(stop()) }()
		l.history.Add(history.Event{Fault: &history.Fault{Kind: "far clients, under " + congestion}})
	}
	if err := l.play(ctx, random); err != nil {
		return err
	}
	l.notePunched(ctx)
	return l.inspect()
}

func (l *lab) notePunched(ctx context.Context) {
	if l.shaper != nil {
		bytes, err := l.shaper.punchedBytes(ctx)
		l.check(err)
		l.history.Add(history.Event{Punched: &bytes})
	}
}

func (l *lab) noteSetting() {
	setting := history.Setting{Seed: l.Seed, Overloaded: l.overloaded, LeftOut: l.leftOut, Spare: l.faulty, Relays: len(l.relays)}
	for _, m := range l.relays {
		if m.outboundOnly || m.mapped {
			setting.Indirect = append(setting.Indirect, m.name)
		}
	}
	l.history.Add(history.Event{Setting: &setting})
}

// build makes a cluster with `baton dev up`, and then starts each node again on
// a machine of the lab's.
func (l *lab) build(ctx context.Context, random *rand.Rand) error {
	if err := l.equip(ctx); err != nil {
		return err
	}
	names := []string{"ana", "bo", "cy", "di", "ed", "flo"}
	users := len(names)
	for i := 0; i < load.StudioSize && !l.staged(); i++ {
		names = append(names, fmt.Sprint("studio", i))
	}
	made, err := cluster.Start(ctx, cluster.Options{
		Binary: l.Baton, Dir: l.netDir(), Relays: l.shape.relays, Records: l.shape.records,
		Users: names, Capacity: l.capacity, TimeScale: l.timeScale, OutboundOnly: l.homeRelays(), Gateways: l.gatewayAddrs(),
	})
	if err != nil {
		return err
	}
	if err := made.Stop(); err != nil {
		return err
	}
	if l.clientClock, err = NewClock(filepath.Join(l.work, "clock")); err != nil {
		return err
	}
	for _, name := range names {
		user := made.User(name)
		user.Env = l.clientClock.env()
		l.users = append(l.users, user)
	}
	l.users, l.studio = l.users[:users], l.users[users:]
	for _, node := range made.Nodes() {
		m, err := l.newMachine(ctx, node)
		if err != nil {
			return err
		}
		switch m.role {
		case "relay":
			l.relays = append(l.relays, m)
		case "gateway":
			l.gateways = append(l.gateways, m)
		default:
			l.records = append(l.records, m)
		}
	}
	if l.Seed%4 != 0 { // in the other runs every copy must be there
		l.budget.mostLosers = copies - 1
	}
	if !l.staged() {
		l.castLiars(random)
	}
	if reachable := len(l.relays) - l.homeRelays(); reachable < len(l.relays) {
		l.check(l.relays[reachable-1].moveHome())
		l.castMiddleLiar()
	}
	if l.budget.mostUnsound = mostUnsound; l.Replace {
		l.check(l.addSuccessors(ctx, made))
	}
	for _, m := range l.withGateways() {
		m.release()
	}
	return l.failure()
}

// equip sets up what needs rights, and notes what can't be had.
func (l *lab) equip(ctx context.Context) error {
	const lineFaults, diskFaults = "partitions and slow links", "power loss, and slow and full disks"
	if !l.Clocks {
		l.leftOut = append(l.leftOut, "clock jumps: baton was not built with the lab's clock")
	}
	if !l.Isolated {
		l.leftOut = append(l.leftOut, lineFaults+", "+diskFaults+": they need root on Linux")
		return nil
	}
	if err := errors.Join(run(ctx, "", "ip", "link", "set", "lo", "up"), mountMemory(l.work)); err != nil {
		return err
	}
	var err error
	if l.shaper, err = newShaper(ctx); err != nil {
		l.leftOut = append(l.leftOut, fmt.Sprintf("%s: %v", lineFaults, err))
	}
	if l.downloads, err = newDisk(ctx, filepath.Join(l.work, "downloads"), 1<<30); err != nil {
		l.leftOut = append(l.leftOut, fmt.Sprintf("%s: %v", diskFaults, err))
	}
	return nil
}

func (l *lab) play(ctx context.Context, random *rand.Rand) error {
	traffic := load.Traffic{
		Seed: l.Seed, Deliveries: l.Deliveries, Houses: (l.Deliveries + 3) / 4, Over: l.Duration, Largest: l.largest,
		Restricted: (l.Deliveries + 7) / 8, Bait: true, Copies: copies, Kills: 0.25, Slow: true, Overloaded: l.overloaded,
	}
	if !l.overloaded {
		traffic.Large = largeBytes
	}
	start, calm := time.Now(), make(chan struct{})
	if err := l.newLoad(traffic, l.restriction(), calm); err != nil {
		return err
	}
	defer l.load.Close()
	defer l.watchLots(ctx)()
	var faults sync.WaitGroup
	faults.Go(func() {
		defer close(calm)
		l.strike(ctx, random)
	})
	l.load.Play(ctx)
	faults.Wait()
	l.questions.Wait()
	each(l.machines(), func(m *machine) { m.reform(start) })
	if err := l.load.Conclude(ctx); err != nil {
		return err
	}
	if l.load.AskAfter(ctx, l.rot); !l.Replace {
		return nil
	}
	l.load.VerifyAcross(ctx, filepath.Join(l.netDir(), authority.NetworkFile))
	l.noteChains()
	return nil
}

// newLoad prepares traffic that starts now.
func (l *lab) newLoad(traffic load.Traffic, restriction load.Restriction, calm <-chan struct{}) (err error) {
	for _, user := range l.users {
		traffic.Users = append(traffic.Users, user.ID)
	}
	traffic.Varied = true
	sources, err := os.MkdirTemp(l.work, "sources-")
	if err != nil {
		return err
	}
	l.load, err = load.New(load.Config{
		Traffic: traffic, Homes: l.users, Studio: l.studio, Lab: l.Lab, Dir: sources, Out: filepath.Join(l.work, "downloads"), Guests: front.HomesDir(l.netDir()),
		Start: time.Now(), Timeout: l.Timeout, History: l.history, KeepReceived: true, Succeeded: l.succeeded, Calm: calm, Restriction: restriction,
	})
	l.loads = append(l.loads, l.load)
	return err
}

func (l *lab) succeeded(verb string) {
	if l.spring(verb); verb == history.Send { // before a recipient can have its lots deleted
		each(l.relays, func(m *machine) { m.locked(m.noteLots) })
	}
}

func (l *lab) machines() []*machine {
	return append(append([]*machine{}, l.records...), l.relays...)
}

func (l *lab) withGateways() []*machine { return append(l.machines(), l.gateways...) }

// check notes a failure of the lab's own, which spoils the run.
func (l *lab) check(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.errs = append(l.errs, err)
}

func (l *lab) failure() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return errors.Join(l.errs...)
}

func (l *lab) close() error {
	each(l.withGateways(), (*machine).hold)
	if !l.Isolated { // else it goes with the namespace
		l.check(os.RemoveAll(l.work))
	}
	return errors.Join(l.failure(), l.history.Close())
}

// each does something to all machines at once.
func each(machines []*machine, do func(*machine)) {
	var group sync.WaitGroup
	for _, m := range machines {
		group.Go(func() { do(m) })
	}
	group.Wait()
}
