// Package versions_test sends corrections to a package, in fake time.
package versions_test

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestMain(m *testing.M) { ct.Main(m) }

const frames, frameBytes = 40, 100_000

// A studio is a network in which alice has a reel of frames.
type studio struct {
	*testing.T
	*cluster.Cluster
	alice, bob, carol, dave *cluster.User
	reel                    string
	random                  *rand.ChaCha8
}

func inStudio(t *testing.T, test func(*studio)) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 6, Users: []string{"alice", "bob", "carol", "dave"}})
		s := &studio{t, c, c.User("alice"), c.User("bob"), c.User("carol"), c.User("dave"), filepath.Join(t.TempDir(), "reel"), rand.NewChaCha8([32]byte{})}
		for i := range frames {
			s.render(frame(i))
		}
		test(s)
	})
}

func frame(i int) string { return fmt.Sprintf("%03d.dpx", i) }

// render writes new bytes to a file of the reel.
func (s *studio) render(name string) {
	data := make([]byte, frameBytes)
	_, _ = s.random.Read(data)
	s.write(filepath.Join(s.reel, name), string(data))
}

func (s *studio) write(path, data string) {
	ct.Check(s, os.MkdirAll(filepath.Dir(path), 0o755))
	ct.Check(s, os.WriteFile(path, []byte(data), 0o644))
}

// correct changes frame 5, cuts frame 20, and inserts one after frame 30.
func (s *studio) correct() {
	s.render(frame(5))
	ct.Check(s, os.Remove(filepath.Join(s.reel, frame(20))))
	s.render("030b.dpx")
}

// run ends the test unless a command succeeds, and says all of phrases.
func (s *studio) run(user *cluster.User, args []string, phrases ...string) {
	s.Helper()
	run := user.Run(s.Context(), args...)
	ct.Check(s, run.Err())
	for _, phrase := range phrases {
		if !strings.Contains(run.Stdout+run.Stderr, phrase) {
			s.Fatalf("%q does not say %q:\n%s%s", args, phrase, run.Stdout, run.Stderr)
		}
	}
}

func (s *studio) edit(args ...string) {
	s.Helper()
	s.run(s.alice, args)
}

func result[T any](s *studio, user *cluster.User, args ...string) T {
	s.Helper()
	return ct.Must(cluster.Last[T](user.JSON(s.Context(), args...)))(s)
}

// A handoff has the delivery's id as text.
type handoff struct {
	baton.Handoff
	id string
}

func (s *studio) send(flags ...string) handoff {
	s.Helper()
	sent := result[baton.Handoff](s, s.alice, append([]string{"send", s.reel}, flags...)...)
	return handoff{sent, sent.Delivery.String()}
}

func (s *studio) status(user *cluster.User, id string) baton.Status {
	s.Helper()
	return result[baton.Status](s, user, "status", id)
}

// receive ends the test unless out then has exactly the reel, and the user has signed.
func (s *studio) receive(user *cluster.User, id, out string, flags ...string) baton.Receipt {
	s.Helper()
	got := result[baton.Receipt](s, user, append([]string{"receive", id, "--out", out}, flags...)...)
	if have, want := s.files(got.Path), s.files(s.reel); !maps.Equal(have, want) || !got.Complete {
		s.Fatalf("signed: %v; received %v, which is not the reel %v", got.Complete, slices.Sorted(maps.Keys(have)), slices.Sorted(maps.Keys(want)))
	}
	return got
}

// files returns the bytes of what is under a path. A folder has none.
func (s *studio) files(top string) map[string]string {
	all := map[string]string{}
	ct.Check(s, filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && entry.Type().IsRegular() {
			data, err = os.ReadFile(path)
		}
		all[strings.TrimPrefix(path, top)] = string(data)
		return err
	}))
	return all
}

func (s *studio) guest() *cluster.User {
	return &cluster.User{Home: filepath.Join(s.TempDir(), "home"), Binary: s.Binary, Host: cluster.NewHost()}
}

func (s *studio) awaitRelease(id string) {
	s.Helper()
	ct.AwaitRelease(s, s.alice, id)
}

func equal[T comparable](s *studio, what string, got, want T) {
	s.Helper()
	ct.Check(s, ct.Want(what, got, want))
}

// whoHas lists each house with the latest version that it has signed for.
func whoHas(status baton.Status) string {
	var all []string
	for _, r := range slices.Concat(status.Recipients, status.Others) {
		all = append(all, fmt.Sprint(r.Name, "=", r.HasVersion))
	}
	return strings.Join(slices.Sorted(slices.Values(all)), " ")
}
