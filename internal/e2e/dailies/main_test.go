// Package dailies tests unattended work: cards that `baton autosend` sends by itself, and the queue of a home.
package dailies

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"baton/internal/files/source"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func TestMain(m *testing.M) { ct.Main(m) }

// A scene is the smallest of networks, and a folder from which alice sends to bob.
type scene struct {
	*cluster.Cluster
	t                 *testing.T
	alice, bob, carol *cluster.User
	dir               string
}

func play(t *testing.T, story func(s scene)) { playAmong(t, 1, story) }

func playAmong(t *testing.T, relays int, story func(s scene)) {
	t.Parallel()
	ct.Quick(t)
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: relays, Records: 1, Users: []string{"alice", "bob", "carol"}})
		story(scene{c, t, c.User("alice"), c.User("bob"), c.User("carol"), ct.Must(filepath.EvalSymlinks(t.TempDir()))(t)})
	})
}

func (s scene) path(name string) string { return filepath.Join(s.dir, name) }

func (s scene) write(files treetest.Files) { treetest.Write(s.t, s.dir, files) }

func (s scene) command(flags ...string) []string {
	return append([]string{"autosend", s.dir, "--to", "bob", "--copies", "1", "--json"}, flags...)
}

// needWriters skips a test on a system that can't tell of them.
func (s scene) needWriters() {
	file := ct.Must(os.Create(filepath.Join(s.t.TempDir(), "open")))(s.t)
	defer file.Close()
	if !source.HasWriter(file.Name()) {
		s.t.Skip("this system does not tell of writers")
	}
}

type event struct {
	Event, ID, Name, Reason, Delivery, Replaces, Path, Error, Hint string
	Version                                                        int
}

func eventsIn(t *testing.T, stdout string) (all []event) {
	for line := range strings.Lines(stdout) {
		var e event
		ct.Check(t, json.Unmarshal([]byte(line), &e))
		all = append(all, e)
	}
	return all
}

// expect ends the test unless a run has printed just these events, as in "held A001 lost_files" or "handed_off A001 2".
func (s scene) expect(run cluster.Result, code int, want ...string) []event {
	s.t.Helper()
	events := eventsIn(s.t, run.Stdout)
	var got []string
	for _, e := range events {
		text := strings.TrimSpace(e.Event + " " + e.Name + " " + e.Reason)
		if e.Version > 1 {
			text += fmt.Sprint(" ", e.Version)
		}
		got = append(got, text)
	}
	if run.Code != code || !slices.Equal(got, want) {
		s.t.Fatalf("exit code %d and events %q, want %d and %q\n%s%s", run.Code, got, code, want, run.Stdout, run.Stderr)
	}
	return events
}

func (s scene) once(flags ...string) cluster.Result {
	return s.alice.Run(s.t.Context(), s.command(append(flags, "--once")...)...)
}

func (s scene) run(user *cluster.User, args ...string) cluster.Result {
	s.t.Helper()
	run := user.Run(s.t.Context(), args...)
	ct.Check(s.t, run.Err())
	return run
}

func (s scene) allow(card string) { s.run(s.alice, "autosend", s.dir, "--allow", card) }

func (s scene) wantDelivery(user *cluster.User, e event, files treetest.Files) {
	s.t.Helper()
	treetest.Expect(s.t, ct.Must(user.Receive(s.t.Context(), e.Delivery, s.t.TempDir()))(s.t).Path, files)
}

func (s scene) wantSent(count int) {
	s.t.Helper()
	ct.Check(s.t, ct.Want("the number of deliveries", len(ct.Must(s.alice.Sent(s.t.Context()))(s.t)), count))
}

// hashList returns an ASC MHL manifest of files.
func hashList(files map[string]string) string {
	text := `<?xml version="1.0" encoding="UTF-8"?><hashlist version="2.0" xmlns="urn:ASC:MHL:v2.0"><hashes>`
	for name, content := range files {
		text += fmt.Sprintf(`<hash><path size="%d">%s</path><xxh64 action="original">%016x</xxh64></hash>`, len(content), name, xxhash.Sum64String(content))
	}
	return text + "</hashes></hashlist>"
}
