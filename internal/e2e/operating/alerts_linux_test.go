package operating

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func wantAlertOn(t *testing.T, metric string) {
	t.Helper()
	if !regexp.MustCompile(`expr:.*` + metric).Match(ct.Must(os.ReadFile("../../../packaging/alerts.yml"))(t)) {
		t.Errorf("no alert reads %s", metric)
	}
}

func TestAlertsCountOnlyTheVolunteersThatASendCanUse(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4, OutboundOnly: 1, Records: 1, TimeScale: 60})
	await := watchMetrics(t, c.Records()[0])
	await("/metrics", "baton_roster_volunteers_with_room 4")
	await("/metrics", "baton_roster_open_volunteers 3")
	wantAlertOn(t, "baton_roster_volunteers_with_room")
	wantAlertOn(t, "baton_roster_open_volunteers")
}

func TestAlertsReadHowMuchRoomIsMissing(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 1, Records: 1})
	await := watchMetrics(t, c.Records()[0])
	for _, metric := range []string{"baton_roster_missing_bytes", "baton_roster_missing_without_largest_bytes"} {
		await("/metrics", metric+" 0")
		wantAlertOn(t, metric)
	}
}

func TestAnAlertSeesTheMissingDiskOfARelayAtRest(t *testing.T) {
	d := newDesk(t)
	hour := time.Now().UTC().Hour()
	d.user.Env = append(d.user.Env, "TZ=UTC")
	d.newRelay("owl", fmt.Sprintf("--capacity 1GB --uplink 100Mbit --outbound-only --hours %d-%d", (hour+4)%24, (hour+12)%24))
	relay := d.serve("relay run --dir owl --metrics 127.0.0.1:0")
	d.await("relay status --dir owl", "resting")
	awaitPage(t, relay, "/metrics", http.StatusOK, "baton_healthy 1\n")
	store := filepath.Join(d.user.Dir, "owl", "store")
	ct.Check(t, os.Rename(store, store+".away"))
	awaitPage(t, relay, "/metrics", http.StatusOK, "baton_healthy 0\n")
	wantAlertOn(t, "baton_healthy")
}

func TestAlertsReadARecordNodesHealthAndARelaysMissingLots(t *testing.T) {
	wantAlertOn(t, `baton_healthy\{job="baton-record"\}`)
	wantAlertOn(t, "baton_healthy.*baton_record_quorum")
	wantAlertOn(t, "baton_relay_missing_lots")
}

func TestARecordNodeIsNotReadyOnceItsStoreIsGone(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 1, Records: 1})
	await := watchMetrics(t, c.Records()[0])
	await("/metrics", "baton_record_ready 1")
	store := filepath.Join(c.Records()[0].Dir, "store")
	ct.Check(t, os.Rename(store, store+".away"))
	await("/metrics", "baton_record_ready 0")
	ct.Check(t, os.Rename(store+".away", store))
	await("/metrics", "baton_record_ready 1")
}
