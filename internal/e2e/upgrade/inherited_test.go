package upgrade

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// The release's journals do not say which terms of a correction were given as flags.
func TestARerunOfAReleasesCorrectionTellsItsFlagsFromWhatItInherited(t *testing.T) {
	t.Parallel()
	old := buildRelease(t, format2Versions)
	c := ct.Start(t, cluster.Options{Binary: old, Relays: 4, Records: 4, Users: []string{"alice", "bob"}})
	before, after := *c.User("alice"), *c.User("alice")
	after.Binary = ct.Binary(t)
	reel := t.TempDir()
	write := func(file string) {
		data := make([]byte, 4e6)
		rand.Read(data)
		ct.Check(t, os.WriteFile(filepath.Join(reel, file), data, 0o644))
	}
	write("film")
	v1 := ct.Must(cluster.Last[baton.Handoff](before.JSON(t.Context(), "send", reel, "--to", "bob", "--expires", "2d", "--volunteers", ct.Volunteers(t, 0, 1, 2))))(t).Delivery.String()
	write("sound")
	plain := []string{"send", reel, "--replaces", v1}
	wider := slices.Concat(plain, []string{"--volunteers", ct.Volunteers(t, 0, 1, 2, 3)})
	v2 := interruptSend(t, &before, wider)

	ct.Fails(t, after.Run(t.Context(), plain...), 2, "has other terms")
	ct.Check(t, after.Run(t.Context(), "expire", v1, "--expires", "30d").Err())
	resumed := ct.Must(cluster.Last[baton.Handoff](after.JSON(t.Context(), wider...)))(t)
	ct.Check(t, ct.Want("the upload that goes on", resumed.Delivery.String(), v2))
}

// interruptSend kills a send once its recipients are on record, and returns its delivery.
func interruptSend(t *testing.T, user *cluster.User, command []string) (id string) {
	sending := user.Start(t.Context(), slices.Concat(command, []string{"--limit", "20kB"})...)
	ct.Eventually(t, stepTimeout, func() error {
		all, err := user.Sent(t.Context())
		for _, d := range all {
			if d.State == "uploading" && len(d.Recipients) > 0 {
				id = d.Delivery
			}
		}
		return errors.Join(err, ct.Want("the upload has begun", id != "", true))
	})
	sending.Kill()
	return id
}

func TestARerunOfAReleasesCorrectionGuardsItsLinksAndKeepsWhomAgainLetIn(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Binary: buildRelease(t, format2Versions), Relays: 3, Records: 4, Users: []string{"alice", "bob"}})
	before, after := *c.User("alice"), *c.User("alice")
	after.Binary = ct.Binary(t)
	send := func(bytes int, flags ...string) []string {
		film := filepath.Join(t.TempDir(), "film")
		data := make([]byte, bytes)
		rand.Read(data)
		ct.Check(t, os.WriteFile(film, data, 0o644))
		return append([]string{"send", film, "--to", "bob", "--to-link", "North"}, flags...)
	}
	sent := func(command []string) string {
		return ct.Must(cluster.Last[baton.Handoff](before.JSON(t.Context(), command...)))(t).Delivery.String()
	}
	v1 := sent(send(1000, "--link-passphrase"))
	ct.Check(t, before.Run(t.Context(), "revoke", v1, "--to", "bob").Err())
	third := send(4e6, "--again", "--replaces", sent(send(1000, "--again", "--replaces", v1, "--link-passphrase")))
	v3 := interruptSend(t, &before, third)

	ct.Fails(t, after.Run(t.Context(), third...), 2, "lack the passphrase", "add --link-passphrase=false")
	ct.Check(t, after.Run(t.Context(), append(third, "--link-passphrase=false")...).Err())
	ct.Check(t, c.User("bob").Run(t.Context(), "receive", v3, "--out", t.TempDir()).Err())
}
