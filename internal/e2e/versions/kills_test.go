package versions

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// killUntilDone kills a command ever later, and runs it again, until it ends by itself.
func (r *reel) killUntilDone(user *cluster.User, args ...string) (_ result, kills int) {
	r.Helper()
	for wait := 20 * time.Millisecond; ; wait += wait/16 + rand.N(5*time.Millisecond) {
		running := user.Start(r.Context(), append([]string{"--json", "--timeout", patience.String()}, args...)...)
		select {
		case <-running.Done():
		case <-time.After(wait):
		}
		if run := running.Kill(); run.Code != -1 {
			return ct.Must(cluster.Last[result](run))(r), kills
		}
		kills++
	}
}

// renumber cuts a frame and moves the later ones up, so that an update replaces nearly every file with another's bytes.
func (r *reel) renumber(cut, frames int) {
	for n := cut + 1; n < frames; n++ {
		ct.Check(r, os.Rename(filepath.Join(r.path, frame(n)), filepath.Join(r.path, frame(n-1))))
	}
}

func TestBothCommandsAreKilledAgainAndAgain(t *testing.T) {
	const frames = 300
	r, out := newReel(t, start(t, cluster.Options{Relays: 4}), frames, 30_000), t.TempDir()
	first, _ := r.killUntilDone(r.alice, "send", r.path, "--to", "bob,carol")
	top := r.receive(r.bob, first.Delivery, out).Path
	r.render(frame(3), frame(200))
	r.renumber(100, frames)

	second, kills := r.killUntilDone(r.alice, "send", r.path, "--replaces", first.Delivery)
	t.Logf("the send was killed %d times", kills)
	ct.Check(t, ct.Want("deliveries", len(ct.Must(r.alice.Sent(t.Context()))(t)), 2))
	ct.Check(t, ct.Want("replaced by", r.status(first.Delivery).ReplacedBy, second.Delivery))

	got, kills := r.killUntilDone(r.bob, "receive", second.Delivery, "--out", out, "--overwrite")
	t.Logf("the update was killed %d times", kills)
	r.matches(top)
	ct.Check(t, ct.Want("what the folder holds", len(ct.Must(os.ReadDir(out))(t)), 1))
	r.atMost("downloaded by the last run", got.ReceivedBytes, first.Bytes/4)

	got, kills = r.killUntilDone(r.c.User("carol"), "receive", second.Delivery, "--out", t.TempDir())
	t.Logf("the whole download was killed %d times", kills)
	r.matches(got.Path)
}

func TestARerunFindsAChangeInWhatIsBorrowed(t *testing.T) {
	r := newReel(t, start(t, cluster.Options{Relays: 3}), 40, 100_000)
	first := r.send("--to", "bob").Delivery
	r.recut()
	sending := r.alice.Start(t.Context(), "send", r.path, "--replaces", first, "--limit", "50kB")
	r.awaitUploadOf(first)
	sending.Kill()
	damage(t, filepath.Join(r.path, frame(36))) // which no upload reads
	second := r.send("--replaces", first)
	r.says(second, "the source has changed")
	r.receive(r.bob, second.Delivery, t.TempDir())
}
