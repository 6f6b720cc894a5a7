// Package versions tests `send --replaces` and the receive of a new version, on real processes.
package versions

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

const patience = time.Minute

func TestMain(m *testing.M) { ct.Main(m) }

// A result is that of any command here.
type result struct {
	Delivery, State, Path string
	Replaces, Note        string
	ReplacedBy            string `json:"replaced_by"`
	Bytes                 int64
	SentBytes             int64 `json:"sent_bytes"`
	ReceivedBytes         int64 `json:"received_bytes"`
	Safe, Released        bool
	Repeated, Complete    bool
	Verdict, Custody      string
	Extra                 []string
	Links                 []struct{ Name, Link string }
	Changes               *struct{ Added, Changed, Removed []string }
	Recipients            []struct{ Name, State, Latest string }

	warnings string
}

// A reel is a folder of frames that alice edits and sends.
type reel struct {
	*testing.T
	c          *cluster.Cluster
	alice, bob *cluster.User
	path       string
	frameBytes int64
	seed       uint64
}

func start(t *testing.T, options cluster.Options) *cluster.Cluster {
	t.Parallel()
	options.Users = []string{"alice", "bob", "carol"}
	return ct.Start(t, options)
}

func newReel(t *testing.T, c *cluster.Cluster, frames int, frameBytes int64) *reel {
	r := &reel{T: t, c: c, alice: c.User("alice"), bob: c.User("bob"), path: filepath.Join(t.TempDir(), "reel"), frameBytes: frameBytes}
	ct.Check(t, os.Mkdir(r.path, 0o755))
	for n := range frames {
		r.render(frame(n))
	}
	return r
}

func frame(n int) string { return fmt.Sprintf("%04d.dpx", n) }

// render gives each of the files bytes that none has had.
func (r *reel) render(names ...string) {
	for _, name := range names {
		r.seed++
		ct.Check(r, sample.File(filepath.Join(r.path, name), r.frameBytes, r.seed))
	}
}

func (r *reel) cut(name string) { ct.Check(r, os.Remove(filepath.Join(r.path, name))) }

// recut changes three frames, cuts one and inserts one.
func (r *reel) recut() {
	r.render(frame(3), frame(17), frame(31), "0025b.dpx")
	r.cut(frame(10))
}

func (r *reel) try(user *cluster.User, args ...string) cluster.Result {
	return user.JSON(r.Context(), append(args, "--timeout", patience.String())...)
}

func (r *reel) run(user *cluster.User, args ...string) result {
	r.Helper()
	run := r.try(user, args...)
	got := ct.Must(cluster.Last[result](run))(r)
	got.warnings = run.Stderr
	return got
}

func (r *reel) send(flags ...string) result {
	r.Helper()
	sent := r.run(r.alice, append([]string{"send", r.path}, flags...)...)
	ct.Check(r, ct.Want("safe", sent.Safe, true))
	return sent
}

// receive ends the test unless user gets exactly the files that the reel has now.
func (r *reel) receive(user *cluster.User, delivery, out string, flags ...string) result {
	r.Helper()
	got := r.run(user, append([]string{"receive", delivery, "--out", out}, flags...)...)
	r.matches(got.Path)
	ct.Check(r, ct.Want("complete", got.Complete, true))
	return got
}

func (r *reel) matches(path string) {
	r.Helper()
	ct.Check(r, ct.Must(sample.Describe(r.path))(r).Check(path))
}

// awaitUploadOf waits until a version that replaces earlier is being uploaded.
func (r *reel) awaitUploadOf(earlier string) {
	r.await("the upload has begun", func() bool {
		return slices.ContainsFunc(ct.Must(cluster.Lines[result](r.try(r.alice, "sent")))(r), func(s result) bool { return s.Replaces == earlier && s.State != "cancelled" })
	})
}

func (r *reel) status(delivery string) result { return r.run(r.alice, "status", delivery) }

func (r *reel) await(what string, holds func() bool) {
	r.Helper()
	ct.Eventually(r, patience, func() error { return ct.Want(what, holds(), true) })
}

// stored reports whether any relay has a lot of the delivery.
func (r *reel) stored(delivery string) bool {
	return slices.ContainsFunc(r.c.Relays(), func(relay *cluster.Node) bool { return len(relay.Files(delivery+"-*")) > 0 })
}

func (r *reel) atMost(what string, got, most int64) {
	r.Helper()
	if got > most {
		r.Errorf("%s: %d bytes, where %d would do", what, got, most)
	}
}

func (r *reel) says(got result, phrases ...string) {
	r.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(got.warnings, phrase) {
			r.Errorf("it does not say %q:\n%s", phrase, got.warnings)
		}
	}
}

func (r *reel) changes(got result, want string) {
	r.Helper()
	ct.Check(r, ct.Want("added, changed and removed", fmt.Sprint(got.Changes), want))
}

const recutChanges = "&{[0025b.dpx] [0003.dpx 0017.dpx 0031.dpx] [0010.dpx]}"

func (r *reel) newcomer() *cluster.User {
	return &cluster.User{Binary: r.c.Binary, Home: filepath.Join(r.TempDir(), "home")}
}
