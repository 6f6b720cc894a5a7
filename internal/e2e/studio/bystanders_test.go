package studio

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

var fourUsers = cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol", "dave"}}

// filesWith returns the files below a folder that hold the text.
func filesWith(c console.Console, folder, text string) (paths []string) {
	_ = filepath.WalkDir(c.Path(folder), func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); strings.Contains(string(data), text) {
			paths = append(paths, path)
		}
		return nil // a running receive's files come and go
	})
	return paths
}

func TestASendTakesNoSecretOfBatonsAlong(t *testing.T) {
	console.Play(t, fourUsers, func(c console.Console) {
		c.Case("a followed link leads to the folder around the sender's home", func(c console.Console) {
			ct.Check(c, os.CopyFS(c.Who("laptop").Home, os.DirFS(c.User("alice").Home)))
			c.Write("homes/look.cube", 20)
			c.Write("project/cut.edl", 20)
			ct.Check(c, os.Symlink("../homes", c.Path("project/settings")))
			const send = "laptop send ./project --follow-links --to bob"
			c.Do("bob receive --out ./in", console.Last[cluster.Transfer](c, send).Delivery)
			c.Same("in/project/settings/look.cube", "homes/look.cube")
			console.Equal(c, "Bob's copies of the key", fmt.Sprint(filesWith(c, "in", c.Read("homes/laptop/key"))), "[]")
			listed := c.Do(send, "--dry-run")
			c.Says(listed, "look.cube")
			c.Omits(listed, "laptop/key")
		})
		c.Case("the folder has the partial data of a receive", func(c console.Console) {
			const secret = "ALICE'S SECRET SCRIPT\n"
			ct.Check(c, os.WriteFile(c.Path("script"), []byte(strings.Repeat(secret, 4e5)), 0o600))
			c.Write("project/mix.wav", 20)
			receive := c.Start("bob receive --out ./project --limit 400kB", console.Last[cluster.Transfer](c, "alice send ./script --to bob").Delivery)
			c.Await("some of it has arrived", time.Minute, func() bool { return filesWith(c, "project", secret) != nil })
			ct.Check(c, receive.Signal(os.Interrupt))
			ct.Fails(c, c.Finish(receive, time.Minute), 130)
			c.Says(fmt.Sprint(filesWith(c, "project", secret)), ".partial")
			c.Do("carol receive --out ./in", console.Last[cluster.Transfer](c, "bob send ./project --to carol").Delivery)
			console.Equal(c, "Carol's copies of the script", fmt.Sprint(filesWith(c, "in", secret)), "[]")
		})
	})
}

func TestAReceiveReplacesNoFileThatItWasNotAskedTo(t *testing.T) {
	console.Play(t, fourUsers, func(c console.Console) {
		c.Case("another hash list takes the name of its own during the download", func(c console.Console) {
			first, second := c.Send("reel1", 2e6, "--to bob"), c.Send("reel2", 6, "--to bob")
			slow := c.Start("bob receive --out ./in --mhl ./today.mhl --limit 100kB", first)
			c.Await("it has begun", 10*time.Second, func() bool { return c.Glob("in/.baton-*") != nil })
			c.Do("bob receive --out ./in --mhl ./today.mhl", second)
			c.Runs(slow)
			ct.Fails(c, c.Finish(slow, time.Minute), 5)
			c.Says(c.Read("today.mhl"), second)
		})
		c.Case("a pattern for the top also matches the package's own name", func(c console.Console) {
			for _, name := range []string{"film.mov", "film.wav", "cut.edl"} {
				c.Write("film/"+name, 20)
			}
			id := console.Last[cluster.Transfer](c, "alice send ./film --to bob").Delivery
			c.Do("bob receive --out ./in", id)
			c.Write("in/film/cut.edl", 30)
			c.Write("in/film/film.mov", 30)
			edited := c.Read("in/film/cut.edl")
			c.Do("bob receive --out ./in --only=./film* --overwrite", id)
			c.Same("in/film/film.mov", "film/film.mov")
			console.Equal(c, "whether Bob's edit is still there", c.Read("in/film/cut.edl") == edited, true)
		})
	})
}

func TestAGroupBringsTheFilesToNobodyWhoWasLeftOut(t *testing.T) {
	console.Play(t, fourUsers, func(c console.Console) {
		c.Do("alice group add crew bob carol")
		bobStaysOut := func(c console.Console, id string, edits ...string) {
			c.Helper()
			for _, edit := range edits {
				c.Do("alice", edit, id)
			}
			ct.Fails(c, c.Try("bob receive --out ./in", id), 3)
		}
		c.Case("Bob is revoked by name while the crew is revoked", func(c console.Console) {
			bobStaysOut(c, c.Send("film", 7, "--to @crew,dave"), "revoke --to @crew", "revoke --to bob", "add --to @crew")
		})
		c.Case("Bob is the last of the crew to be revoked", func(c console.Console) {
			bobStaysOut(c, c.Send("film", 7, "--to @crew,dave"), "revoke --to carol", "revoke --to bob", "add --to @crew")
		})
		c.Case("Bob has used a link, and the crew is added as a team", func(c console.Console) {
			c.Write("film/a", 7)
			c.Write("film/b", 7)
			sent := console.Last[struct {
				Delivery string
				Links    []struct{ Link string }
			}](c, "alice send ./film --to dave --to-link North")
			c.Do("bob receive --only a --out ./part", sent.Links[0].Link) // which signs no receipt
			bobStaysOut(c, sent.Delivery, "revoke --to bob", "add --to-any Crew=@crew")
		})
		c.Case("the group was made of ids, and Bob's later contact is removed", func(c console.Console) {
			c.Do("alice contact remove bob")
			c.Do("alice contact remove carol")
			ct.Check(c, os.WriteFile(c.Path("list.csv"), fmt.Appendf(nil, "Name,Baton ID\nBob,%s\nCarol,%s\n", c.User("bob").ID, c.User("carol").ID), 0o600))
			c.Do("alice group add listed --file ./list.csv")
			c.Do("alice contact import ./list.csv")
			c.Do("alice contact remove Bob")
			c.Write("film", 7)
			ct.Fails(c, c.Try("alice send ./film --to @listed"), 2, "Bob")
		})
	})
}
