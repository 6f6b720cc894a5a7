package upgrade

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

// A page calls `baton ui` as its own script does.
type page struct {
	*ct.UI
	t             *testing.T
	origin, token string
}

func openPage(t *testing.T, user *cluster.User) *page {
	p := &page{UI: ct.StartUI(t, user), t: t}
	var key string
	p.origin, key, _ = strings.Cut(p.Link(t), "/#key=")
	p.token = call[struct{ Token string }](p, http.MethodPost, "session", fmt.Sprintf(`{"key":%q}`, key)).Token
	return p
}

func call[T any](p *page, method, path, body string) (reply T) {
	p.t.Helper()
	request := ct.Must(http.NewRequestWithContext(p.t.Context(), method, p.origin+"/api/"+path, bytes.NewBufferString(body)))(p.t)
	request.Header.Set("Authorization", "Bearer "+p.token)
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Do(request)
	ct.Check(p.t, err)
	defer response.Body.Close()
	ct.Check(p.t, ct.Want("the answer to "+path, response.StatusCode, http.StatusOK))
	ct.Check(p.t, json.NewDecoder(response.Body).Decode(&reply))
	return reply
}

type row struct {
	State, Delivery, Heading string
	Done                     int64
}

// await returns the page's only transfer, once it is in state and ready holds.
func (p *page) await(state string, ready func(row) bool) (only row) {
	p.t.Helper()
	ct.Eventually(p.t, stepTimeout, func() error {
		rows := call[struct{ Transfers []row }](p, http.MethodGet, "transfers", "").Transfers
		ct.Check(p.t, ct.Want("the number of transfers", len(rows), 1))
		only = rows[0]
		return ct.Want(fmt.Sprintf("%+v is %s", only, state), only.State == state && ready(only), true)
	})
	return only
}

func TestThePageAndAWatchGoOnAfterTheUpgrade(t *testing.T) {
	c := ct.Start(t, cluster.Options{Binary: buildRelease(t, format1), Relays: 3, TimeScale: 30})
	l := &legacy{Cluster: c, t: t, alice: c.User("alice"), bob: c.User("bob")}

	// The hook takes the events of one delivery, and asks to get the next one's later.
	out, hook := t.TempDir(), filepath.Join(t.TempDir(), "hook.sh")
	ct.Check(t, os.WriteFile(hook, []byte("#!/bin/sh\n"+`[ ! -e "$0.away" ] || exit 75; echo "$BATON_EVENT_ID" >> "$0.log"`), 0o700))
	watch := []string{"watch", "--from", "alice", "--out", out, "--exec", hook}
	ingested := l.send(1e5, "bob")
	l.run(l.bob, append(watch, "--once")...)
	ct.Check(t, os.WriteFile(hook+".away", nil, 0o600))
	halfWatched := l.send(12e6, "bob")
	watching := l.bob.Start(t.Context(), append(watch, "--limit", "1MB")...)
	l.awaitAFifth(halfWatched)
	watching.Kill()

	var uploading parcel
	uploading.path, uploading.manifest = ct.Package(t, 3, 8e6, 1)
	old := openPage(t, l.alice)
	call[row](old, http.MethodPost, "send", fmt.Sprintf(
		`{"place":{"text":%q},"to":["bob"],"title":"Reel 2","copies":3,"expires":"0","keep":"0","limit":"500kB"}`, uploading.path))
	old.await("running", func(r row) bool {
		uploading.id = r.Delivery
		return r.Done > 0 && r.Delivery != "" && len(l.lotFiles(uploading, "*", l.Relays())) > 0
	})
	old.Kill()

	l.Install(ct.Binary(t))
	ct.Check(t, l.Upgrade(t.Context(), l.Records()...))
	ct.Check(t, l.Upgrade(t.Context(), l.Relays()...))

	now := openPage(t, l.alice)
	now.await("stopped", func(r row) bool { return r.Heading == "Reel 2" })
	call[struct{}](now, http.MethodPost, "transfers/1/resume", "{}")
	now.await("done", func(r row) bool { return r.Delivery == uploading.id })
	ct.Check(t, ct.Want("its own term to keep", l.status(uploading.id).KeepSeconds, 0))
	ct.Check(t, ct.Want("alice's deliveries", len(ct.Must(l.alice.Sent(t.Context()))(t)), 3))

	ct.Check(t, os.Remove(hook+".away"))
	l.run(l.bob, append(watch, "--once")...)
	told := strings.Fields(string(ct.Must(os.ReadFile(hook + ".log"))(t)))
	_, folder, _ := strings.Cut(told[len(told)-1], ".received.")
	a, b, u := ingested.id, halfWatched.id, uploading.id
	ct.Check(t, ct.Want("the events", strings.Join(told, " "),
		fmt.Sprintf("%[1]s.arrived %[1]s.received %[2]s.arrived %[3]s.arrived %[2]s.received.%[4]s %[3]s.received.%[4]s", a, b, u, folder)))
	for _, p := range []parcel{ingested, halfWatched, uploading} {
		onlyCopy(t, out, p.id, p.manifest)
	}
}

// onlyCopy checks that a watch has one folder for a delivery, with the package and no partial data.
func onlyCopy(t *testing.T, out, id string, manifest sample.Manifest) {
	t.Helper()
	found := ct.Must(filepath.Glob(filepath.Join(out, "*_"+id[:12], "*")))(t)
	ct.Check(t, ct.Want(fmt.Sprint("the count of ", found), len(found), 1))
	ct.Check(t, manifest.Check(found[0]))
}
