package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"baton/internal/core/codec"
	id "baton/internal/core/delivery"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/home"
	"baton/internal/home/memo"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/rig/client"
	"baton/internal/lab/rig/history"
	"baton/internal/system/wait"
)

const seriesFrames = 24

// How a series' first version ends, and at what stage of the second one's send.
var (
	endings = []string{history.Cancel, history.Expire, history.Receive}
	stages  = []string{"before", "during", "after"}
)

// A series is two or three versions of one reel. One recipient updates its copy each time. Another
// gets only the last, when the faults are over and the earlier ones have long ended.
type series struct {
	*Run
	random              *rand.Rand
	index               int
	from, updates, late string
	ending, stage       string
	frameBytes          int64
	last                history.Edition
}

// playSeries needs three local users. Consecutive series go through every ending at every stage.
func (r *Run) playSeries(ctx context.Context, index int) {
	random, users, turn := rand.New(rand.NewPCG(r.Seed, 'v'+uint64(index)<<8)), slices.Clone(r.Users), int(r.Seed)*r.Series+index
	random.Shuffle(len(users), func(a, b int) { users[a], users[b] = users[b], users[a] })
	s := &series{
		Run: r, random: random, index: index, from: users[0], updates: users[1], late: users[2],
		ending: endings[turn%len(endings)], stage: stages[turn/len(endings)%len(stages)], frameBytes: 40_000 + random.Int64N(60_000),
	}
	r.await(ctx, time.Duration(random.Float64()*0.4*float64(r.Over)))
	r.fail(errors.Join(s.play(ctx), os.RemoveAll(s.source()), os.RemoveAll(s.out(s.updates)), os.RemoveAll(s.out(s.late))))
}

func (s *series) name() string   { return fmt.Sprintf("%s-series-%d", MarkInNames, s.index) }
func (s *series) source() string { return filepath.Join(s.Dir, s.name()) }

func (s *series) out(user string) string { return filepath.Join(s.Out, s.name()+"-"+user[:10]) }

// play fails only if the lab has. It leaves a series that baton has broken off to the checker.
func (s *series) play(ctx context.Context) error {
	for n := range seriesFrames {
		if err := s.render(strconv.Itoa(100+n), s.frameBytes); err != nil {
			return err
		}
	}
	first := s.send(ctx, "", s.updates, s.late)
	if first.id == "" || !s.receive(ctx, first, s.updates, s.out(s.updates)) {
		return nil
	}
	if err := s.recut(0); err != nil {
		return err
	}
	var ending sync.WaitGroup
	defer ending.Wait()
	end, after := func() { s.end(ctx, first) }, time.Duration(s.random.ExpFloat64()*float64(300*time.Millisecond))
	switch s.stage {
	case "before":
		end()
	case "during":
		ending.Go(func() { _ = wait.Sleep(ctx, after); end() })
	}
	versions := []sent{first, s.send(ctx, first.id, s.updates, s.late)}
	if ending.Wait(); s.stage == "after" {
		end()
	}
	for more := s.random.IntN(2) == 0; versions[len(versions)-1].id != ""; more = false {
		latest := versions[len(versions)-1]
		s.ask(ctx, versions[len(versions)-2], s.updates)
		if err := s.update(ctx, latest); err != nil {
			return err
		} else if !more {
			s.finish(ctx, versions)
			break
		} else if err := s.recut(1); err != nil {
			return err
		}
		versions = append(versions, s.send(ctx, latest.id, s.updates, s.late))
		s.persist(ctx, s.about(latest, s.from, history.Cancel))
	}
	return nil
}

// finish has the late recipient fetch the last version whole, after which nothing may keep any of them.
func (s *series) finish(ctx context.Context, versions []sent) {
	s.await(ctx, s.Over)
	if !s.receive(ctx, versions[len(versions)-1], s.late, s.out(s.late)) {
		return
	}
	for _, version := range versions {
		for start := time.Now(); !s.ask(ctx, version, s.from).Released && wait.Sleep(ctx, time.Second) == nil; {
			if time.Since(start) > s.Patience {
				s.History.Add(history.Event{Start: start, Untold: &history.Untold{Delivery: version.id, What: "the release"}})
				return
			}
		}
	}
}

func (s *series) render(name string, bytes int64) error {
	path := filepath.Join(s.source(), name)
	return errors.Join(os.MkdirAll(s.source(), 0o755), sample.File(path, bytes, s.random.Uint64()), mark(path))
}

// recut changes a frame, cuts one and inserts one.
func (s *series) recut(round int) error {
	frame := func(n int) string { return strconv.Itoa(100 + n + round) }
	return errors.Join(s.render(frame(2), s.frameBytes), os.Remove(filepath.Join(s.source(), frame(9))), s.render(frame(16)+"b", s.frameBytes+1))
}

// A sent is a version, and its delivery if that was handed off.
type sent struct {
	bytes int64
	id    string
}

func (s *series) about(v sent, user, verb string, args ...string) client.Call {
	c := s.call(user, verb, append([]string{v.id}, args...)...)
	c.Version, c.Delivery = v.bytes, v.id
	return c
}

func (s *series) kills() []time.Duration { return s.turn(s.random, &job{}, 0).kills }

func (s *series) send(ctx context.Context, replaces string, to ...string) sent {
	bytes, err := s.makeUnique()
	s.fail(err)
	s.last = history.Edition{Bytes: bytes, Earlier: s.last.Bytes, Tree: client.Tree(s.source()), From: s.from, To: to, Copies: s.Copies}
	s.History.Add(history.Event{Edition: new(s.last)})
	c := s.call(s.from, history.Send, s.source(), "--to", strings.Join(to, ","), "--title", MarkInTitle, "--verbose", "--copies", strconv.Itoa(s.Copies), "--keep", "0")
	if c.Version = bytes; replaces != "" {
		c.Args = append(c.Args, "--replaces", replaces)
	}
	done := s.insist(ctx, c, s.kills(), time.Time{})
	if done.Code != 0 || len(done.Results) == 0 {
		return sent{}
	}
	v := sent{bytes, done.Results[0].Delivery}
	s.fail(s.noteNeeds(ctx, v))
	return v
}

// makeUnique pads the source to a size that no other package of the run has, and returns that.
func (s *series) makeUnique() (bytes int64, _ error) {
	const pad = "pad"
	entries, err := os.ReadDir(s.source())
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && entry.Name() != pad {
			bytes += info.Size()
		}
	}
	s.mu.Lock()
	size := bytes + 1
	for slices.Contains(s.versionSizes, size) || slices.ContainsFunc(s.jobs, func(j *job) bool { return j.bytes == size }) {
		size++
	}
	s.versionSizes = append(s.versionSizes, size)
	s.mu.Unlock()
	return size, errors.Join(err, s.render(pad, size-bytes))
}

// noteNeeds takes a version's own lots from its proof, and the borrowed ones from its sender's home.
func (s *series) noteNeeds(ctx context.Context, v sent) error {
	file := filepath.Join(s.Dir, v.id+".proof")
	if s.persist(ctx, s.about(v, s.from, history.Proof, "--out", file)).Code != 0 {
		return nil
	}
	proof, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	proved, err := record.VerifyProof(proof, s.network)
	if err != nil {
		return err
	}
	needs := history.Needs{Version: v.bytes, Lots: map[string][]int{}}
	for lot := range proved.Admitted.Geometry.Lots() {
		needs.Lots[v.id] = append(needs.Lots[v.id], lot)
	}
	lenders, err := s.lendersOf(proved.ID, proved.IsPatch())
	for _, lender := range lenders {
		needs.Lots[lender.Grant.ID().String()] = slices.Collect(lender.Lots.All())
	}
	s.History.Add(history.Event{Needs: &needs})
	return err
}

func (s *series) lendersOf(patch id.ID, isPatch bool) ([]statement.Lender, error) {
	sender, err := home.Peek(s.homes[s.from].Home)
	if err != nil || !isPatch {
		return nil, err
	}
	return codec.Decode[[]statement.Lender](memo.Peek(sender, patch).Loans())
}

func (s *series) end(ctx context.Context, first sent) {
	switch s.ending {
	case history.Receive:
		folder := s.out(s.late) + "-first"
		s.persist(ctx, s.receiveCall(first, s.late, folder))
		s.fail(os.RemoveAll(folder))
	case history.Expire:
		s.persist(ctx, s.about(first, s.from, history.Expire, "--expires", "1s"))
	default:
		s.persist(ctx, s.about(first, s.from, history.Cancel))
	}
}

func (s *series) ask(ctx context.Context, v sent, user string) history.Result {
	if done := s.persist(ctx, s.about(v, user, history.Status)); len(done.Results) > 0 {
		return done.Results[0]
	}
	return history.Result{}
}

func (s *series) receiveCall(v sent, user, out string, flags ...string) client.Call {
	c := s.about(v, user, history.Receive, append([]string{"--out", out}, flags...)...)
	c.Then = func(done *history.Command) { done.Tree = client.Tree(filepath.Join(out, s.name())) }
	return c
}

func (s *series) receive(ctx context.Context, v sent, user, out string) bool {
	return s.insist(ctx, s.receiveCall(v, user, out), s.kills(), time.Time{}).Code == 0
}

// update turns the copy of the earlier version into v. A file of the user's own lies in it, and one frame may be damaged.
func (s *series) update(ctx context.Context, v sent) error {
	top := filepath.Join(s.out(s.updates), s.name())
	own, damaged := filepath.Join(top, "notes"), s.random.IntN(2) == 0
	if err := os.WriteFile(own, nil, 0o644); err != nil {
		return err
	} else if damaged {
		if err := sample.File(filepath.Join(top, "120"), s.frameBytes, 0); err != nil {
			return err
		}
	}
	c := s.about(v, s.updates, history.Receive, "--out", s.out(s.updates), "--overwrite")
	c.Updates, c.Then = true, func(done *history.Command) {
		_, missing := os.Stat(own)
		if done.Spared = missing == nil; done.Code == 0 {
			_ = os.Remove(own) // or else the tree shows it
			done.Tree = client.Tree(top)
		}
	}
	s.insist(ctx, c, s.kills(), time.Time{})
	return nil
}
