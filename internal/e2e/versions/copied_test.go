package versions_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestACorrectionDoesNotSendACopyOfWhatWasLeftOut(t *testing.T) {
	type file struct {
		name, text string
		written    int64
	}
	write := func(c console.Console, files ...file) {
		for _, f := range files {
			ct.Check(c, os.WriteFile(c.Path("reel/"+f.name), []byte(f.text), 0o600))
			ct.Check(c, os.Chtimes(c.Path("reel/"+f.name), time.Time{}, time.Unix(f.written, 0)))
		}
	}
	filler := strings.Repeat("-", 10000)
	fees, logo, other := filler+"fees", filler+"logo", filler+"else"
	// The changes are written after the first version. The second is refused for the file of that name, or goes.
	story := func(refused string, changes ...file) func(console.Console) {
		return func(c console.Console) {
			c.Write("reel/film", 10)
			write(c, file{"fees.csv", fees, 1}, file{"logo", logo, 1}, file{"logo.bak", logo, 2}, file{"film.bak", "old cut", 2}, file{"empty.bak", "", 2})
			v1 := console.Last[baton.Handoff](c, "alice send ./reel --to bob --exclude fees.csv --exclude *.bak").Delivery.String()
			write(c, changes...)
			if len(changes) == 0 {
				ct.Check(c, os.Rename(c.Path("reel/logo"), c.Path("reel/emblem")))
			}
			again := ""
			if refused != "" {
				asksAbout(c, "./reel --replaces "+v1, "reel/"+refused)
				again = "--exclude fees.csv --exclude *.bak"
			}
			v2 := console.Last[baton.Handoff](c, "alice send ./reel --replaces", v1, again).Delivery.String()
			c.Write("reel/film", 11)
			files := c.Do("bob show", console.Last[baton.Handoff](c, "alice send ./reel --replaces", v2).Delivery.String())
			c.Says(files, refused)
			c.Omits(files, "fees.csv")
		}
	}
	playEach(t, map[string]func(console.Console){
		"a copy": story("final", file{"final", fees, 3}),
		"a copy with a time that a sent file has too": story("final", file{"final", fees, 1}),
		"a copy that was edited":                      story("final", file{"final", other, 3}),
		"an empty file":                               story("marker", file{"marker", "", 3}),
		"a copy of what was also sent":                story("emblem", file{"emblem", logo, 3}),
		"a new name for what was also sent":           story("emblem"),
		"an excluded copy of a new file":              story("take", file{"take", other, 3}, file{"logo.bak", other, 3}),
		"a new file that is excluded":                 story("", file{"take.bak", other, 3}),
		"a sent file restored from its backup":        story("film", file{"film", "old cut", 3}),
		"a copy over a sent file":                     story("logo", file{"logo", fees, 3}),
		"an edit to the size of an excluded file":     story("", file{"logo", other, 3}),
	})
}

func TestAProgramLearnsTheNewPathsAndThePatterns(t *testing.T) {
	playEach(t, map[string]func(console.Console){"a duplicated folder": func(c console.Console) {
		c.Write("reel/film", 10)
		c.Write("reel/contracts/fees", 10)
		v1 := console.Last[baton.Handoff](c, "alice send ./reel --to bob --exclude contracts").Delivery.String()
		ct.Check(c, os.CopyFS(c.Path("reel/contracts copy"), os.DirFS(c.Path("reel/contracts"))))
		client, ctx := ct.Client(c.T, c.User("alice")), c.User("alice").Context(c.Context())
		options := baton.SendOptions{Paths: []string{c.Path("reel")}, Replaces: v1}
		_, err := client.Send(ctx, options)
		refusal, found := errors.AsType[*baton.NewPathsError](err)
		if !found || !errors.Is(err, baton.ErrUsage) {
			c.Fatal(err)
		}
		console.Equal(c, "the refusal", fmt.Sprintf("%q %q", refusal.Paths, refusal.Exclude), `["reel/contracts copy/fees"] ["contracts"]`)
		options.Exclude = append([]string{"contracts copy"}, refusal.Exclude...)
		c.Omits(c.Do("bob show", ct.Must(client.Send(ctx, options))(c).Delivery.String()), "fees")
	}})
}

func TestOneMorePatternDoesNotSendWhatTheEarlierOnesLeftOut(t *testing.T) {
	story := func(first, second, refused string) func(console.Console) {
		return func(c console.Console) {
			for _, name := range []string{"reel/film", "reel/project.db", "reel/contracts/fees", "notes"} {
				c.Write(name, 10)
			}
			v1 := console.Last[baton.Handoff](c, "alice send --to bob", first).Delivery.String()
			send := "alice send " + second + " --exclude project.db --replaces " + v1
			for _, flag := range []string{"--dry-run", ""} {
				ct.Fails(c, c.Try(send, flag), 2, "\n  "+refused+": matches", "also give --exclude", "to send them, add --no-exclude")
			}
			console.Equal(c, "the number of deliveries", len(console.Lines[baton.Status](c, "alice sent")), 1)
			c.Omits(c.Do(send, "--dry-run --exclude contracts"), "fees")
			files := c.Do("bob show", console.Last[baton.Handoff](c, send, "--no-exclude").Delivery.String())
			c.Says(files, "fees")
			c.Omits(files, "project.db")
		}
	}
	playEach(t, map[string]func(console.Console){
		"a name":                   story("./reel --exclude contracts", "./reel", "reel/contracts"),
		"a path":                   story("./reel --exclude reel/contracts/*", "./reel", "reel/contracts/fees"),
		"a path, in a new package": story("./reel ./notes --name Pack --exclude Pack/reel/contracts", "./reel ./notes --name Box", "Box/reel/contracts"),
	})
}

func TestAHomeThatCannotKnowThePatternsAsksAboutNewPaths(t *testing.T) {
	// The home loses its journals, which are in no backup, and some of its notes.
	story := func(patterns, lost, refused string) func(console.Console) {
		return func(c console.Console) {
			c.Write("reel/film", 10)
			c.Write("reel/budget", 10)
			v1 := console.Last[baton.Handoff](c, "alice send ./reel --to bob", patterns).Delivery.String()
			work := filepath.Join(c.User("alice").Home, "work")
			for _, folder := range ct.Must(os.ReadDir(work))(c) {
				if folder.Name() != "received" && folder.Name() != "labels" {
					ct.Check(c, os.RemoveAll(filepath.Join(work, folder.Name())))
				}
			}
			for name := range strings.FieldsSeq(lost) {
				ct.Check(c, os.RemoveAll(filepath.Join(work, "received", v1, name)))
			}
			c.Write("reel/film", 11)
			if refused == "" {
				c.Write("reel/added", 1)
				c.Do("alice send ./reel --replaces", v1)
				return
			}
			ct.Fails(c, c.Try("alice send ./reel --replaces", v1), 2, "can't know whether", refused, "--no-exclude")
			c.Omits(c.Do("bob show", console.Last[baton.Handoff](c, "alice send ./reel --exclude budget --replaces", v1).Delivery.String()), "budget")
		}
	}
	playEach(t, map[string]func(console.Console){
		"a backup from before the send":          story("--exclude budget", ".", "reel/budget: may be new"),
		"a backup with only the list of files":   story("--exclude budget", "excluded.1 sources.1", "reel/budget: is new"),
		"a backup of a send that had no pattern": story("", "", ""),
	})
}
