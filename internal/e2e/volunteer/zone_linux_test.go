package volunteer

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestHoursRunInTheZoneThatWasMeantOrAreRefused(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 1, TimeScale: 60})
	relay := c.Relays()[0]
	in := func(zone string, args ...string) cluster.Result {
		volunteer := *c.Operator()
		volunteer.Env = append(volunteer.Env, "TZ="+zone)
		return volunteer.Run(t.Context(), append(args, "--dir", relay.Dir)...)
	}
	inTokyo := (time.Now().UTC().Hour() + 9) % 24
	hours := fmt.Sprintf("%d-%d", (inTokyo+23)%24, (inTokyo+3)%24)
	for _, zone := range []string{"JST-9", "Asia/Tokio", ":/nowhere"} {
		ct.Fails(t, in(zone, "relay", "set", "--hours", hours), 2, "time zone", "Asia/Tokyo")
	}
	ct.Check(t, errors.Join(in("Asia/Tokyo", "relay", "set", "--hours", hours).Err(), relay.Kill()))
	ct.Fails(t, in("JST-9", "relay", "run"), 2, "JST-9")

	// As a service, it has no TZ. Where the test may hide them, it has no zone files either.
	relay.Command = append([]string{"env", "-u", "TZ", "GOROOT=/nowhere"}, relay.Command...)
	if _, err := os.Stat("/usr/share/zoneinfo"); err == nil && os.Geteuid() == 0 {
		relay.Command = append([]string{"unshare", "-m", "sh", "-c", `mount -t tmpfs none /usr/share/zoneinfo && exec "$@"`, "sh"}, relay.Command...)
	}
	ct.Check(t, relay.Restart(t.Context()))
	ct.Eventually(t, stepTimeout, func() error {
		status := in("UTC", "relay", "status").Stdout
		return ct.Want(status, strings.Contains(status, "Asia/Tokyo (UTC+09:00)") && strings.Contains(status, "listed"), true)
	})
}
