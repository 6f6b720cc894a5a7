package versions_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

const movie, movieBytes = "movie.mov", 7e6

// flip changes one byte of the movie in a folder.
func (s *studio) flip(folder string, at int) {
	path := filepath.Join(folder, movie)
	data := ct.Must(os.ReadFile(path))(s)
	data[at] ^= 1
	s.write(path, string(data))
}

// correctMovie has bob receive a reel with a large file, and then sends a version in which that file has one other byte.
func (s *studio) correctMovie(flags ...string) (v2, out, mine string) {
	ct.Check(s, sample.File(filepath.Join(s.reel, movie), movieBytes, 1))
	v1, out := s.send("--to", "bob,carol", "--copies", "1"), s.TempDir()
	mine = s.receive(s.bob, v1.id, out).Path
	s.flip(s.reel, 5e6)
	return s.send(append(flags, "--replaces", v1.id)...).id, out, mine
}

func TestALargeFileIsUpdatedWhereverItIsWrong(t *testing.T) {
	inStudio(t, func(s *studio) {
		v2, out, mine := s.correctMovie()
		copied := s.TempDir()
		ct.Check(s, os.CopyFS(filepath.Join(copied, "reel"), os.DirFS(mine)))
		got := s.receive(s.carol, v2, copied, "--overwrite", "--replace", movie)
		equal(s, "a home that never had the first version uses a copy of it", got.ReceivedBytes < movieBytes/2, true)

		ct.Fails(s, s.carol.Run(s.Context(), "receive", v2, "--out", out, "--overwrite"), 5, movie, "baton check")
		s.flip(mine, 2e6)
		archive := s.TempDir()
		ct.Check(s, os.Link(filepath.Join(mine, movie), filepath.Join(archive, movie)))
		archived := s.files(archive)
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v2, "--out", out, "--overwrite"), 5, movie, "--replace")
		got = s.receive(s.bob, v2, out, "--overwrite", "--replace", movie)
		equal(s, "the changed files", fmt.Sprint(got.Changes.Changed), "["+movie+"]")
		equal(s, "a hard link keeps the earlier bytes", maps.Equal(s.files(archive), archived), true)
	})
}

func TestALargeFileThatCannotBeUpdatedStaysAsItIs(t *testing.T) {
	inStudio(t, func(s *studio) {
		v2, out, mine := s.correctMovie("--changes-only", "--to", "bob")
		s.flip(mine, 2e6)
		before := s.files(mine)
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v2, "--out", out), 5, "--overwrite")
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v2, "--out", out, "--overwrite"), 5, movie, "has changed")
		equal(s, "the folder is as it was", maps.Equal(s.files(mine), before), true)
		equal(s, "who has which version", whoHas(s.status(s.bob, v2)), "bob=1")
		s.flip(mine, 2e6) // back to what was delivered
		s.receive(s.bob, v2, out, "--overwrite")
	})
}

func TestAnUpdateOfALargeFileSurvivesKills(t *testing.T) {
	inStudio(t, func(s *studio) {
		v2, out, mine := s.correctMovie("--changes-only", "--to", "bob")
		old, now := s.files(mine), s.files(s.reel)
		s.insist(s.bob, func() {
			has := s.files(mine)
			equal(s, "the folder has one version", maps.Equal(has, old) || maps.Equal(has, now), true)
		}, "receive", v2, "--out", out, "--overwrite")
		equal(s, "the folder has the new version", maps.Equal(s.files(mine), now), true)
	})
}

// insist kills a command later and later, until it succeeds.
func (s *studio) insist(user *cluster.User, between func(), args ...string) {
	for life := 10 * time.Millisecond; ; life += life / 4 {
		running := user.Start(s.Context(), args...)
		select {
		case <-running.Done():
			ct.Check(s, running.Wait().Err())
			return
		case <-time.After(life):
			running.Kill()
			between()
		}
	}
}
