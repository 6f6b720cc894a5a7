package versions

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestAnUpdateEndsWithExactlyTheNewVersion(t *testing.T) {
	c := start(t, cluster.Options{Relays: 3})
	// begin returns a reel whose first version bob has in out.
	begin := func(t *testing.T) (r *reel, first, out string) {
		r, out = newReel(t, c, 40, 50_000), t.TempDir()
		ct.Check(t, os.MkdirAll(filepath.Join(r.path, "sound", "stems"), 0o755))
		r.render("sound/mix.wav", "sound/stems/music.wav")
		first = r.send("--to", "bob").Delivery
		r.receive(r.bob, first, out)
		return r, first, out
	}

	t.Run("a folder becomes a file", func(t *testing.T) {
		r, first, out := begin(t)
		ct.Check(t, os.RemoveAll(filepath.Join(r.path, "sound")))
		r.render("sound")
		second := r.send("--replaces", first).Delivery
		ct.Fails(t, r.try(r.bob, "receive", second, "--out", out), 5, "--overwrite")

		mine := filepath.Join(out, "reel", "sound", "stems", "mine.txt")
		ct.Check(t, os.WriteFile(mine, []byte("mine"), 0o644))
		ct.Fails(t, r.try(r.bob, "receive", second, "--out", out, "--overwrite"), 5, "a folder with things in it", "nothing was changed")
		ct.Check(t, os.Remove(mine))
		r.run(r.bob, "check", first, filepath.Join(out, "reel"))
		r.receive(r.bob, second, out, "--overwrite")
	})

	t.Run("a frame is only cut", func(t *testing.T) {
		r, first, out := begin(t)
		r.cut(frame(10))
		second := r.send("--replaces", first).Delivery
		ct.Fails(t, r.try(r.bob, "receive", second, "--out", out), 5, frame(10), "--overwrite")
		r.receive(r.bob, second, out, "--overwrite")
	})

	t.Run("part by part", func(t *testing.T) {
		r, first, out := begin(t)
		r.recut()
		second := r.send("--replaces", first).Delivery
		r.run(r.bob, "receive", second, "--out", out, "--overwrite", "--only", "002*")
		ct.Check(t, ct.Want("has failed", r.status(second).Recipients[0].State == "failed", false))
		r.changes(r.receive(r.bob, second, out, "--overwrite", "--only", "00[013]*"), recutChanges)
		r.changes(r.receive(r.bob, second, out, "--overwrite"), recutChanges)
	})

	t.Run("from a version that was cancelled", func(t *testing.T) {
		r, first, out := begin(t)
		r.render("new.dpx", "wrong.dpx")
		wrong := r.send("--replaces", first, "--to", "bob,carol").Delivery
		r.receive(r.bob, wrong, out, "--overwrite")
		r.run(r.alice, "cancel", wrong)
		r.render("new.dpx")
		r.cut("wrong.dpx")
		r.changes(r.receive(r.bob, r.send("--replaces", first).Delivery, out, "--overwrite"), "&{[] [new.dpx] [wrong.dpx]}")
	})

	t.Run("in a second folder, with a file of the user's", func(t *testing.T) {
		r, first, out := begin(t)
		other := t.TempDir()
		mine := filepath.Join(r.receive(r.bob, first, other).Path, "new.dpx")
		ct.Check(t, os.WriteFile(mine, []byte("mine"), 0o644))
		r.render("new.dpx")
		second := r.send("--replaces", first).Delivery
		damage(t, filepath.Join(r.receive(r.bob, second, out, "--overwrite").Path, "new.dpx"))
		r.receive(r.bob, second, out, "--overwrite")
		ct.Fails(t, r.try(r.bob, "receive", second, "--out", other, "--overwrite"), 5, "new.dpx")
		ct.Check(t, ct.Want("the user's file", string(ct.Must(os.ReadFile(mine))(t)), "mine"))
	})
}

func TestAVersionHasTheTermsOfTheEarlierOne(t *testing.T) {
	r := newReel(t, start(t, cluster.Options{Relays: 4}), 10, 100_000)
	terms := func(delivery string) string {
		s := ct.Must(cluster.Last[struct {
			Copies    int
			Keep      int       `json:"keep_seconds"`
			HandedOff time.Time `json:"handed_off"`
			Expires   time.Time
		}](r.try(r.alice, "status", delivery)))(t)
		return fmt.Sprint(s.Copies, s.Keep, max(s.Expires.Sub(s.HandedOff), 0).Round(time.Hour))
	}
	passphrase := filepath.Join(t.TempDir(), "passphrase")
	ct.Check(t, os.WriteFile(passphrase, []byte(r.alice.Run(t.Context(), "passphrase").Stdout), 0o600))
	first := r.send("--to", "bob", "--copies", "4", "--keep", "2h", "--expires", "14d", "--to-link", "North", "--link-expires", "3d", "--link-passphrase-file", passphrase)
	r.run(r.alice, "expire", first.Delivery, "--expires", "1h")

	r.render(frame(1))
	ct.Fails(t, r.try(r.alice, "send", r.path, "--replaces", first.Delivery), 2, "North", "--link-passphrase-file")
	second := r.send("--replaces", first.Delivery, "--link-passphrase-file", passphrase)
	ct.Check(t, ct.Want("the terms", terms(second.Delivery), "4 7200 336h0m0s"))
	shown := r.newcomer().Run(t.Context(), "show", second.Links[0].Link, "--link-passphrase-file", passphrase)
	ct.Check(t, ct.Want("the new link lapses", strings.Contains(shown.Stdout, "lapses"), true))

	for link, want := range map[string]string{first.Links[0].Link: " " + second.Delivery, second.Links[0].Link: first.Delivery + " "} {
		seen := r.run(r.newcomer(), "show", link, "--link-passphrase-file", passphrase)
		ct.Check(t, ct.Want("the versions before and after a link's", seen.Replaces+" "+seen.ReplacedBy, want))
	}

	r.render(frame(2))
	third := r.send("--replaces", second.Delivery, "--to", "bob", "--copies", "3", "--keep", "0", "--expires", "0")
	ct.Check(t, ct.Want("the terms that are given", terms(third.Delivery), "3 0 0s"))
}

func TestTheSameCommandsNextVersionIsForTheRecipientsOfItsLast(t *testing.T) {
	r := newReel(t, start(t, cluster.Options{Relays: 3}), 10, 100_000)
	first := r.send("--to", "bob").Delivery
	r.render(frame(1))
	second := r.send("--replaces", first).Delivery
	r.run(r.alice, "add", second, "--to", "carol")
	r.run(r.alice, "revoke", second, "--to", "bob")

	r.render("new.dpx")
	for range 2 {
		third := r.send("--replaces", first)
		ct.Check(t, ct.Want("replaces", third.Replaces, second))
		ct.Check(t, ct.Want("recipients", fmt.Sprint(r.status(third.Delivery).Recipients), "[{carol waiting }]"))
	}
}
