package receiving

import (
	"fmt"
	"os"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

// stagedBytes adds up the sizes of the files of ./in/film that are still hidden.
func stagedBytes(c console.Console) (sum int64) {
	for _, file := range c.Glob("in/.baton-*/tree/film/*") {
		if info, err := os.Stat(file); err == nil {
			sum += info.Size()
		}
	}
	return sum
}

func TestPartsOfAPackageResumeMergeAndLeaveNothingHidden(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4}, func(c console.Console) {
		interrupt := func(c console.Console, receive *cluster.Process) {
			c.Helper()
			ct.Check(c, receive.Signal(os.Interrupt))
			ct.Fails(c, c.Finish(receive, time.Minute), 130)
		}
		c.Case("a part resumes, though each of its pieces also holds an unwanted file", func(c console.Console) {
			const frames, frameBytes = 400, 100_000
			for i := range frames {
				c.Write(fmt.Sprintf("film/%04d.exr", i), frameBytes)
				c.Write(fmt.Sprintf("film/%04d.json", i), 12)
			}
			line := "bob receive --out ./in --only *.exr " + console.Last[cluster.Transfer](c, "alice send ./film --to bob").Delivery
			first := c.Start(line, "--limit 6MB")
			for stagedBytes(c) < frames*frameBytes*8/10 {
				time.Sleep(100 * time.Millisecond)
				c.Runs(first)
			}
			interrupt(c, first)
			if again := console.Last[cluster.Transfer](c, line).ReceivedBytes; again >= frames*frameBytes/2 {
				c.Errorf("four fifths had arrived, and the rerun fetched %d of %d bytes", again, frames*frameBytes)
			}
			for _, sidecar := range c.Glob("film/*.json") {
				ct.Check(c, os.Remove(sidecar))
			}
			c.Same("in/film", "film")
		})
		c.Case("the whole package deletes what an interrupted part has left", func(c console.Console) {
			c.Write("film/one/a", 6e6)
			c.Write("film/two/b", 5e5)
			line := "bob receive --out ./in " + console.Last[cluster.Transfer](c, "alice send ./film --to bob").Delivery
			part := c.Start(line, "--only one --limit 1MB")
			time.Sleep(3 * time.Second)
			interrupt(c, part)
			console.Equal(c, "the number of hidden folders after the part", len(c.Glob("in/.baton-*.partial")), 1)
			c.Do(line)
			c.Same("in/film", "film")
			console.Equal(c, "the hidden folders", fmt.Sprint(c.Glob("in/.*")), "[]")
		})
		// TestAPartJoinsAnotherThatTookTheNameAtTheLastMoment in package dest forces the worst order.
		c.Case("four parts arrive in a new folder at once", func(c console.Console) {
			const reels = 4
			for i := range reels * 50 {
				c.Write(fmt.Sprintf("film/reel%d/%d.dpx", i%reels, i), 100)
			}
			for try := range 5 {
				id, out := console.Last[cluster.Transfer](c, "alice send ./film --to bob --again").Delivery, fmt.Sprint("in", try)
				var parts []*cluster.Process
				for reel := range reels {
					parts = append(parts, c.Start("bob receive", id, "--out ./"+out, fmt.Sprint("--only reel", reel)))
				}
				for _, part := range parts {
					ct.Check(c, c.Finish(part, time.Minute).Err())
				}
				c.Same(out+"/film", "film")
			}
		})
	})
}
