package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// The release sends, and revokes carol. It keeps no paths, and this build must still know its files.
func TestRevocationsOfTheLastReleaseHold(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1, Format: 2, Users: []string{"alice", "bob", "carol"}})
	alice, before := c.User("alice"), *c.User("alice")
	before.Binary = buildRelease(t, format2Fixes)
	for name, story := range ct.InOrder(map[string]struct {
		first, next []string
		changed     string // a file that is saved again in between
		unrelated   bool   // nothing ties the two sends together, so one --again settles it
	}{
		"the same command":           {first: []string{"reel"}, next: []string{"reel", "--to", "bob"}, changed: "reel/sound/mix.wav"},
		"a folder inside":            {first: []string{"reel"}, next: []string{"reel/sound"}, changed: "reel/sound/mix.wav"},
		"the folder above":           {first: []string{"reel/sound"}, next: []string{"reel"}, changed: "reel/sound/mix.wav"},
		"sent through a link":        {first: []string{"latest"}, next: []string{"reel"}},
		"through a followed link":    {first: []string{"picks", "--follow-links"}, next: []string{"reel/sound"}},
		"one of several paths":       {first: []string{"reel", "cut.mov", "--name", "One"}, next: []string{"cut.mov"}, changed: "cut.mov"},
		"inside one of several":      {first: []string{"reel", "cut.mov", "--name", "Two"}, next: []string{"reel/sound"}, changed: "reel/sound/mix.wav"},
		"under another name":         {first: []string{"reel", "cut.mov", "--name", "Three"}, next: []string{"reel", "cut.mov", "--name", "Four"}},
		"other files":                {first: []string{"reel"}, next: []string{"trailer"}, unrelated: true},
		"above several that changed": {first: []string{"reel/sound/mix.wav", "--name", "Five"}, next: []string{"reel"}, changed: "reel/sound/mix.wav", unrelated: true},
	}) {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			write := func(name, text string) {
				path := filepath.Join(dir, name)
				ct.Check(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)))
			}
			for _, file := range []string{"reel/sound/mix.wav", "cut.mov", "picks/list.txt"} {
				write(file, "take one")
			}
			ct.Check(t, errors.Join(os.Symlink("reel", filepath.Join(dir, "latest")), os.Symlink("../reel", filepath.Join(dir, "picks/best"))))
			old, upgraded := before, *alice
			old.Dir, upgraded.Dir = dir, dir
			ct.Check(t, os.RemoveAll(filepath.Join(alice.Home, "work/send"))) // of the other stories, which have the same names
			sent := ct.Must(cluster.Last[struct{ Delivery string }](old.JSON(t.Context(), append([]string{"send", "--to", "bob,carol"}, story.first...)...)))(t)
			ct.Check(t, old.Run(t.Context(), "revoke", sent.Delivery, "--to", "carol").Err())
			write("trailer/sound/mix.wav", "take one")
			if story.changed != "" {
				write(story.changed, "the second take")
			}
			next, refusal := append([]string{"send", "--to", "carol"}, story.next...), "you have revoked carol in delivery "+sent.Delivery[:12]
			ct.Fails(t, upgraded.Run(t.Context(), next...), 1, refusal)
			ct.Check(t, upgraded.Run(t.Context(), append(next, "--again")...).Err())
			if later := upgraded.Run(t.Context(), append(next, "--to-link", "North")...); story.unrelated {
				ct.Check(t, later.Err())
			} else {
				ct.Fails(t, later, 1, refusal)
			}
		})
	}
}
