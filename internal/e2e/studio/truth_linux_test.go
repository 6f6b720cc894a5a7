package studio

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/rig/hosted"
)

func TestATransferOutlivesTheReaderOfItsProgress(t *testing.T) {
	s := newScene(t)
	unread := func(user *cluster.User, stdout bool, args ...string) error {
		reader, writer, err := os.Pipe()
		ct.Check(t, errors.Join(err, reader.Close()))
		defer writer.Close()
		cmd := exec.CommandContext(t.Context(), user.Binary, args...)
		if cmd.Env, cmd.Stderr = append(os.Environ(), "BATON_HOME="+user.Home), writer; stdout {
			cmd.Stdout = writer
		}
		return cmd.Run()
	}
	path, _ := ct.Package(t, 3, 2_000_000, 1)
	ct.Check(t, unread(s.alice, false, "send", path, "--to", "bob,carol", "--limit", "1MB"))
	id := ct.Must(s.alice.Sent(t.Context()))(t)[0].Delivery
	ct.Check(t, unread(s.bob, false, "receive", id, "--out", t.TempDir(), "--limit", "1MB"))
	s.wantState(id, s.bob, "complete")

	lost, _ := errors.AsType[*exec.ExitError](unread(s.carol, true, "receive", id, "--out", t.TempDir(), "--limit", "1MB"))
	s.wantState(id, s.carol, "complete")
	if lost == nil || lost.ExitCode() != 141 {
		t.Errorf("with nobody to read its result, it ended with %v", lost)
	}
}

// startDownload returns once the record says that bob is receiving. It would take minutes to end.
func (s scene) startDownload(delivery string) *cluster.Process {
	download := s.bob.Start(s.t.Context(), "receive", delivery, "--out", s.t.TempDir(), "--limit", "100kB")
	s.t.Cleanup(func() { download.Kill() })
	s.awaitStatus(delivery, "receiving")
	return download
}

func (s scene) awaitStatus(delivery, phrase string) {
	s.t.Helper()
	ct.Eventually(s.t, stepTimeout, func() error {
		if said := s.try(s.alice, "status", delivery).Stdout; !strings.Contains(said, phrase) {
			return fmt.Errorf("the status does not say %q:\n%s", phrase, said)
		}
		return nil
	})
}

func TestARevokedDownloadStops(t *testing.T) {
	s := newScene(t)
	path, _ := ct.Package(t, 0, 9_000_000, 1)
	sent := s.send(path)
	download := s.startDownload(sent.Delivery)
	s.run(s.alice, line("revoke", sent.Delivery, "--to", "bob"))
	ct.Fails(t, download.Wait(), 3, "revoked", "can be deleted")
	s.wantState(sent.Delivery, s.bob, "revoked")
}

func TestStatusSaysWhatIsTrue(t *testing.T) {
	t.Parallel()
	s := startScene(t, cluster.Options{Relays: 3, Records: 4, TimeScale: 180})
	path, _ := ct.Package(t, 0, 30_000_000, 1)
	sent := s.send(path, "--keep", "3d")
	s.run(s.alice, line("status", sent.Delivery), "3d after the last receipt")
	s.startDownload(sent.Delivery).Kill()
	s.awaitStatus(sent.Delivery, "stalled")
	s.run(s.alice, line("sent", "--json"), `"stalled":true`)
	s.run(s.bob, line("receive", sent.Delivery, "--out", t.TempDir()))
	if said := s.run(s.alice, line("status", sent.Delivery), "kept until").Stdout; strings.Contains(said, "stalled") {
		t.Error(said)
	}

	s.run(s.alice, line("send", s.file("lone", "abc"), "--to", "bob", "--copies", "1"), "no second copy")
	s.run(s.alice, line("status", ct.Must(s.alice.Sent(t.Context()))(t)[1].Delivery), "no second copy")

	s.run(s.Operator(), line("network", "withdraw", "--dir", s.Dir, "carol"))
	ct.Fails(t, s.try(s.alice, "send", path, "--to", "carol"), 2, "withdrawn")
	ct.Fails(t, s.try(s.alice, "add", sent.Delivery, "--to", "carol"), 2, "withdrawn")
	if run := s.try(s.carol, "send", path, "--to", "bob"); run.Code == 0 || !strings.Contains(run.Stderr, "withdrawn") {
		t.Errorf("a withdrawn sender exits with %d: %s", run.Code, run.Stderr)
	}
}

func TestDoctorFindsAPathThatDropsLargePackets(t *testing.T) {
	t.Parallel()
	ct.Reserve(t, 7)
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip(err)
	} else if !hosted.InIsolation(t, "BATON_TEST_BINARY="+ct.Binary(t)) {
		return
	}
	shell := func(script string) {
		if said, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
	}
	shell("ip link set lo mtu 1500 up")
	c := ct.Must(cluster.Start(t.Context(), cluster.Options{Binary: ct.Binary(t), Dir: t.TempDir(), Relays: 3, Records: 4, Users: []string{"alice"}}))(t)
	defer func() { ct.Check(t, c.Stop()) }()
	s := scene{Cluster: c, t: t, alice: c.User("alice")}
	s.run(s.alice, line("doctor"))
	shell("nft add table inet hole; nft add chain inet hole in '{ type filter hook input priority 0; }'; nft add rule inet hole in meta length '>' 1400 drop")
	if run := s.try(s.alice, "doctor"); run.Code != 1 || !strings.Contains(run.Stdout, "MTU") {
		t.Errorf("it exits with %d:\n%s", run.Code, run.Stdout)
	}
}
