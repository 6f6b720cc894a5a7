package lie

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

// A verdict is what `custody` or `status` says, and what that rests on.
type verdict struct {
	Verdict, Custody string
	Checked          struct {
		Text     string
		Refusing int `json:"refusing_holders"`
	}
}

func (p parcel) awaitVerdict(want string, refusing int) {
	p.t.Helper()
	for _, verb := range []string{"custody", "status"} {
		ct.Eventually(p.t, stepTimeout, func() error {
			got, err := cluster.Last[verdict](p.User("alice").JSON(p.t.Context(), verb, p.id))
			return cmp.Or(err, ct.Want(verb+"'s verdict", got.Verdict+got.Custody, want), ct.Want("the refusing holders", got.Checked.Refusing, refusing),
				ct.Want("whether it tells of them", strings.Contains(got.Checked.Text, "refuses downloads"), refusing > 0))
		})
	}
}

func TestTheOnlyHolderIsNotSafeOnceItHasRefusedARecipient(t *testing.T) {
	s := newScene(t, cluster.Options{Relays: 1})
	p := s.send("before the lie", "--copies", "1")
	s.corrupt("nibble", s.Relays()[0])
	p.awaitVerdict("safe", 0)
	s.User("bob").Start(t.Context(), "receive", p.id, "--out", t.TempDir())
	p.awaitVerdict("short", 1)
	s.wantMet(front.Pieces)
}

// One holder passes every audit and refuses downloads. A slow download lasts long enough to find that out.
func TestAHolderThatRefusesARecipientGetsItsLotsOneMoreCopy(t *testing.T) {
	const copies = 2
	s := newScene(t, cluster.Options{Relays: copies})
	p := s.send("before the lie", "--copies", fmt.Sprint(copies))
	liar, honest := s.Relays()[0], s.Relays()[1]
	s.corrupt("nibble", liar)
	p.awaitVerdict("safe", 0)
	ct.Must(s.AddRelays(t.Context(), 2))(t)
	receive := s.User("bob").Start(t.Context(), "receive", p.id, "--out", t.TempDir(), "--limit", "100kB/s")
	ct.Eventually(t, stepTimeout, func() error { return p.held(s.honestRelays(), copies) })
	ct.Check(t, receive.Wait().Err())
	for lot, holders := range p.holders(s.Relays()) {
		if len(holders) > copies+1 {
			t.Errorf("lot %d has %d copies", lot, len(holders))
		}
	}
	ct.Check(t, honest.Kill())
	p.receive("without the honest first holder", "carol")
	s.wantMet(front.Pieces)
}

func TestTheOnlyHolderIsNotSafeOnceItHasSentWrongBytes(t *testing.T) {
	s := newScene(t, cluster.Options{Relays: 1})
	p := s.send("before the lie", "--copies", "1")
	s.corrupt("smudge", s.Relays()[0])
	p.awaitVerdict("safe", 0)
	s.User("bob").Start(t.Context(), "receive", p.id, "--out", t.TempDir())
	p.awaitVerdict("short", 1)
}

// A holder that restarts with all its lots tells no keeper, but its own keeper has restarted with it.
func TestAKeeperThatHasJustRestartedTakesAReportOnItsOwnLots(t *testing.T) {
	s := newScene(t, cluster.Options{Relays: 1})
	p := s.send("before the lie", "--copies", "1")
	time.Sleep(3 * time.Second) // for the relay to save that its keeper knows the delivery
	s.corrupt("smudge", s.Relays()[0])
	p.awaitVerdict("safe", 0)
	s.User("bob").Start(t.Context(), "receive", p.id, "--out", t.TempDir())
	p.awaitVerdict("short", 1)
}

// The only holder of half of the lots passes every audit, so no census misses one, and no relay can copy or rebuild it.
func TestHealReplacesAHolderThatServesNobody(t *testing.T) {
	for _, healer := range []string{"alice", "carol"} {
		t.Run(healer, func(t *testing.T) {
			s := newScene(t, cluster.Options{Relays: 2})
			p := s.send("before the lie", "--copies", "1")
			files := t.TempDir()
			ct.Check(t, s.User("carol").Start(t.Context(), "receive", p.id, "--out", files).Wait().Err())
			s.corrupt("nibble", s.Relays()[0])
			receive := s.User("bob").Start(t.Context(), "receive", p.id, "--out", t.TempDir())
			p.awaitVerdict("short", 1)
			path := filepath.Join(files, ct.Must(os.ReadDir(files))(t)[0].Name())
			ct.Check(t, s.User(healer).Start(t.Context(), "heal", p.id, path).Wait().Err())
			ct.Check(t, p.held(s.honestRelays(), 1))
			ct.Check(t, receive.Wait().Err())
		})
	}
}
