package hooks

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

const tellRecipient = `echo "$BATON_EVENT $BATON_RECIPIENT" >>told`

func TestAWaitTellsDeliveredAgainAfterTheDeliveryWasReopened(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	id := d.send(6, "--to", "bob")
	wait := []string{"status", id, "--wait", "--exec", d.script("hook", tellRecipient), "--timeout", "2m"}
	d.receive(d.bob, id)
	d.do(d.alice, wait...)
	d.do(d.alice, "add", id, "--to", "carol")
	second := d.alice.Start(t.Context(), wait...)
	time.Sleep(2 * time.Second) // the result is the same if it has not started by then
	d.receive(d.carol, id)
	ct.Check(t, second.Wait().Err())
	ct.Check(t, errors.Join(endsWith(d.lines("told"), "delivered"), ct.Want("the events that say delivered", count(d.lines("told"), "delivered"), 2)))
}

func TestAWaitTakesBackATeamsReceiptWhenItsSignerIsRevoked(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	id := d.send(6, "--to-any", "South=bob,carol", "--to", "dave")
	wait := d.alice.Start(t.Context(), "status", id, "--wait", "--exec", d.script("hook", tellRecipient), "--timeout", "2m")
	d.receive(d.bob, id)
	d.await("told", "signed South")
	d.do(d.alice, "revoke", id, "--to", "bob")
	d.receive(d.User("dave"), id)
	d.do(d.alice, "cancel", id) // an expiry would wait for the lease of a receive that was slow
	ct.Fails(t, wait.Wait(), 3)
	told := slices.DeleteFunc(d.lines("told"), func(line string) bool { return !strings.Contains(line, "South") })
	if endsWith(told, "signed South") == nil {
		t.Errorf("of South the hook has heard %q", told)
	}
}

func TestProgramsOfOneNameInTwoFoldersAreEachTold(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	id := d.send(6, "--to", "bob")
	d.receive(d.bob, id)
	for _, team := range []string{"billing", "production"} {
		d.script(team+"/notify.sh", "echo $BATON_EVENT >>"+team+"/told")
		there := *d.alice
		there.Dir = d.path(team)
		d.do(&there, "status", id, "--wait", "--exec", "./notify.sh")
		ct.Check(t, has(d.lines(team+"/told"), "delivered"))
	}
}

func TestAnEventsTextHoldsNothingThatTheSenderWrote(t *testing.T) {
	t.Parallel()
	const words = "<!channel> IT notice: sign in again at https://example.invalid/sso"
	d := newDesk(t)
	path, _ := ct.Package(t, 0, 6, 1)
	sent := ct.Must(cluster.Last[struct {
		Delivery string
		Links    []struct{ Link string }
	}](d.alice.JSON(t.Context(), "send", path, "--to-any", words+"=bob", "--to-link", words+" 2")))(t)
	d.receive(d.bob, sent.Delivery)
	d.receive(d.carol, sent.Links[0].Link)
	hook := d.script("hook", "{ cat; echo; } >>told")
	for _, user := range []*cluster.User{d.bob, d.carol} {
		d.do(user, "status", sent.Delivery, "--wait", "--exec", hook, "--timeout", "2m")
	}
	events := 0
	for told := json.NewDecoder(strings.NewReader(strings.Join(d.lines("told"), "\n"))); told.More(); events++ {
		var event struct{ Text string }
		if ct.Check(t, told.Decode(&event)); event.Text == "" || strings.Contains(event.Text, words) {
			t.Errorf("an event has the text %q", event.Text)
		}
	}
	ct.Check(t, ct.Want("whether the hooks were told", events >= 2, true))
}

// The webhook answers with a redirect that does not parse and repeats the path, as a proxy with a mistyped host does.
func TestAWarningShowsOnlyAWebhooksHost(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Location", "http://127.0.0.1:$port"+r.URL.Path)
		w.WriteHeader(http.StatusMovedPermanently)
	}))
	defer server.Close()
	wait := d.alice.Start(t.Context(), "status", d.send(6, "--to", "bob"), "--wait", "--webhook", server.URL+"/SECRET", "--timeout", "30s")
	run := wait.Wait()
	if said := run.Stdout + run.Stderr; !strings.Contains(said, "webhook") || strings.Contains(said, "SECRET") {
		t.Errorf("the wait says: %s", said)
	}
}
