package volunteer

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/storage/nodedir"
)

// startAsFirstProcess gives cmd a process namespace, and returns a function that reads its output.
func startAsFirstProcess(t *testing.T, cmd *exec.Cmd) (said func() string) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("only root can make a process namespace")
	}
	log := ct.Must(os.Create(filepath.Join(t.TempDir(), "log")))(t)
	defer log.Close()
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr.Cloneflags = log, log, syscall.CLONE_NEWPID
	ct.Check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // the test's context has killed it
	return func() string { return string(ct.Must(os.ReadFile(log.Name()))(t)) }
}

func awaitText(t *testing.T, said func() string, phrase string) {
	t.Helper()
	ct.Eventually(t, stepTimeout, func() error {
		return ct.Want(fmt.Sprintf("%q has %q", said(), phrase), strings.Contains(said(), phrase), true)
	})
}

// The recipe's own command line runs as its user, and as process 1 in a root that has only the program.
func TestTheContainerSetsARelayUpOnceAndNeverOnAMissingDisk(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can change the root folder")
	}
	g := &guild{Cluster: ct.Start(t, cluster.Options{Relays: 3}), t: t}
	g.dir = g.Dir
	recipe := ct.Must(os.ReadFile("../../../packaging/Containerfile"))(t)
	var entry []string
	var user syscall.Credential
	ct.Check(t, json.Unmarshal(regexp.MustCompile(`(?m)^ENTRYPOINT (.*)`).FindSubmatch(recipe)[1], &entry))
	ct.Must(fmt.Sscanf(string(regexp.MustCompile(`(?m)^USER .*`).Find(recipe)), "USER %d:%d", &user.Uid, &user.Gid))(t)

	root, addr, invite := t.TempDir(), newHost(), g.invite("--relay", "guild/ana")
	data := filepath.Join(root, "data")
	build := exec.CommandContext(t.Context(), "go", "build", "-trimpath", "-buildvcs=false", "-o", filepath.Join(root, entry[0]), "baton/cmd/baton")
	build.Env, build.Stderr = append(os.Environ(), "CGO_ENABLED=0"), t.Output() // the root has no libraries
	ct.Check(t, build.Run())
	ct.Check(t, errors.Join(os.Chmod(root, 0o755), os.Chmod(filepath.Join(root, entry[0]), 0o755)))
	mountEmptyDisk := func() {
		ct.Check(t, errors.Join(os.Mkdir(data, 0o700), os.Chown(data, int(user.Uid), int(user.Gid)), os.WriteFile(filepath.Join(data, "relay.invite"), []byte(invite), 0o644)))
	}
	start := func(capacity string) (*exec.Cmd, func() string) {
		cmd := exec.CommandContext(t.Context(), entry[0], append(entry[1:], "--capacity", capacity, "--uplink", "100Mbit", "--addr", addr)...)
		cmd.Dir, cmd.Env, cmd.SysProcAttr = "/", []string{}, &syscall.SysProcAttr{Chroot: root, Credential: &user}
		return cmd, startAsFirstProcess(t, cmd)
	}
	run := func(capacity string) *nodedir.Node {
		cmd, said := start(capacity)
		awaitText(t, said, "msg=starting")
		g.awaitVolunteers(1, 1, stepTimeout)
		ct.Check(t, errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()))
		return ct.Must(nodedir.Inspect(data))(t)
	}
	refuses := func(code int, phrase string) {
		t.Helper()
		cmd, said := start("1GB")
		_ = cmd.Wait()
		ct.Fails(t, cluster.Result{Code: cmd.ProcessState.ExitCode(), Stderr: said()}, code, phrase)
	}

	refuses(5, "names no file")
	mountEmptyDisk()
	first := run("1GB")
	ct.Check(t, os.Remove(filepath.Join(data, "relay.invite")))
	second := run("2GB")
	ct.Check(t, errors.Join(ct.Want("the id", second.Key.ID(), first.Key.ID()), ct.Want("the capacity", second.Relay.Capacity, 2e9)))

	ct.Check(t, os.Rename(first.StoreDir, filepath.Join(root, "store")))
	refuses(5, "its disk may not be mounted")
	ct.Check(t, os.Rename(data, filepath.Join(root, "unmounted")))
	mountEmptyDisk()
	refuses(1, "mount the disk")
	ct.Check(t, ct.Want("the entries beside the invite", len(ct.Must(os.ReadDir(data))(t))-1, 0))
}

func TestAFirstStartTakesOnePlaceOfASharedInvite(t *testing.T) {
	t.Parallel()
	g := &guild{Cluster: ct.Start(t, cluster.Options{Relays: 3}), t: t}
	g.dir = g.Dir
	invite, top := g.invite("--volunteers", "guild/club", "--count", "2"), t.TempDir()
	run := func(name string) []string {
		return []string{"relay", "run", "--dir", filepath.Join(top, name), "--invite", invite, "--capacity", "1GB", "--uplink", "100Mbit", "--addr", newHost()}
	}
	ct.Fails(t, g.try(run("a")[:6]...), 2, "needs --capacity")
	for i, name := range []string{"a", "b"} {
		relay := g.Operator().Start(t.Context(), run(name)...)
		t.Cleanup(func() { relay.Kill() })
		g.awaitVolunteers(i+1, i+1, stepTimeout)
	}
	ct.Fails(t, g.try(run("c")...), 1, "all 2 places")
	ct.Check(t, ct.Want("the folders", len(ct.Must(os.ReadDir(top))(t)), 2))
}

func TestAFirstStartThatTimesOutLeavesTheNextToJoin(t *testing.T) {
	t.Parallel()
	g := &guild{Cluster: ct.Start(t, cluster.Options{Relays: 3, Records: 1}), t: t}
	g.dir = g.Dir
	run := []string{"relay", "run", "--dir", filepath.Join(t.TempDir(), "relay"), "--invite", g.invite("--relay", "guild/ana"), "--capacity", "1GB", "--uplink", "100Mbit", "--addr", newHost()}
	ct.Check(t, g.Records()[0].Kill())
	ct.Fails(t, g.try(append(run, "--timeout", "2s")...), 75, "no quorum")
	ct.Check(t, g.Records()[0].Restart(t.Context()))
	relay := g.Operator().Start(t.Context(), run...)
	t.Cleanup(func() { relay.Kill() })
	g.awaitVolunteers(1, 1, stepTimeout)
}

func TestAsProcessOneAWatchReapsWhatItsHooksLeaveRunning(t *testing.T) {
	t.Parallel()
	c, dir := ct.Start(t, cluster.Options{Relays: 3}), t.TempDir()
	// The orphan is gone for good once no signal can reach it. One can still reach a zombie.
	const hook = `#!/bin/sh
orphan=$(sleep 0.2 >/dev/null & echo $!)
while kill -0 "$orphan" 2>/dev/null; do sleep 0.1; done
touch "$REAPED"
`
	ct.Check(t, os.WriteFile(filepath.Join(dir, "hook"), []byte(hook), 0o700))
	path, _ := ct.Package(t, 0, 1000, 1)
	ct.Must(c.User("alice").Send(t.Context(), path, "bob", "--timeout", "2m"))(t)
	cmd := exec.CommandContext(t.Context(), c.Binary, "watch", "--from", "alice", "--out", "got", "--exec", filepath.Join(dir, "hook"))
	cmd.Dir, cmd.Env, cmd.SysProcAttr = dir, []string{"BATON_HOME=" + c.User("bob").Home, "PATH=" + os.Getenv("PATH"), "REAPED=" + filepath.Join(dir, "reaped")}, new(syscall.SysProcAttr)
	startAsFirstProcess(t, cmd)
	ct.Eventually(t, stepTimeout, func() error { _, err := os.Stat(filepath.Join(dir, "reaped")); return err })
}
