package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"baton/internal/lab/rig/history"
	"baton/internal/lab/rig/load"
)

// stageShape has one relay more than a delivery needs. A restricted one has none to spare.
var stageShape = shape{relays: copies + 1, records: 5, faulty: 1, timeScale: 12, capacity: 100e6}

func (l *lab) staged() bool { return len(l.Scenes) > 0 }

// A stage is one scene under way. Nothing else runs, so the history says exactly what was true.
type stage struct {
	*lab
	*load.Errand
	random *rand.Rand
	// order has the draws that all scenes share.
	order load.Order
	// calm says that the network now allows the work to end, from when its timeout counts.
	calm func()
}

func (l *lab) playScenes(ctx context.Context) error {
	stop := l.watchLots(ctx)
	for i, name := range l.Scenes {
		if err := l.playScene(ctx, i, name); err != nil {
			stop()
			return fmt.Errorf("the scene %s: %w", name, err)
		}
	}
	stop()
	l.notePunched(ctx)
	return l.inspect()
}

func (l *lab) playScene(ctx context.Context, index int, name string) error {
	known := slices.IndexFunc(scenes, func(s scene) bool { return s.name == name })
	if known < 0 {
		return fmt.Errorf("it is none of %v", SceneNames())
	}
	calm := make(chan struct{})
	if err := l.newLoad(load.Traffic{Seed: l.Seed, Copies: copies, Over: 1}, l.twoRegions(), calm); err != nil {
		return err
	}
	defer l.load.Close()
	s := &stage{lab: l, random: rand.New(rand.NewPCG(l.Seed, uint64(known))), calm: sync.OnceFunc(func() { close(calm) })}
	s.order = load.Order{
		Bytes: 8e6 + int64(index), Limit: 2500e3, Restricted: true,
		Way: load.Ways[s.random.IntN(len(load.Ways))], To: map[int]string{recipient: load.Ways[s.random.IntN(len(load.Ways))]},
	}
	start := time.Now()
	if scenes[known].play(s, ctx); s.Errand == nil {
		return l.failure()
	}
	s.calm()
	s.Finish(ctx)
	l.history.Add(history.Event{Start: start, Fault: &history.Fault{Kind: "scene " + name}})
	return l.load.Conclude(ctx)
}

// write reports whether the scene's package is ready to be sent.
func (s *stage) write() bool {
	errand, err := s.load.NewErrand(s.order)
	if s.check(err); err == nil {
		s.Errand = errand
	}
	return err == nil
}

// handOff sends a small package with no fault, and returns its delivery, or "".
func (s *stage) handOff(ctx context.Context) string {
	if s.order.Bytes, s.order.Limit = s.order.Bytes-7e6, 0; !s.write() {
		return ""
	}
	// A send that can't end must become overdue here too.
	defer time.AfterFunc(s.Timeout, s.calm).Stop()
	return s.HandOff(ctx)
}

// upload starts a slow send, and returns its delivery once relays are filling lots; or "".
func (s *stage) upload(ctx context.Context) (id string) {
	if !s.write() {
		return ""
	}
	earlier := s.files(func(lotFile) bool { return true })
	s.Send(ctx)
	s.until(ctx, func() bool {
		for delivery := range s.files(func(lotFile) bool { return true }) {
			if earlier[delivery] == 0 {
				id = delivery
			}
		}
		return id != ""
	})
	if id != "" {
		s.Name(ctx, id)
	}
	return id
}

// awaitSigned returns when the relays have signed for all the lots that they were filling.
func (s *stage) awaitSigned(ctx context.Context, id string) {
	s.until(ctx, func() bool { return s.files(func(file lotFile) bool { return !file.signed })[id] == 0 })
	sleep(ctx, time.Second) // for the roll call
}

// files counts, by delivery, some of the lot files of all relays.
func (s *stage) files(counts func(lotFile) bool) map[string]int {
	found := map[string]int{}
	for _, m := range s.relays {
		for _, file := range m.lotFiles() {
			if counts(file) {
				found[file.delivery]++
			}
		}
	}
	return found
}

// until waits for a step of the send. It gives up when that has ended, or is long overdue.
func (s *stage) until(ctx context.Context, reached func() bool) {
	for start := time.Now(); !reached() && time.Since(start) < s.Timeout && !s.sentWithin(ctx, watchEvery); {
	}
}

// sentWithin waits so long at most for the send to end.
func (s *stage) sentWithin(ctx context.Context, limit time.Duration) bool {
	select {
	case <-s.Sent():
	case <-ctx.Done():
	case <-time.After(limit):
		return false
	}
	return true
}

// holders returns, in a random order, the relays that a restricted delivery has.
func (s *stage) holders() []*machine {
	allowed := s.twoRegions().Allowed
	holders := slices.DeleteFunc(slices.Clone(s.relays), func(m *machine) bool { return !slices.Contains(allowed, m.name) })
	s.random.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	return holders
}

// beyondSpare returns one record node more than a quorum can do without.
func (s *stage) beyondSpare() []*machine {
	first := s.random.IntN(len(s.records) - s.faulty)
	return s.records[first : first+s.faulty+1]
}

// during does something to some machines, and returns what undoes that and notes the fault.
func (s *stage) during(fault history.Fault, targets []*machine, do, undo func(*machine)) (restore func()) {
	start := time.Now()
	for _, m := range targets {
		fault.Nodes, fault.Live = append(fault.Nodes, m.name), true
	}
	each(targets, do)
	return func() {
		each(targets, undo)
		s.history.Add(history.Event{Start: start, Fault: &fault})
	}
}

func (s *stage) kill(targets []*machine) (restart func()) {
	return s.during(history.Fault{Kind: "kill"}, targets, (*machine).hold, (*machine).release)
}

func (s *stage) pause(targets []*machine) (resume func()) {
	return s.during(history.Fault{Kind: "pause"}, targets, func(m *machine) { m.setPaused(true) }, func(m *machine) { m.setPaused(false) })
}

// wipe kills relays, which return with empty disks. ruins names the delivery, if they had all of it.
func (s *stage) wipe(ctx context.Context, targets []*machine, ruins string) (restart func()) {
	return s.during(history.Fault{Kind: "empty disk", Loses: true, Ruins: ruins}, targets, func(m *machine) {
		m.hold()
		m.locked(func() error { return m.empty(ctx) })
		m.locked(m.noteLots)
	}, (*machine).release)
}
