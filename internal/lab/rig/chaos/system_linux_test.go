package chaos

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/lab/kit/long"
	"baton/internal/lab/rig/hosted"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestAPowerCutDropsOnlyWhatWasNotSynced(t *testing.T) {
	if !hosted.InIsolation(t) {
		return
	}
	d, err := newDisk(t.Context(), filepath.Join(t.TempDir(), "disk"), 16<<20)
	if err != nil {
		t.Skip(err)
	}
	defer func() { must(t, unix.Unmount(d.dir, unix.MNT_DETACH)) }()
	synced, unsynced := filepath.Join(d.dir, "synced"), filepath.Join(d.dir, "unsynced")
	must(t, os.WriteFile(synced, []byte("a kept word"), 0o600), d.sync(), os.WriteFile(unsynced, []byte("a lost word"), 0o600), d.cut(), d.remount())
	if data, err := os.ReadFile(synced); string(data) != "a kept word" {
		t.Errorf("the synced file holds %q: %v", data, err)
	}
	if data, _ := os.ReadFile(unsynced); len(data) > 0 {
		t.Errorf("the unsynced file holds %q", data)
	}

	must(t, d.fill())
	if err := os.WriteFile(unsynced, make([]byte, 64<<10), 0o600); !errors.Is(err, unix.ENOSPC) {
		t.Errorf("a write to a full disk gives %v", err)
	}
	must(t, d.free(), os.WriteFile(unsynced, make([]byte, 64<<10), 0o600), os.Remove(synced), d.sync())
	if raw, err := d.written(); !strings.Contains(string(raw), "a kept word") {
		t.Errorf("the raw disk does not show a deleted file: %v", err)
	}
}

func TestLinksTellThePartiesApart(t *testing.T) {
	long.Only(t)
	if !hosted.InIsolation(t) {
		return
	}
	ctx := t.Context()
	must(t, run(ctx, "", "ip", "link", "set", "lo", "up"))
	l, err := newShaper(ctx)
	if err != nil {
		t.Skip(err)
	}
	const server, node = 5000, 5001
	listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(server))
	must(t, err, l.enrol(ctx, node))
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = io.WriteString(conn, strings.Repeat("x", 100_000))
			conn.Close()
		}
	}()
	downloads := func(party int, within time.Duration) bool {
		ctx, cancel := context.WithTimeout(ctx, within)
		defer cancel()
		cmd := exec.CommandContext(ctx, "bash", "-c", "exec cat </dev/tcp/127.0.0.1/"+strconv.Itoa(server))
		cmd.SysProcAttr = nodeAttributes(true, party)
		return cmd.Run() == nil
	}
	toNode := flow{[]int{server}, []int{node}}
	for name, fault := range map[string]func() (func() error, error){
		"requests lost": func() (func() error, error) { return l.drop(ctx, 100, toNode.back()) },
		"replies lost":  func() (func() error, error) { return l.drop(ctx, 100, toNode) },
		"slow":          func() (func() error, error) { return l.slow(ctx, 8, toNode) },
	} {
		undo, err := fault()
		must(t, err)
		if downloads(node, time.Second) || !downloads(clients, time.Minute) {
			t.Errorf("%s: the fault must stop the node, and nobody else", name)
		}
		if must(t, undo()); !downloads(node, time.Minute) {
			t.Errorf("%s: the fault outlasts its end", name)
		}
	}
}
