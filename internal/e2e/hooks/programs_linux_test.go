package hooks

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

const onlyReceived = `[ "$BATON_EVENT" = received ] || exit 0` + "\n"

// inShell returns user with a bash script around each command, in which "$@" is that command.
func inShell(user *cluster.User, script string) *cluster.User {
	wrapped := *user
	wrapped.Prefix = []string{"bash", "-c", script, "bash"}
	return &wrapped
}

// The hook fails on "ended" when Bob is revoked. He is added again and receives, and then the hook is repaired.
func TestARepeatedEventIsNotAHooksLastWord(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	watch := d.watch("--once", "--timeout", "2m", "--exec", d.script("hook", `[ "$BATON_EVENT" != ended ] || [ -e mended ] || exit 1; echo "$BATON_EVENT" >>told`))
	d.do(d.bob, watch...)
	id := d.send(6, "--to", "bob")
	d.do(d.alice, "revoke", id, "--to", "bob")
	d.bob.Run(t.Context(), watch...)
	d.do(d.alice, "add", id, "--to", "bob")
	d.bob.Run(t.Context(), watch...)
	d.bob.Run(t.Context(), watch...)
	ct.Check(t, ct.Want("the events that say received before the repeat", count(d.lines("told"), "received"), 1))
	d.touch("mended")
	d.do(d.bob, watch...)
	d.do(d.bob, watch...)
	if told := d.lines("told"); endsWith(told, "received") != nil || count(told, "ended") != 1 || count(told, "received") > 2 {
		t.Errorf("the hook has heard %q", told)
	}
}

// The hook fails once on "arrived". On "received" it moves the package away, so it could not take that twice.
func TestOnePassingFailureDoesNotFailEveryLaterRun(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.send(6, "--to", "bob")
	watch := d.watch("--once", "--exec", d.script("hook", `case $BATON_EVENT in arrived) [ -e up ];; received) mkdir -p library; mv "$BATON_PATH" library/;; esac`))
	for range 3 {
		d.bob.Run(t.Context(), watch...)
		d.touch("up")
	}
	d.do(d.bob, watch...)
	ct.Must(os.Stat(d.path("library/master")))(t)
}

func TestEventsThatWaitAreNotDroppedUnsaidWhenTheFolderChanges(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.send(6, "--to", "bob")
	watch := []string{"watch", "--once", "--from", "alice", "--timeout", "2m", "--exec", d.script("hook", `[ -e up ] && echo "$BATON_EVENT" >>told`), "--out"}
	ct.Fails(t, d.bob.Run(t.Context(), append(watch, d.path("disk1"))...), 1)
	d.touch("up")
	if run := d.bob.Run(t.Context(), append(watch, d.path("disk2"))...); run.Code == 0 && !strings.Contains(run.Stderr, "warning") {
		ct.Check(t, has(d.lines("told"), "received"))
	}
}

func TestATimeoutDoesNotKillAHookAtWork(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.send(6, "--to", "bob")
	watch := d.watch("--once", "--timeout", "3s", "--exec", d.script("hook", onlyReceived+"echo began >>told; sleep 8; echo finished >>told"))
	// On a busy machine so short a timeout may end the download, before the hook has begun.
	ct.Eventually(t, 2*time.Minute, func() error {
		return errors.Join(d.bob.Run(t.Context(), watch...).Err(), has(d.lines("told"), "began"))
	})
	ct.Check(t, ct.Want("what the hook did", strings.Join(d.lines("told"), " "), "began finished"))
}

// The hook waits for a copy when its watch is stopped and started again.
func TestAHooksWorkEndsWithItsWatch(t *testing.T) {
	if _, err := exec.LookPath("flock"); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	d := newDesk(t)
	d.send(6, "--to", "bob")
	hook := d.script("hook", onlyReceived+`trap 'echo cleanup >>calls; exit 1' TERM
flock -n busy sh -c 'echo copy >>calls; [ -e quick ] || sleep 600' || { [ $? = 1 ] && echo overlap >>calls; exit 1; }`)
	watch := d.bob.Start(t.Context(), d.watch("--exec", hook)...)
	d.await("calls", "copy")
	ct.Check(t, watch.Signal(syscall.SIGTERM))
	watch.Wait()
	if err := exec.Command("flock", "-n", d.path("busy"), "true").Run(); err != nil {
		t.Fatalf("the copy still runs after the watch has ended: %v", err)
	}
	d.touch("quick")
	d.do(d.bob, d.watch("--exec", hook, "--once")...)
	ct.Check(t, ct.Want("what the hook did", strings.Join(d.lines("calls"), " "), "copy cleanup copy"))
}

// The hook starts its work in the background and exits with 0. The work prints a line once the watch has ended.
func TestWhatAHookLeavesRunningOutlivesTheWatch(t *testing.T) {
	t.Parallel()
	for name, redirect := range map[string]string{"a file": `2>"$LOG"`, "a pipe": `2> >(exec cat >"$LOG" 2>&1)`} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDesk(t)
			d.send(6, "--to", "bob")
			d.script("ingest", `for _ in $(seq 1200); do [ -e ended ] && break; sleep .1; done; sleep 2; echo copying; echo done >ingested`)
			bob := inShell(d.bob, `exec "$@" >/dev/null `+redirect)
			bob.Env = []string{"LOG=" + d.path("log")}
			d.do(bob, d.watch("--once", "--exec", d.script("hook", onlyReceived+"nohup ./ingest &"))...)
			d.touch("ended")
			d.await("ingested", "done")
			d.await("log", "copying")
		})
	}
}

func TestAHookThatPrintsWorksThoughNobodyReadsStandardError(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"the reader has gone":    `exec 5> >(true); wait $!; exec "$@" 2>&5`,
		"the reader has stalled": `mkfifo pipe; exec 7<>pipe; dd if=/dev/zero of=pipe oflag=nonblock 2>/dev/null; exec "$@" 2>&7`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDesk(t)
			d.send(6, "--to", "bob")
			bob := inShell(d.bob, script)
			bob.Dir = d.dir
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			ct.Check(t, bob.Run(ctx, d.watch("--once", "--exec", d.script("hook", `echo working; echo "$BATON_EVENT" >>told`))...).Err())
			ct.Check(t, has(d.lines("told"), "received"))
		})
	}
}

func TestOnceDoesNotExitWith0IfItsEventsAreLost(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	for _, script := range []string{`exec "$@" >/dev/full`, `exec 5> >(true); wait $!; exec "$@" >&5`} {
		id := d.send(6, "--to", "bob")
		lost := inShell(d.bob, script).JSON(t.Context(), d.watch("--once")...)
		if next := eventsOf(t, id, d.bob.JSON(t.Context(), d.watch("--once")...)); lost.Code == 0 {
			ct.Check(t, has(next, "received"))
		}
	}
}
