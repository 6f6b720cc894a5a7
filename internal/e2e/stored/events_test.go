package stored

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// hookScript notes the id of each event. While a file marks it as away, it fails, so the event is kept for later.
const hookScript = "#!/bin/sh\n" + `[ ! -e "$0.away" ] || exit 1; echo "$BATON_EVENT_ID" >> "$0.told"`

var hook, watched = filepath.Join(desk, "hook.sh"), filepath.Join(desk, "watched")

func watchOnce(t *testing.T, c *cluster.Cluster) cluster.Result {
	return c.User("alice").Run(t.Context(), "watch", "--from", "carol", "--out", watched, "--exec", hook, "--once", "--timeout", stepTimeout.String())
}

func awaitWithHook(t *testing.T, c *cluster.Cluster, delivery string) cluster.Result {
	return c.User("carol").Run(t.Context(), "status", delivery, "--wait", "--exec", hook, "--timeout", stepTimeout.String())
}

// leaveEvents leaves events that a hook has taken, and events that it has failed on.
func leaveEvents(t *testing.T, c *cluster.Cluster, idx *workIndex) {
	t.Helper()
	carol := c.User("carol")
	idx.Told = ct.Must(carol.Send(t.Context(), reel, "alice"))(t).Delivery
	ct.Check(t, watchOnce(t, c).Err())
	write(t, hook+".away", nil)
	idx.Untold = ct.Must(carol.Send(t.Context(), roughCut, "alice"))(t).Delivery
	ct.Fails(t, watchOnce(t, c), 1)
	idx.Awaited = ct.Must(carol.Send(t.Context(), reel, "bob"))(t).Delivery
	receivesReel(t, c.User("bob"), idx.Awaited)
	ct.Fails(t, awaitWithHook(t, c, idx.Awaited), 1)
}

// receivedMarks has, by archive, how the id of the stored event "received" ends. Earlier releases added nothing there.
var receivedMarks = map[string]string{"format3-bb3da490.zip": ".79e7edfd3d0b"}

// hooksCatchUp checks that the hook gets each event that it had failed on once, and no other.
func hooksCatchUp(t *testing.T, c *cluster.Cluster, archive string, stored workIndex) {
	t.Helper()
	told := func() []string { return strings.Fields(string(ct.Must(os.ReadFile(hook + ".told"))(t))) }
	ct.Check(t, watchOnce(t, c).Err())
	ct.Check(t, ct.Want("the watch's events", strings.Join(told(), " "), stored.Untold+".arrived "+stored.Untold+".received"+receivedMarks[filepath.Base(archive)]))
	ct.Check(t, ct.Want("the watch's copies", len(ct.Must(filepath.Glob(filepath.Join(watched, "*", "*", "notes.txt")))(t)), 2))

	ct.Check(t, os.Remove(hook+".told"))
	ct.Check(t, awaitWithHook(t, c, stored.Awaited).Err())
	events := told()
	ct.Check(t, ct.Want("the last of the sender's events", events[len(events)-1], stored.Awaited+".delivered"))
	ct.Check(t, ct.Want("the sender's distinct events", len(slices.Compact(slices.Sorted(slices.Values(events)))), len(events)))
}
