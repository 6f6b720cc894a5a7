package receiving

import (
	"fmt"
	"io/fs"
	"os"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestOverwriteBringsTheModesAndTimesOfUnchangedFiles(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		deliver := func(flags string) {
			c.Do("bob receive --out ./in", flags, console.Last[cluster.Transfer](c, "alice send ./film --to bob").Delivery)
		}
		modes := map[string]fs.FileMode{"film/run.sh": 0o755, "film/private": 0o600, "film/notes": 0o644}
		for name := range modes {
			c.Write(name, 8)
			ct.Check(c, os.Chmod(c.Path(name), 0o644))
		}
		deliver("")
		c.Write("film/notes", 9)
		for name, mode := range modes {
			ct.Check(c, os.Chmod(c.Path(name), mode))
		}
		ct.Check(c, os.Chtimes(c.Path("film/private"), time.Time{}, time.Date(2020, 2, 2, 0, 0, 0, 0, time.UTC)))
		deliver("--overwrite")
		c.Same("in/film", "film")

		stat := func(name string) fs.FileInfo { return ct.Must(os.Stat(c.Path(name)))(c) }
		ct.Check(c, os.Mkdir(c.Path("umask"), 0o777))
		allowed := stat("umask").Mode().Perm()
		for name := range modes {
			sent, got := stat(name), stat("in/"+name)
			console.Equal(c, "the mode of "+name, got.Mode(), sent.Mode()&allowed)
			console.Equal(c, "the time of "+name, got.ModTime().Unix(), sent.ModTime().Unix())
		}
	})
}

func TestAWatchDoesNotFetchAgainWhatIsMovedOnBeforeItsHashListIsWritten(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4}, func(c console.Console) {
		watch := c.Start("bob watch --from alice --out ./in --mhl --every 1s --json")
		c.Write("film/master", 1e5)
		c.Write("film/notes", 5)
		sent := 0
		for _, keep := range []string{"1d", "0"} {
			// A round trip takes 4 ms, so the moves come before, during and after the signing.
			for delay := time.Duration(0); delay <= 20*time.Millisecond; delay += 4 * time.Millisecond {
				id := console.Last[cluster.Transfer](c, "alice send ./film --to bob --again --keep", keep).Delivery
				for began := time.Now(); c.Glob("in/*/film") == nil; time.Sleep(time.Millisecond) {
					console.Equal(c, "whether it arrives within a minute", time.Since(began) < time.Minute, true)
				}
				time.Sleep(delay)
				ct.Check(c, os.Rename(c.Glob("in/*/film")[0], c.Path(id)))
				c.Same(id, "film")
				sent++
			}
		}
		time.Sleep(time.Minute)
		console.Equal(c, "what was fetched again", fmt.Sprint(c.Glob("in/*/film")), "[]")
		ct.Check(c, watch.Signal(os.Interrupt))
		run, events := c.Finish(watch, time.Minute), map[string]int{}
		for _, line := range ct.Must(cluster.Lines[struct{ Event string }](run))(c) {
			events[line.Event]++
		}
		if events["received"] != sent || events["failed"]+events["ended"] > 0 {
			c.Errorf("of %d deliveries the watch tells %v:\n%s", sent, events, run.Stdout)
		}
	})
}
