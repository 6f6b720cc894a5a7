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
	sending := before.Start(t.Context(), slices.Concat(wider, []string{"--limit", "20kB"})...)
	var v2 string
	ct.Eventually(t, stepTimeout, func() error {
		all, err := before.Sent(t.Context())
		for _, d := range all {
			if d.State == "uploading" && len(d.Recipients) > 0 {
				v2 = d.Delivery
			}
		}
		return errors.Join(err, ct.Want("the upload has begun", v2 != "", true))
	})
	sending.Kill()

	ct.Fails(t, after.Run(t.Context(), plain...), 2, "has other terms")
	ct.Check(t, after.Run(t.Context(), "expire", v1, "--expires", "30d").Err())
	resumed := ct.Must(cluster.Last[baton.Handoff](after.JSON(t.Context(), wider...)))(t)
	ct.Check(t, ct.Want("the upload that goes on", resumed.Delivery.String(), v2))
}
