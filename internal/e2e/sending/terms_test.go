package sending

import (
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/role/account"
)

func TestANewExpiryCountsFromNow(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1})
	alice := c.User("alice")
	path, want := ct.Package(t, 0, 1000, 1)
	sent := ct.Must(alice.Send(t.Context(), path, "bob", "--expires", "1d"))(t)
	expire := func(flags ...string) account.Status {
		return ct.Must(cluster.Last[account.Status](alice.JSON(t.Context(), append([]string{"expire", sent.Delivery}, flags...)...)))(t)
	}

	asked := time.Now()
	changed := expire("--expires", "1h")
	if changed.Expires.Before(asked.Add(time.Hour)) || changed.Expires.After(time.Now().Add(time.Hour+time.Second).Truncate(time.Second)) || changed.Expires.Nanosecond() != 0 {
		t.Errorf("asked at %s for one more hour, it expires at %s", asked, changed.Expires)
	}
	ct.Check(t, ct.Want("the expiry after a change of --keep", expire("--keep", "1m").Expires, changed.Expires))
	ct.Check(t, ct.Want("the expiry that is never", expire("--expires", "0").Expires, time.Time{}))
	ct.Receive(t, c.User("bob"), sent.Delivery, want)

	if run := alice.Run(t.Context(), "send", path, "--to", "bob", "--expires", "6m"); !strings.Contains(run.Stdout, "\nexpires ") {
		t.Errorf("a send does not say when it expires: %+v", run)
	}
}
