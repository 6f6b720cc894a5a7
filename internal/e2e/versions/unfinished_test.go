package versions_test

import (
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/memnet"
)

// The send runs far away, and is cut off in the round trip between its offer and its version.
func TestNothingIsAssumedOfASendThatHasOnlyMadeItsOffer(t *testing.T) {
	ct.Quick(t)
	inStudio(t, func(s *studio) {
		v1, far := s.send("--to", "bob"), *s.alice
		s.correct()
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
		equal(s, "its version and size", [2]int64{int64(v2.Version), v2.Bytes}, [2]int64{})
		s.run(s.alice, []string{"status", v2.Delivery.String()}, "unknown")
		adding := s.alice.Start(s.Context(), "add", v2.Delivery.String(), "--to", "dave")
		time.Sleep(2 * time.Second)
		far.Host.Reconnect()
		ct.Check(s, adding.Wait().Err())
		ct.Check(s, sending.Wait().Err())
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
