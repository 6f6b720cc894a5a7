package studio

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/rig/chaos"
	"baton/internal/role/account"
)

// withClocks gives alice and bob a clock that they share.
func withClocks(t *testing.T) (scene, *chaos.Clock) {
	s := newScene(t)
	users := ct.Must(chaos.NewClock(s.file("clock", "")))(t)
	s.alice, s.bob = with(s.alice, users.Variable()), with(s.bob, users.Variable())
	s.alice.Binary = ct.Must(chaos.BuildWithClock(t.Context(), t.TempDir()))(t)
	s.bob.Binary = s.alice.Binary
	return s, users
}

func (s scene) status(user *cluster.User, args ...string) account.Status {
	s.t.Helper()
	return ct.Must(cluster.Last[account.Status](user.JSON(s.t.Context(), args...)))(s.t)
}

func TestAProofHasTheRecordNodesTimes(t *testing.T) {
	s, users := withClocks(t)
	ct.Check(t, users.Set(-30*24*time.Hour))
	began := time.Now()
	sent, _ := s.deliver(s.file("frame", "one"))
	ended, proof := time.Now().Add(time.Second), filepath.Join(t.TempDir(), "proof")
	s.run(s.bob, line("proof", sent.Delivery, "--out", proof))
	proved := s.status(s.Operator(), "verify", proof, "--network", s.NetworkFile)
	for what, at := range map[string]time.Time{"handoff": proved.HandedOff, "receipt": proved.Recipients[0].Time} {
		if at.Before(began) || at.After(ended) {
			t.Errorf("the %s is dated %s, and was between %s and %s", what, at, began, ended)
		}
	}

	public := string(ct.Must(os.ReadFile(s.NetworkFile))(t))
	renamed := s.file("network.json", strings.Replace(public, `"name": "`, `"name": "Supreme Court `, 1))
	ct.Check(t, ct.Want("the file has a name", strings.Contains(public, `"name": "`), true))
	verified, page := s.run(s.Operator(), line("verify", proof, "--network", renamed), "genuine"), filepath.Join(t.TempDir(), "report.html")
	s.run(s.Operator(), line("report", "--proof", proof, "--network", renamed, "--out", page))
	if strings.Contains(verified.Stdout+verified.Stderr+string(ct.Must(os.ReadFile(page))(t)), "Supreme Court") {
		t.Error("a name that anyone can edit is shown as proved")
	}
}

func TestNoUsersClockShortensATerm(t *testing.T) {
	s, users := withClocks(t)
	ct.Check(t, users.Set(14*time.Hour))
	sent := s.run(with(s.alice, "TZ=UTC"), line("send", s.file("frame", "one"), "--to", "bob", "--expires", "1h"))
	_, date, _ := strings.Cut(sent.Stdout, "\nexpires ")
	if printed, err := time.Parse("2006-01-02 15:04:05 MST", strings.TrimSpace(date)); err != nil || printed.After(time.Now().Add(time.Hour+time.Second)) {
		t.Errorf("a term of one hour is printed as ending at %s (%v)", printed, err)
	}
	id := ct.Must(s.alice.Sent(t.Context()))(t)[0].Delivery
	for _, offset := range []time.Duration{14 * time.Hour, -14 * time.Hour, 0} {
		ct.Check(t, users.Set(offset))
		asked := time.Now()
		if printed := s.status(s.alice, "expire", id, "--expires", "1h").Expires; printed.Before(asked.Add(time.Hour)) || printed.After(time.Now().Add(time.Hour+time.Second).Truncate(time.Second)) {
			t.Errorf("with a clock %s off, one hour from %s is %s", offset, asked, printed)
		}
	}
	printed := s.status(s.alice, "expire", id, "--expires", "3s").Expires
	ct.Eventually(t, stepTimeout, func() error { return ct.Want("released", s.status(s.alice, "status", id).Released, true) })
	if time.Now().Before(printed) {
		t.Errorf("it was released before %s, which was printed", printed)
	}
}
