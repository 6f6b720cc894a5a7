package stored

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

var addVersions = flag.String("add-versions", "", "write testdata/versions/`NAME`.zip with this build; never change or remove one of a release")

// A versionsIndex is stored beside a network with corrections. Alice has sent them all.
type versionsIndex struct {
	// Bob and carol have received Film1, which is cancelled and lends its data to Film2. Bob's copy is untouched.
	// Carol's update was killed while it moved the new frames into place.
	Film1, Film2 string
	Link         string // an unused link to Film2
	// Bob has received Sound1, which is deleted. His update to Sound2 was killed during its download.
	Sound1, Sound2 string
	// Mix1 went to bob and carol. The send of Mix2 was killed, and carol was then revoked from Mix1.
	Mix1, Mix2 string
}

// studio holds the senders' and the recipients' folders, and is stored with the network.
var (
	studio           = filepath.Join(desk, "studio")
	film, sound, mix = filepath.Join(studio, "film"), filepath.Join(studio, "sound"), filepath.Join(studio, "mix")
	bobs, carols     = filepath.Join(studio, "bob"), filepath.Join(studio, "carol")
)

const frames = 40

func frame(folder string, n int) string { return filepath.Join(folder, fmt.Sprintf("frame%02d", n)) }

func TestReleasedVersionsGoOn(t *testing.T) {
	ct.Quick(t)
	if *addVersions != "" {
		t.Run("store", func(t *testing.T) { storeVersions(t, filepath.Join("testdata", "versions", *addVersions+".zip")) })
	}
	archives := ct.Must(filepath.Glob("testdata/versions/*.zip"))(t)
	ct.Check(t, ct.Want("there is stored data", len(archives) > 0, true))
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			c, stored := restoreAtDesk[versionsIndex](t, archive, studio)
			alice, bob, carol := c.User("alice"), c.User("bob"), c.User("carol")
			for _, id := range []string{stored.Film2, stored.Sound2, stored.Mix1} {
				awaitCopies(t, alice, id)
			}
			gets(t, stranger(c, "south"), stored.Link, t.TempDir(), film)
			gets(t, bob, stored.Film2, bobs, film)
			gets(t, carol, stored.Film2, carols, film)
			for _, out := range []string{bobs, carols} {
				kept := ct.Must(filepath.Glob(filepath.Join(out, "baton-old-files-*", "film", "outtake")))(t)
				ct.Check(t, ct.Want("the copies of the cut file in "+out, len(kept), 1))
			}
			gets(t, bob, stored.Sound2, bobs, sound)

			ct.Check(t, ct.Want("the resumed correction", correct(t, alice, mix, stored.Mix1).Delivery, stored.Mix2))
			ct.Fails(t, carol.Run(t.Context(), "receive", stored.Mix2, "--out", t.TempDir(), "--timeout", stepTimeout.String()), 3)
			gets(t, bob, stored.Mix2, bobs, mix)

			ct.Check(t, errors.Join(os.Remove(frame(film, 0)), sample.File(frame(film, 1), 100, 1000)))
			third := correct(t, alice, film, stored.Film2).Delivery
			gets(t, bob, third, bobs, film)
			gets(t, carol, third, carols, film)
		})
	}
}

// gets receives a version into out, where an earlier one may be, and checks that the copy is exactly source.
func gets(t *testing.T, user *cluster.User, deliveryOrLink, out, source string) {
	t.Helper()
	got := ct.Must(user.Receive(t.Context(), deliveryOrLink, out, "--overwrite", "--timeout", stepTimeout.String()))(t)
	for _, folder := range []string{source, got.Path} {
		eachFile(t, os.DirFS(folder), func(name string, _ []byte) { sameFile(t, filepath.Join(got.Path, name), filepath.Join(source, name)) })
	}
}

type correction struct {
	cluster.Transfer
	Links []struct{ Link string }
}

func correct(t *testing.T, sender *cluster.User, source, earlier string) correction {
	t.Helper()
	return ct.Must(cluster.Last[correction](sender.JSON(t.Context(), "send", source, "--replaces", earlier, "--timeout", stepTimeout.String())))(t)
}

func storeVersions(t *testing.T, archive string) {
	t.Helper()
	c := startAtDesk(t)
	var idx versionsIndex
	leaveALoan(t, c, &idx)
	killAmongRenames(t, *c.User("carol"), idx.Film2)
	leaveHalfAnUpdate(t, c, &idx)
	leaveHalfACorrection(t, c, &idx)
	storeAtDesk(t, c, archive, idx, studio)
}

func leaveALoan(t *testing.T, c *cluster.Cluster, idx *versionsIndex) {
	t.Helper()
	alice := c.User("alice")
	render := func(seed int) {
		for n := range frames {
			ct.Check(t, sample.File(frame(film, n), 100, uint64(seed+n)))
		}
	}
	render(0)
	var master []byte // which packs well
	for line := range 40_000 {
		master = fmt.Appendf(master, "line %6d of the long master\n", line)
	}
	write(t, filepath.Join(film, "a-master"), master)
	write(t, filepath.Join(film, "outtake"), []byte("cut from the second version"))
	idx.Film1 = ct.Must(alice.Send(t.Context(), film, "bob,carol", "--to-link", "South"))(t).Delivery
	gets(t, c.User("bob"), idx.Film1, bobs, film)
	gets(t, c.User("carol"), idx.Film1, carols, film)
	render(frames)
	ct.Check(t, os.Remove(filepath.Join(film, "outtake")))
	second := correct(t, alice, film, idx.Film1)
	idx.Film2, idx.Link = second.Delivery, second.Links[0].Link
	ct.Fails(t, alice.Run(t.Context(), "cancel", idx.Film1), 0, "stays on the relays, because")
}

// killAmongRenames kills an update of the film when it has replaced only some of the frames. It slows the renames with strace.
func killAmongRenames(t *testing.T, carol cluster.User, version string) {
	t.Helper()
	ct.NeedPrograms(t, "strace")
	slowed := filepath.Join(t.TempDir(), "slowed")
	script := "#!/bin/sh\nexec strace -D -f -qq -o /dev/null -e trace=/^rename -e inject=/^rename:delay_enter=200000 " + carol.Binary + ` "$@"`
	ct.Check(t, os.WriteFile(slowed, []byte(script), 0o700))
	carol.Binary = slowed
	replaced := func() (count int) {
		for n := range frames {
			if got, _ := os.ReadFile(frame(filepath.Join(carols, "film"), n)); bytes.Equal(got, ct.Must(os.ReadFile(frame(film, n)))(t)) {
				count++
			}
		}
		return count
	}
	updating := carol.Start(t.Context(), "receive", version, "--out", carols, "--overwrite")
	ct.Eventually(t, stepTimeout, func() error { return ct.Want("some frames are replaced", replaced() > frames/4, true) })
	ct.Fails(t, updating.Kill(), -1)
	ct.Check(t, ct.Want("some frames are still old", replaced() < frames, true))
}

func leaveHalfAnUpdate(t *testing.T, c *cluster.Cluster, idx *versionsIndex) {
	t.Helper()
	alice, bob := c.User("alice"), c.User("bob")
	write(t, filepath.Join(sound, "stem.wav"), []byte("a placeholder"))
	idx.Sound1 = ct.Must(alice.Send(t.Context(), sound, "bob"))(t).Delivery
	gets(t, bob, idx.Sound1, bobs, sound)
	ct.Check(t, alice.Run(t.Context(), "cancel", idx.Sound1).Err())
	ct.Check(t, sample.File(filepath.Join(sound, "stem.wav"), halfDoneBytes/2, 3))
	idx.Sound2 = correct(t, alice, sound, idx.Sound1).Delivery
	killHalfway(t, bob, idx.Sound2, "--out", bobs, "--overwrite")
}

func leaveHalfACorrection(t *testing.T, c *cluster.Cluster, idx *versionsIndex) {
	t.Helper()
	alice := c.User("alice")
	write(t, filepath.Join(mix, "mix.wav"), []byte("a placeholder"))
	idx.Mix1 = ct.Must(alice.Send(t.Context(), mix, "bob,carol"))(t).Delivery
	ct.Check(t, sample.File(filepath.Join(mix, "mix.wav"), halfDoneBytes, 4))
	idx.Mix2 = killUpload(t, c, mix, "--replaces", idx.Mix1)
	ct.Check(t, alice.Run(t.Context(), "revoke", idx.Mix1, "--to", "carol").Err())
}
