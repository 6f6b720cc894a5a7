package sending

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestExclusionsHoldForForksAndAfterARerun(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		write := func(name, text string) { ct.Check(c, os.WriteFile(c.Path("reel/"+name), []byte(text), 0o600)) }
		send := func(args ...string) string {
			return console.Last[struct{ Delivery string }](c, append([]string{"alice send"}, args...)...).Delivery
		}
		ct.Check(c, os.Mkdir(c.Path("reel"), 0o700))
		write("film", "1")
		write("Font", "")
		write("._Font", "\x00\x05\x16\x07\x00\x02\x00\x00                \x00\x01\x00\x00\x00\x02\x00\x00\x00\x26\x00\x00\x00\x06SECRET")
		c.Omits(c.Do("bob show", send("./reel/film ./reel/Font ./reel/._Font --name parts --exclude Font --to bob")), "Font")

		first := send("./reel --to bob --exclude Font")
		write("private", "x")
		console.Equal(c, "the rerun's delivery", send("./reel --to bob --exclude Font --exclude private"), first)
		write("film", "22")
		second := send("./reel --replaces", first)
		c.Omits(c.Do("bob show", second), "private")

		ct.Check(c, os.Rename(c.Path("reel/private"), c.Path("private")))
		console.Equal(c, "the rerun's delivery", send("./reel --exclude Font --replaces", first), second)
		write("private", "y")
		write("film", "333")
		ct.Fails(c, c.Try("alice send ./reel --replaces", second), 2, "has not kept the patterns", "--no-exclude")

		old := send("./reel --to bob --exclude private")
		removeFromHome(c, "excluded.1") // which commit 9f0f77b did not write
		ct.Check(c, os.Remove(c.Path("reel/private")))
		console.Equal(c, "the rerun's delivery", send("./reel --to bob"), old)
		write("private", "z")
		ct.Fails(c, c.Try("alice send ./reel --replaces", old), 2, "--no-exclude")
	})
}

func removeFromHome(c console.Console, name string) {
	ct.Check(c, filepath.WalkDir(c.User("alice").Home, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == name {
			return os.Remove(path)
		}
		return err
	}))
}

func TestPatternsGiveWayOnlyToThoseThatIncludeThem(t *testing.T) {
	const both, one = "./reel --to bob --exclude private --exclude *.tmp", "./reel --to bob --exclude *.tmp"
	send := func(c console.Console, args ...string) string {
		return console.Last[struct{ Delivery string }](c, append([]string{"alice send"}, args...)...).Delivery
	}
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		c.Case("an upload is resumed with fewer", func(c console.Console) {
			c.Write("reel/film", 3e6)
			c.Write("reel/private", 10)
			upload := c.Start("alice send --limit 200kB", both)
			time.Sleep(5 * time.Second)
			c.Runs(upload)
			ct.Check(c, upload.Signal(os.Kill))
			said := upload.Wait().Stderr
			ct.Check(c, os.Remove(c.Path("reel/private")))
			first := send(c, one)
			c.Says(said, first[:12])
			c.Write("reel/private", 10)
			ct.Fails(c, c.Try("alice send ./reel --replaces", first), 2, "--no-exclude")
		})
		c.Case("a second rerun has them all again", func(c console.Console) {
			c.Write("reel/film", 10)
			first := send(c, both)
			for _, rerun := range []string{one, both} {
				console.Equal(c, "the rerun's delivery", send(c, rerun), first)
			}
			c.Write("reel/private", 10)
			c.Write("reel/film", 20)
			c.Omits(c.Do("bob show", send(c, "./reel --replaces", first)), "private")
		})
	})
}
