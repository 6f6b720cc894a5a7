package dest

import (
	"path/filepath"
	"syscall"
	"testing"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

func TestAFileSizeLimitIsNotBlamedOnSpace(t *testing.T) {
	p, out := pack(t, files{"film": "x"}), t.TempDir()
	p.listing.Entries[0].Size = 2 << 30
	var limit syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 1 << 30, Max: limit.Max}))
	defer func() { must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)) }()
	_, err := open(t.Context(), out, p.listing, Options{}, small{})
	refused(t, err, "film", "file size limit")
	expect(t, out, nil)
}

func TestAnRcloneMountIsRefusedByName(t *testing.T) {
	p := pack(t, files{"film/a": "1"})
	for _, program := range []string{"rclone", "other"} {
		behind, mount := t.TempDir(), t.TempDir()
		root, err := fusefs.NewLoopbackRoot(behind)
		must(t, err)
		server, err := fusefs.Mount(mount, root, &fusefs.Options{MountOptions: fuse.MountOptions{Name: program, DirectMount: true}})
		if err != nil {
			t.Skip("no FUSE:", err)
		}
		t.Cleanup(func() { must(t, server.Unmount()) })
		out := filepath.Join(mount, "new", "in")
		if program != "rclone" {
			must(t, CheckWritable(out))
			continue
		}
		refused(t, CheckWritable(out), "fuse.rclone")
		_, err = Open(t.Context(), out, p.listing, Options{})
		refused(t, err, "fuse.rclone")
		expect(t, behind, nil)
	}
}
