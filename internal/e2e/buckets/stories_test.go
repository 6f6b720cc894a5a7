package buckets

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/s3test"
)

// A shelf is where one house keeps its files: a folder, or a bucket.
type shelf interface {
	At(path string) string
	Put(path string, data []byte)
	Edit(path string, data []byte)
	Delete(path string)
	Objects(prefix string) map[string][]byte
}

type folder struct {
	*testing.T
	top string
}

func (f folder) At(path string) string { return filepath.Join(f.top, path) }
func (f folder) Delete(path string)    { ct.Check(f, os.Remove(f.At(path))) }

func (f folder) Put(path string, data []byte) {
	ct.Check(f, errors.Join(os.MkdirAll(filepath.Dir(f.At(path)), 0o777), os.WriteFile(f.At(path), data, 0o666)))
}

func (f folder) Edit(path string, data []byte) {
	later := time.Now().Add(time.Hour)
	f.Put(path, data)
	ct.Check(f, os.Chtimes(f.At(path), later, later))
}

func (f folder) Objects(prefix string) map[string][]byte {
	all := files{}
	ct.Check(f, fs.WalkDir(os.DirFS(f.top), ".", func(path string, entry fs.DirEntry, err error) error {
		if rest, below := strings.CutPrefix(path, prefix); err == nil && below && !entry.IsDir() {
			all[rest], err = os.ReadFile(f.At(path))
		}
		return err
	}))
	return all
}

// A house plays a story with its own home and shelf.
type house struct {
	*testing.T
	shelf
	user     *cluster.User
	versions []func() string // each is sent when it is first asked for
}

// receive takes a version, counted from 1, and wants an exit code.
func (h house) receive(version, code int, flags ...string) string {
	h.Helper()
	args := append([]string{"receive", h.versions[version-1](), "--out", h.At("in")}, flags...)
	result := h.user.Run(h.Context(), args...)
	if code == 0 {
		ct.Check(h, result.Err())
	} else {
		ct.Fails(h, result, code)
	}
	return result.Stderr
}

// forget deletes some of the home's work.
func (h house) forget(patterns ...string) {
	for _, pattern := range patterns {
		for _, path := range ct.Must(filepath.Glob(filepath.Join(h.user.Home, "work", pattern)))(h) {
			ct.Check(h, os.RemoveAll(path))
		}
	}
}

// oldFiles returns them by their whole paths.
func (h house) oldFiles() files {
	all := files{}
	for rest, data := range h.Objects("in/baton-old-files-") {
		all["in/baton-old-files-"+rest] = data
	}
	return all
}

func (h house) wantPackage(at string, want files) {
	h.Helper()
	if got := h.Objects(at + "/reel/"); !maps.EqualFunc(got, want, bytes.Equal) {
		h.Fatalf("the package is not as wanted; it has %q", slices.Sorted(maps.Keys(got)))
	}
}

func (h house) wantOld(want ...[]byte) {
	h.Helper()
	old := h.oldFiles()
	if got := slices.SortedFunc(maps.Values(old), bytes.Compare); !slices.EqualFunc(got, slices.SortedFunc(slices.Values(want), bytes.Compare), bytes.Equal) {
		h.Fatalf("the old files are not the %d that are wanted: %q", len(want), slices.Sorted(maps.Keys(old)))
	}
}

func with(all files, path string, data []byte) files {
	all = maps.Clone(all)
	if all[path] = data; data == nil {
		delete(all, path)
	}
	return all
}

// edited returns other bytes of the same size.
func edited(data []byte) []byte {
	data = slices.Clone(data)
	data[len(data)/2]++
	return data
}

type story struct {
	second      files // the first version is the same in all
	changesOnly bool
	play        func(h house, first, second files)
}

var storyStart = files{"a": random(1, 1_300_000), "b": random(2, 1_300_000), "c": random(3, 1_300_000), "cut.edl": []byte("the first cut")}

func stories() map[string]story {
	recut, shorter := with(storyStart, "cut.edl", []byte("the second cut")), with(storyStart, "c", nil)
	shifted := files{"a": random(9, 1_300_000), "b": storyStart["a"], "c": storyStart["b"], "d": storyStart["c"], "cut.edl": storyStart["cut.edl"]}
	refusesEdit := func(mine func([]byte) []byte, lost ...string) story {
		return story{second: recut, play: func(h house, first, second files) {
			h.receive(1, 0)
			h.forget(lost...)
			own := mine(first["cut.edl"])
			h.Edit("in/reel/cut.edl", own)
			h.receive(2, 5, "--overwrite")
			h.wantPackage("in", with(first, "cut.edl", own))
			h.receive(2, 0, "--overwrite", "--replace", "cut.edl")
			h.wantPackage("in", second)
			h.wantOld(own)
		}}
	}
	return map[string]story{
		"an edit that adds":        refusesEdit(func(data []byte) []byte { return slices.Concat(data, []byte(", and mine")) }),
		"an edit of the same size": refusesEdit(edited),
		"an edit with no checksum": refusesEdit(edited, "received/*/sums*"),
		"a touched file": {second: recut, play: func(h house, first, second files) {
			h.receive(1, 0)
			h.Edit("in/reel/cut.edl", first["cut.edl"])
			h.receive(2, 0, "--overwrite")
			h.wantPackage("in", second)
			h.wantOld()
		}},
		"an edit between two parts": {second: recut, play: func(h house, first, _ files) {
			h.receive(1, 0, "--only", "a")
			h.Edit("in/reel/a", edited(first["a"]))
			h.receive(1, 5)
			h.wantPackage("in", files{"a": edited(first["a"])})
		}},
		"a named file of the earlier version": {second: recut, play: func(h house, first, second files) {
			h.receive(1, 0)
			h.receive(2, 0, "--overwrite", "--replace", "cut.edl")
			h.wantPackage("in", second)
			h.wantOld(first["cut.edl"])
		}},
		"a named file that is moved back": {second: recut, play: func(h house, first, _ files) {
			own := []byte("my own")
			h.Put("in/reel/a", own)
			h.receive(1, 0, "--only", "a", "--replace", "a")
			for path, data := range h.oldFiles() {
				h.Put("in/reel/a", data)
				h.Delete(path)
			}
			h.receive(1, 0, "--replace", "a")
			h.wantPackage("in", first)
			h.wantOld(own)
		}},
		"a cut": {second: shorter, play: func(h house, first, second files) {
			h.receive(1, 0)
			if said := h.receive(2, 5); !strings.Contains(said, "the sender has removed") || !strings.Contains(said, "--overwrite") {
				h.Error(said)
			}
			h.receive(2, 0, "--add-beside")
			h.wantPackage("in", first)
			h.receive(2, 0, "--overwrite")
			h.wantPackage("in", second)
			h.wantOld(first["c"])
		}},
		"a cut in a restored home": {second: with(shorter, "cut.edl", recut["cut.edl"]), play: func(h house, first, second files) {
			h.receive(1, 0)
			h.forget("objects")
			h.receive(2, 0, "--overwrite")
			h.wantPackage("in", second)
			h.wantOld(first["c"])
		}},
		"a cut of an edited file": {second: shorter, play: func(h house, first, second files) {
			h.receive(1, 0)
			h.Edit("in/reel/c", edited(first["c"]))
			h.receive(2, 0, "--overwrite")
			h.wantPackage("in", with(second, "c", edited(first["c"])))
			h.wantOld()
		}},
		"going back": {second: with(recut, "added", []byte("new")), play: func(h house, first, second files) {
			for _, version := range []int{1, 2, 1} {
				h.receive(version, 0, "--overwrite")
			}
			h.wantPackage("in", with(first, "added", second["added"]))
			h.wantOld()
		}},
		"changes into another place": {second: recut, changesOnly: true, play: func(h house, _, second files) {
			for version, out := range []string{"one", "two"} {
				ct.Must(h.user.Receive(h.Context(), h.versions[version](), h.At(out)))(h)
			}
			h.wantPackage("two", second)
		}},
		"changes to a copy on a disk": {second: recut, changesOnly: true, play: func(h house, _, second files) {
			ct.Must(h.user.Receive(h.Context(), h.versions[0](), h.TempDir()))(h)
			h.receive(2, 0)
			h.wantPackage("in", second)
		}},
		"changes to a deleted file": {second: shifted, changesOnly: true, play: func(h house, first, _ files) {
			h.receive(1, 0)
			h.Delete("in/reel/c")
			if said := h.receive(2, 5, "--overwrite"); !strings.Contains(said, "reel/c: is missing") {
				h.Error(said)
			}
			h.wantPackage("in", with(first, "c", nil))
			h.wantOld()
		}},
		"changes to a damaged file that is put back": {second: shifted, changesOnly: true, play: func(h house, first, second files) {
			h.receive(1, 0)
			h.Edit("in/reel/b", edited(first["b"]))
			h.receive(2, 5, "--overwrite")
			h.receive(2, 5, "--overwrite", "--replace", "b")
			h.Put("in/reel/b", first["b"])
			h.receive(2, 0, "--overwrite")
			h.wantPackage("in", second)
		}},
	}
}

func TestEachStoryOfAnUpdateEndsAlikeInAFolderAndInBuckets(t *testing.T) {
	t.Parallel()
	for name, story := range stories() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "folder", "minio", "weed"}})
			t.Run("a folder", func(t *testing.T) { story.playAt(&scene{T: t, Cluster: c}, "folder", nil) })
			for _, server := range s3test.Servers {
				t.Run(server.Name, func(t *testing.T) { story.playAt(&scene{T: t, Cluster: c}, server.Program, server.NewBucket(t)) })
			}
		})
	}
}

// playAt has a user play the story with a bucket, or with a folder if that is nil.
func (story story) playAt(s *scene, user string, b *s3test.Bucket) {
	top, h := s.folderOf(storyStart), house{T: s.T, shelf: folder{s.T, s.TempDir()}, user: s.User(user)}
	if b != nil {
		h.shelf, h.user = b, s.with(user, b)
	}
	send := func(flags ...string) string {
		return ct.Must(s.User("alice").Send(s.Context(), top, user, append(flags, "--copies", "1")...))(s).Delivery
	}
	first := send()
	h.versions = []func() string{func() string { return first }, sync.OnceValue(func() string { // the changes alone are only for a signer
		ct.Check(s, errors.Join(os.RemoveAll(top), os.Rename(s.folderOf(story.second), top)))
		return send("--replaces", first, fmt.Sprint("--changes-only=", story.changesOnly))
	})}
	story.play(h, storyStart, story.second)
}
