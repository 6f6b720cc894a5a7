//go:build unix

package studio

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

type event struct {
	Event, ID, Delivery, Path, Title, MHL string
	Code                                  int
	Recipient                             struct{ Name string }
}

// A site is a webhook's server.
type site struct {
	*httptest.Server
	down    atomic.Bool
	refused atomic.Int32

	mu     sync.Mutex
	events []event
}

func newSite(t *testing.T) *site {
	w := &site{}
	w.Server = httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		var e event
		if w.down.Load() || json.NewDecoder(r.Body).Decode(&e) != nil {
			w.refused.Add(1)
			reply.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		if !slices.ContainsFunc(w.events, func(old event) bool { return old.ID == e.ID }) { // a kill may repeat one
			w.events = append(w.events, e)
		}
	}))
	t.Cleanup(w.Close)
	return w
}

// await waits until a delivery's events are exactly want, and returns the last.
func (w *site) await(t *testing.T, delivery, want string) (last event) {
	t.Helper()
	ct.Eventually(t, stepTimeout, func() error {
		w.mu.Lock()
		defer w.mu.Unlock()
		var kinds []string
		for _, e := range w.events {
			if e.Delivery == delivery {
				last, kinds = e, append(kinds, strings.TrimSuffix(e.Event+":"+e.Recipient.Name, ":"))
			}
		}
		return ct.Want("the list of events", strings.Join(kinds, " "), want)
	})
	return last
}

func (s scene) start(user *cluster.User, args ...string) *cluster.Process {
	p := user.Start(s.t.Context(), args...)
	s.t.Cleanup(func() {
		if run := p.Kill(); s.t.Failed() {
			s.t.Logf("baton %s said:\n%s%s", args[0], run.Stdout, run.Stderr)
		}
	})
	return p
}

func awaitSaying(t *testing.T, p *cluster.Process, phrase string) {
	t.Helper()
	ct.Eventually(t, stepTimeout, func() error { return ct.Want("saying "+phrase, strings.Contains(p.Stderr(), phrase), true) })
}

func TestAWatchTakesWhatTrustedSendersSend(t *testing.T) {
	s, hook, out := newScene(t), newSite(t), t.TempDir()
	work := t.TempDir()
	script := s.file("ingest.sh", "#!/bin/sh\ncd "+work+` && cat > "$BATON_EVENT_ID" && printf '%s|%s\n' "$BATON_TITLE" "$BATON_PATH" >> "$BATON_EVENT"`)
	s.run(s.bob, line("group", "add", "clients", "alice"))
	args := line("watch", "--from", "@clients", "--out", out, "--every", "200ms", "--mhl", "--webhook", hook.URL, "--exec", script)
	watch := s.start(s.bob, args...)

	const hostile = "$(touch pwned); `touch pwned` '\" | touch pwned"
	first := s.send(s.file(hostile, "take one"), "--title", hostile)
	second := s.send(s.file(hostile, "take two"))
	foreign := ct.Must(s.carol.Send(t.Context(), s.file("spam", "unasked"), "bob"))(t)
	one, two := hook.await(t, first.Delivery, "arrived received"), hook.await(t, second.Delivery, "arrived received")
	hook.await(t, foreign.Delivery, "untrusted")
	treetest.Expect(t, filepath.Dir(one.Path), treetest.Files{hostile: "take one"})
	treetest.Expect(t, filepath.Dir(two.Path), treetest.Files{hostile: "take two"})
	ct.Check(t, ct.Want("the hash list", one.MHL, filepath.Dir(one.Path)+".mhl"))
	ct.Check(t, ct.Want("the number of entries in the folder", len(ct.Must(os.ReadDir(out))(t)), 4))
	s.wantState(first.Delivery, s.bob, "complete")
	ct.Eventually(t, stepTimeout, func() error {
		seen, _ := os.ReadFile(filepath.Join(work, "received"))
		return ct.Want("the command's variables", string(seen), hostile+"|"+one.Path+"\n|"+two.Path+"\n")
	})
	if _, err := os.Stat(filepath.Join(work, "pwned")); err == nil {
		t.Error("a sender's text ran as a command")
	}
	ct.Fails(t, s.try(s.bob, args...), 1, fmt.Sprintf("baton watch (process %d)", watch.PID()))

	s.run(s.bob, line("group", "add", "clients", "carol"))
	hook.await(t, foreign.Delivery, "untrusted arrived received")
	ct.Check(t, watch.Signal(syscall.SIGTERM))
	ct.Check(t, watch.Wait().Err())

	// What was moved on into the studio's storage is not fetched again.
	ct.Check(t, os.RemoveAll(out))
	again := s.run(s.bob, append(args, "--once"))
	ct.Check(t, ct.Want("the output of the next run", again.Stdout, ""))
	treetest.Expect(t, out, treetest.Files{})
}

func TestAWatchOutlastsKillsOutagesAndFailures(t *testing.T) {
	s, hook, out := newScene(t), newSite(t), t.TempDir()
	args := line("watch", "--from", "alice", "--out", out, "--every", "200ms", "--webhook", hook.URL+"/secret-token")
	large, wantLarge := ct.Package(t, 0, 3<<20, 1)
	small, wantSmall := ct.Package(t, 4, 10_000, 2)
	tooLarge, dropped, fine := s.send(large), s.send(large, "--again"), s.send(small)

	// The two oldest deliveries fail, the webhook is down, and then the watch is killed.
	hook.down.Store(true)
	watch := s.start(under(s.bob, "-f 1024"), args...)
	s.run(s.alice, line("status", fine.Delivery, "--wait"))
	awaitSaying(t, watch, "answers 503")
	if said := watch.Kill().Stderr; strings.Contains(said, "secret-token") {
		t.Errorf("the webhook's address shows: %s", said)
	}
	s.run(s.alice, line("cancel", dropped.Delivery))

	// It starts again while the record nodes are away.
	for _, node := range s.Records() {
		ct.Check(t, node.Kill())
	}
	hook.down.Store(false)
	watch = s.start(s.bob, args...)
	ct.Check(t, ct.Want("the failure's code", hook.await(t, tooLarge.Delivery, "arrived failed").Code, 5))
	awaitSaying(t, watch, "the watch goes on")
	for _, node := range s.Records() {
		ct.Check(t, node.Restart(t.Context()))
	}
	ct.Check(t, wantSmall.Check(hook.await(t, fine.Delivery, "arrived received").Path))
	ct.Check(t, wantLarge.Check(hook.await(t, tooLarge.Delivery, "arrived failed received").Path))
	hook.await(t, dropped.Delivery, "arrived failed ended")
}

func TestAWaitingSenderIsToldOfEachEvent(t *testing.T) {
	s, hook := newScene(t), newSite(t)
	path, want := ct.Package(t, 0, 10_000, 1)
	sent := s.send(path, "--to", "carol")
	ct.Fails(t, s.try(s.alice, "status", sent.Delivery, "--webhook", hook.URL), 2, "need --wait")
	ct.Fails(t, s.try(s.alice, "status", sent.Delivery, "--wait", "--exec", "echo hello"), 2, "no shell")

	args := line("status", sent.Delivery, "--wait", "--webhook", hook.URL, "--exec", "false")
	waiting := s.start(s.alice, args...)
	ct.Receive(t, s.bob, sent.Delivery, want)
	hook.await(t, sent.Delivery, "handed_off collected:bob signed:bob")
	awaitSaying(t, waiting, "the command failed")
	hook.down.Store(true)
	s.run(s.alice, line("revoke", sent.Delivery, "--to", "carol"))
	ct.Eventually(t, stepTimeout, func() error { return ct.Want("a second try", hook.refused.Load() > 1, true) })
	hook.down.Store(false)
	ct.Fails(t, waiting.Wait(), 1, "not every event was taken", "the command failed")
	hook.await(t, sent.Delivery, "handed_off collected:bob signed:bob revoked:carol delivered")

	ended := s.send(path, "--title", "another")
	s.run(s.alice, line("cancel", ended.Delivery))
	ct.Fails(t, s.try(s.alice, "status", ended.Delivery, "--wait", "--webhook", hook.URL), 3, "cancelled")
	hook.await(t, ended.Delivery, "handed_off cancelled")
}

func TestAFailedIngestFailsASingleWatch(t *testing.T) {
	s := newScene(t)
	sent := s.send(s.file("reel", "take one"))
	script := s.file("ingest.sh", "#!/bin/sh\n"+`[ "$BATON_EVENT" != received ]`)
	args := line("watch", "--from", "alice", "--out", t.TempDir(), "--once", "--exec", script)
	ct.Fails(t, s.try(s.bob, args...), 1, "not every event was taken", "the command failed")
	s.wantState(sent.Delivery, s.bob, "complete")
}
