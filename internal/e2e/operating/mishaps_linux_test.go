package operating

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// A desk runs an operator's commands in a folder of its own, beside a cluster.
type desk struct {
	*cluster.Cluster
	t    *testing.T
	user *cluster.User
}

func newDesk(t *testing.T) desk {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, TimeScale: 60})
	user := *c.Operator()
	user.Dir = t.TempDir()
	return desk{c, t, &user}
}

// try runs a line, in which NET stands for the cluster's folder.
func (d desk) try(line string) cluster.Result {
	return d.user.Run(d.t.Context(), strings.Fields(strings.ReplaceAll(line, " NET", " "+d.Dir))...) // an invite may hold those letters too
}

func (d desk) must(line string) string {
	d.t.Helper()
	run := d.try(line)
	ct.Check(d.t, run.Err())
	return run.Stdout + run.Stderr
}

func (d desk) await(line, phrase string) (said string) {
	d.t.Helper()
	ct.Eventually(d.t, healing, func() error {
		run := d.try(line)
		said = run.Stdout + run.Stderr
		return ct.Want(said+" saying "+phrase, strings.Contains(said, phrase), true)
	})
	return said
}

func (d desk) serve(line string) *cluster.Process {
	process := d.user.Start(d.t.Context(), strings.Fields(line)...)
	d.t.Cleanup(func() { process.Kill() })
	return process
}

func (d desk) newRelay(name, flags string) string {
	d.t.Helper()
	return d.must(fmt.Sprint("relay init ", d.must("network invite --dir NET --relay "+name), " --dir ", name, " ", flags))
}

func TestTheTrueCauseIsToldWhileRecordNodesChange(t *testing.T) {
	d := newDesk(t)
	draft, leaving := filepath.Join(d.Dir, "next.json"), d.Records()[0]
	fresh := ct.Must(d.NewRecordNode(t.Context(), draft))(t)
	d.must("network change --dir NET --remove " + leaving.Addr + " --add " + fresh.Card())
	d.await("network status --dir NET", "start the new node")
	ct.Check(t, errors.Join(fresh.Restart(t.Context()), fresh.Pause())) // as behind a firewall that drops its calls
	if said := d.await("network status --dir NET", "a firewall may drop"); strings.Contains(said, "start the new node") {
		t.Error(said)
	}
	ct.Check(t, fresh.Resume())
	d.await("doctor --dir "+fresh.Dir, "it is being added")
	for _, node := range d.Records()[:3] {
		d.must("record approve --dir " + node.Dir + " " + draft)
	}
	d.await("doctor --dir "+leaving.Dir, "it has been removed")
	for _, node := range d.Nodes() {
		ct.Check(t, node.Kill())
	}
	// The removed node soon erases its key, and its doctor then asks nobody.
	if said := d.await("doctor --dir "+d.Records()[1].Dir, "network update"); strings.Contains(said, "firewall") {
		t.Error(said)
	}
	removed := d.try("doctor --dir " + leaving.Dir)
	if said := removed.Stdout + removed.Stderr; strings.Contains(said, "firewall") || !strings.Contains(said, "network update") && !strings.Contains(said, "removed") {
		t.Error(said)
	}
}

func TestRootLeavesANodesFolderToItsOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	d := newDesk(t)
	const owner = 4711
	home := ct.Must(os.MkdirTemp("", "service-"))(t)
	t.Cleanup(func() { ct.Check(t, os.RemoveAll(home)) })
	relay, record := filepath.Join(home, "relay"), filepath.Join(home, "record")
	d.newRelay("ana", "--capacity 1GB --uplink 1Gbit")
	ct.Check(t, os.CopyFS(relay, os.DirFS(filepath.Join(d.user.Dir, "ana"))))
	ct.Check(t, filepath.WalkDir(home, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Chown(path, owner, owner))
	}))
	ct.Check(t, os.Chmod(d.user.Dir, 0o700)) // so that only root can read the backups

	d.must("relay set --capacity 2GB --dir " + relay)
	d.must("relay backup --out relay.backup --dir " + relay)
	d.must("record backup --out record.backup --dir " + d.Records()[0].Dir)
	d.must("record restore --from record.backup --dir " + record)
	ct.Check(t, filepath.WalkDir(home, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, ct.Want("the owner of "+path, ct.Must(os.Stat(path))(t).Sys().(*syscall.Stat_t).Uid, owner))
	}))
}

func TestARestoredNetworkKnowsWhoHasJoinedSince(t *testing.T) {
	d := newDesk(t)
	join := func(invite string) *cluster.User {
		user := &cluster.User{Binary: d.Binary, Home: t.TempDir()}
		ct.Check(t, user.Run(t.Context(), "join", strings.TrimSpace(invite)).Err())
		return user
	}
	d.must("network backup --dir NET --out backup")
	late := join(d.must("network invite --dir NET --user late"))
	join(d.must("network invite --dir NET --user school --count 3"))
	d.must("network withdraw --dir NET bob")
	if said := d.must("network restore --dir again --from backup"); !strings.Contains(said, "3 changes") || !strings.Contains(said, "unused") {
		t.Error(said)
	}
	d.await("network invites --dir again", "withdrawn")
	d.must("network withdraw --dir again school")
	d.must("network withdraw --dir again late")
	ct.Fails(t, late.Run(t.Context(), "inbox"), 1, "withdrawn")

	for _, node := range d.Records() {
		ct.Check(t, node.Kill())
	}
	if said := d.must("network restore --dir offline --from backup"); !strings.Contains(said, "can't be listed or withdrawn by name") {
		t.Error(said)
	}
}

func TestAVolunteerOfTheNightJoinsAndLeavesByDay(t *testing.T) {
	d := newDesk(t)
	d.user.Env = append(d.user.Env, "TZ=UTC")
	hour := time.Now().UTC().Hour()
	set := d.newRelay("owl", fmt.Sprintf("--capacity 50GB --uplink 100Mbit --monthly-limit 100GB --outbound-only --hours %d-%d", (hour+4)%24, (hour+12)%24))
	running := d.serve("relay run --dir owl")
	status := d.await("relay status --dir owl", "resting")
	if figure := " 896 MB (as much of its capacity as"; !strings.Contains(set, figure) || !strings.Contains(status, figure) || strings.Contains(set+status, "50 GB") {
		t.Error(set, status)
	}
	d.must("doctor --dir owl")
	d.must("relay drain --dir owl --timeout 1m")
	ct.Check(t, running.Wait().Err())
}

func TestTwoOutboundRelaysShareAMachineAndAStoreMoves(t *testing.T) {
	d := newDesk(t)
	var running *cluster.Process
	for _, name := range []string{"one", "two"} {
		d.newRelay(name, "--capacity 1GB --uplink 1Gbit --outbound-only")
		running = d.serve("relay run --dir " + name)
		d.await("relay status --dir "+name, "listed")
	}
	running.Kill()
	ct.Fails(t, d.try("relay set --dir two --store moved"), 5, "move its whole store")
	ct.Check(t, os.Rename(filepath.Join(d.user.Dir, "two", "store"), filepath.Join(d.user.Dir, "moved")))
	d.must("relay set --dir two --store moved")
	d.serve("relay run --dir two")
	d.await("relay status --dir two", "listed")

	node, moved := d.Records()[0], filepath.Join(d.Dir, "moved")
	ct.Check(t, errors.Join(node.Kill(), os.Rename(filepath.Join(node.Dir, "store"), moved)))
	d.must("record set --dir " + node.Dir + " --store " + moved)
	ct.Check(t, node.Restart(t.Context()))
	d.await("network status --dir NET", "5 of 5")
}
