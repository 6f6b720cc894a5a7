package repair

import (
	"errors"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestEveryPartyIsToldWhenADeliveryIsEndangeredOrLost(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 3})
		alice, bob := c.User("alice"), c.User("bob")
		path, _ := ct.Package(t, 0, 1e6, 1)
		id := ct.Must(alice.Send(t.Context(), path, "bob"))(t).Delivery
		waiting := alice.Start(t.Context(), "status", id, "--wait")
		t.Cleanup(func() { waiting.Kill() })

		says := func(user *cluster.User, phrase string, args ...string) error {
			run := user.Run(t.Context(), args...)
			return errors.Join(run.Err(), ct.Want(run.Stdout+" saying "+phrase, strings.Contains(strings.ToLower(run.Stdout), phrase), true))
		}
		await := func(verdict string) {
			t.Helper()
			field := `"custody":"` + verdict + `"`
			ct.Eventually(t, 2*time.Hour, func() error {
				err := errors.Join(
					says(alice, field, "status", id, "--json"), says(alice, field, "sent", "--json"), says(alice, verdict, "sent"),
					says(bob, verdict, "status", id), says(bob, field, "inbox", "--json"), says(bob, verdict, "inbox"))
				warned := strings.Contains(waiting.Stderr(), "is "+verdict)
				return errors.Join(err, ct.Want("a warning to the one who waits", warned, verdict != "safe"))
			})
		}
		await("safe")
		relays := c.Relays()
		ct.Check(t, errors.Join(relays[0].Kill(), relays[1].Kill()))
		await("endangered")
		ct.Check(t, relays[2].Kill())
		await("lost")
	})
}
