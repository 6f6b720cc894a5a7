package versions_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/memnet"
	"baton/internal/role/sender"
)

// The send runs far away, and is cut off in the round trip between its offer and its version.
func TestNothingIsAssumedOfASendThatHasOnlyMadeItsOffer(t *testing.T) {
	ct.Quick(t)
	inStudio(t, func(s *studio) {
		v1, far := s.send("--to", "bob"), *s.alice
		s.correct()
		twin := *s.alice
		twin.Home = s.TempDir()
		ct.Check(s, os.CopyFS(twin.Home, os.DirFS(s.alice.Home)))
		far.Host = cluster.NewHost()
		far.Host.SetLine(memnet.Line{Delay: 200 * time.Millisecond})
		sending := far.Start(s.Context(), "send", s.reel, "--replaces", v1.id)
		defer sending.Kill()
		v2 := baton.Status{Delivery: v1.Delivery}
		for deadline := time.Now().Add(time.Minute); v2.Delivery == v1.Delivery && time.Now().Before(deadline); {
			time.Sleep(50 * time.Millisecond)
			for _, listed := range ct.Must(cluster.Lines[baton.Status](s.alice.JSON(s.Context(), "sent")))(s) {
				if listed.Delivery != v1.Delivery {
					v2 = listed
				}
			}
		}
		far.Host.CutOff()
		equal(s, "its version", v2.Version, 0)
		s.run(&twin, []string{"status", v2.Delivery.String()}, "unknown")
		equal(s, "whether another home gives a size", strings.Contains(twin.JSON(s.Context(), "status", v2.Delivery.String()).Stdout, `"bytes"`), false)
		proof, page := filepath.Join(s.TempDir(), "proof"), filepath.Join(s.TempDir(), "page.html")
		for _, command := range [][]string{
			{"proof", v2.Delivery.String(), "--out", proof},
			{"verify", proof, "--network", filepath.Join(s.Dir, "network.json")},
			{"report", v2.Delivery.String(), "--out", page},
		} {
			run := s.alice.JSON(s.Context(), command...)
			ct.Check(s, run.Err())
			equal(s, "whether "+command[0]+" gives a size", strings.Contains(run.Stdout, `"bytes"`), false)
		}
		equal(s, "whether the report calls it empty", strings.Contains(string(ct.Must(os.ReadFile(page))(s)), "0 bytes"), false)
		adding := s.alice.Start(s.Context(), "add", v2.Delivery.String(), "--to", "dave")
		time.Sleep(2 * time.Second)
		far.Host.Reconnect()
		ct.Check(s, adding.Wait().Err())
		ct.Check(s, sending.Wait().Err())
		equal(s, "the size that its own home gave", v2.Bytes, s.status(s.alice, v2.Delivery.String()).Bytes)
		s.receive(s.dave, v2.Delivery.String(), s.TempDir(), "--timeout", "1m")
	})
}

func TestACorrectionWithNobodyLeftNamesItsUpload(t *testing.T) {
	ct.Quick(t)
	console.Play(t, sixUsers, func(c console.Console) {
		v1 := sendFresh(c, "1", "--to bob").id
		v2 := interruptCorrection(c, v1)
		c.Do("alice revoke", v1, "--to bob")
		ct.Fails(c, c.Try("alice send ./2/film --replaces", v1), 2, "no recipient left", "baton cancel "+v2[:12])
	})
}

// Both sends are far away, so that each reads the earlier version before the other's mark arrives.
func TestOfTwoCorrectionsThatEndTogetherOneWarns(t *testing.T) {
	ct.Quick(t)
	console.Play(t, sixUsers, func(c console.Console) {
		v1, far := sendFresh(c, "1", "--to bob").id, *c.User("alice")
		far.Host = cluster.NewHost()
		far.Host.SetLine(memnet.Line{Delay: 200 * time.Millisecond})
		var sends []*cluster.Process
		for _, film := range []string{"2/film", "3/film"} {
			c.Write(film, 1000)
			sends = append(sends, far.Start(c.Context(), "send", c.Path(film), "--replaces", v1))
		}
		c.Says(sends[0].Wait().Stderr+sends[1].Wait().Stderr, "another send has replaced")
	})
}

// A send that is paused after its handoff counts its copies again, by resuming its own delivery.
func TestACorrectionThatIsHandedOffEndsWellThoughNobodyIsLeft(t *testing.T) {
	ct.Quick(t)
	inStudio(t, func(s *studio) {
		v1 := s.sendWith(sender.Options{})
		s.correct()
		v2 := s.sendWith(sender.Options{Replaces: v1})
		s.edit("revoke", v2.String(), "--to", "bob")
		s.removeLot(v2.String()+"-0-*.lot", 2)
		equal(s, "the delivery that is reported", s.sendWith(sender.Options{Replaces: v1, Resume: v2}), v2)
	})
}

func TestASendThatIsPausedPastItsExpiryMakesNoSecondDelivery(t *testing.T) {
	ct.Quick(t)
	inStudio(t, func(s *studio) {
		_, err := s.trySendWith(sender.Options{Expires: 15 * time.Second, Noted: func(sender.Result) { time.Sleep(30 * time.Second) }})
		if err == nil || !strings.Contains(err.Error(), "has expired") {
			s.Fatalf("the send ends with %v, want that its delivery has expired", err)
		}
	})
}
