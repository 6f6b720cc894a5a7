package web_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/web"
)

func TestMain(m *testing.M) { ct.Main(m) }

var fourUsers = cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol", "dave"}}

// A page is the API of one user's page, on a network in fake time.
type page struct {
	console.Console
	api http.Handler
}

type place struct {
	Text string `json:"text"`
}

type sendForm struct {
	Places []place `json:"places"`
	To     struct {
		People []string `json:"people"`
	} `json:"to"`
	Keep     int      `json:"keep"`
	Copies   int      `json:"copies"`
	Limit    string   `json:"limit,omitempty"`
	Title    string   `json:"title,omitempty"`
	Exclude  []string `json:"exclude,omitempty"`
	Symlinks string   `json:"symlinks,omitempty"`
	Replaces int      `json:"replaces,omitempty"`
	Earlier  string   `json:"earlier,omitempty"`
}

type receiveForm struct {
	Delivery string `json:"delivery"`
	Place    place  `json:"place"`
	Limit    string `json:"limit"`
}

// A row is a transfer. That of a form which is refused has the number 0.
type row struct {
	Number                   int
	State, Delivery, Heading string
	Done                     int64
	Problem                  struct{ Error string }
}

func openPage(c console.Console, user string) page {
	return page{c, web.OpenAPI(c.Who(user).Context(c.Context()), c.T, ct.Client(c, c.Who(user)))}
}

func call[Reply, Body any](p page, method, path string, body Body) (reply Reply) {
	p.Helper()
	answer := httptest.NewRecorder()
	p.api.ServeHTTP(answer, httptest.NewRequestWithContext(p.Context(), method, "/api/"+path, bytes.NewReader(ct.Must(json.Marshal(body))(p))))
	if answer.Code != http.StatusOK {
		p.Log(path, "is refused:", answer.Body)
	}
	ct.Check(p, json.Unmarshal(answer.Body.Bytes(), &reply))
	return reply
}

func formFor(path, to, limit string) sendForm {
	form := sendForm{Places: []place{{path}}, Keep: 86400, Copies: 3, Limit: limit}
	form.To.People = []string{to}
	return form
}

func (p page) send(form sendForm) row {
	p.Helper()
	return call[row](p, http.MethodPost, "send", form)
}

// now returns a row as it is now. It must still be there.
func (p page) now(r row) row {
	p.Helper()
	rows := call[struct{ Transfers []row }](p, http.MethodGet, "transfers", struct{}{}).Transfers
	at := slices.IndexFunc(rows, func(other row) bool { return other.Number == r.Number })
	if at < 0 {
		p.Fatalf("%+v is not among %+v", r, rows)
	}
	return rows[at]
}

func (p page) begin(form sendForm) row {
	p.Helper()
	r := p.send(form)
	p.Await("it uploads", time.Minute, func() bool { r = p.now(r); return r.Delivery != "" && r.Done > 0 })
	console.Equal(p.Console, "its state", r.State, "running")
	return r
}

func (p page) over(r row) row {
	p.Helper()
	p.Await("it is over", 40*time.Second, func() bool { r = p.now(r); return r.State != "running" && r.State != "queued" })
	return r
}

func (p page) stop(r row) {
	p.Helper()
	call[struct{}](p, http.MethodPost, fmt.Sprint("transfers/", r.Number, "/stop"), struct{}{})
	console.Equal(p.Console, "its state", p.over(r).State, "stopped")
}

func TestASecondFormLosesNothingOfItsOwnOrOfTheFirst(t *testing.T) {
	console.Play(t, fourUsers, func(c console.Console) {
		p := openPage(c, "alice")
		c.Case("it leaves out other files of a folder that is being sent", func(c console.Console) {
			c.Write("film/cut.mov", 3e6)
			c.Write("film/mix.wav", 1e5)
			form := formFor(c.Path("film"), "bob", "500kB")
			form.Title, form.Exclude = "Picture", []string{"*.wav"}
			picture := p.begin(form)
			form.Title, form.Exclude = "Sound", []string{"*.mov"}
			sound := p.send(form)
			console.Equal(c, "the first one's state", p.over(picture).State, "done")
			if time.Sleep(time.Second); sound.Number != 0 {
				console.Equal(c, "the second one's heading", p.over(sound).Heading, "Sound")
			}
		})
		c.Case("it follows the links that the running send keeps", func(c console.Console) {
			c.Write("film/cut.mov", 3e6)
			c.Write("store/A001.mov", 1e5)
			ct.Check(c, os.Symlink("../store", c.Path("film/media")))
			form := formFor(c.Path("film"), "bob", "500kB")
			form.Symlinks = "keep"
			first := p.begin(form)
			form.Symlinks = "follow"
			if second := p.send(form); second.Number != 0 && p.over(second).State == "done" {
				c.Do("bob receive --out ./in", p.now(second).Delivery)
				c.Same("in/film/media/A001.mov", "store/A001.mov")
			}
			p.over(first)
		})
		c.Case("its group has gained a member since Carol was revoked", func(c console.Console) {
			c.Write("film/cut.mov", 4)
			c.Do("alice group add houses bob carol")
			form := formFor(c.Path("film"), "@houses", "")
			c.Do("alice revoke --to carol", p.over(p.send(form)).Delivery)
			c.Do("alice group add houses dave")
			if second := p.send(form); second.Number != 0 && p.over(second).State == "done" {
				ct.Fails(c, c.Try("carol receive --out ./in", p.now(second).Delivery), 3)
			}
		})
		c.Case("it edits a stopped upload into one that is running", func(c console.Console) {
			c.Write("draft", 5e6)
			c.Write("final", 5e6)
			final := formFor(c.Path("final"), "bob", "100kB")
			draft := p.begin(formFor(c.Path("draft"), "bob", "100kB"))
			p.begin(final)
			p.stop(draft)
			final.Replaces = draft.Number
			console.Equal(c, "the row of the edit", p.send(final), row{})
			console.Equal(c, "the state of the edited row", p.now(draft).State, "stopped")
		})
		c.Case("its file has changed, and the quota has no room beside the stopped upload", func(c console.Console) {
			c.Do("dana join", c.Do("operator network invite --dir $net --user dana --quota 20MB"))
			c.Do("dana contact add bob", c.User("bob").ID)
			p := openPage(c, "dana")
			c.Write("master", 12e6)
			first := p.begin(formFor(c.Path("master"), "bob", "8Mbit"))
			time.Sleep(2 * time.Second)
			p.stop(first)
			c.Write("master", 12e6)
			console.Equal(c, "its state", p.over(p.send(formFor(c.Path("master"), "bob", ""))).State, "done")
		})
	})
}

func TestAVerdictComesInTimeThoughItFirstWaitsForTheRecordNodes(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 20}, func(c console.Console) {
		id, p := c.Send("film", 1e6, "--to bob"), openPage(c, "alice")
		c.Freeze(c.Nodes()...)
		time.AfterFunc(10700*time.Millisecond, func() { c.Thaw(c.Records()...) })
		began := time.Now()
		verdict := call[struct{ Custody string }](p, http.MethodGet, "deliveries/"+id+"/verdict", struct{}{}).Custody
		if took := time.Since(began); took >= 15*time.Second || verdict == "safe" || verdict == "" {
			c.Errorf("the verdict is %q after %s", verdict, took)
		}
	})
}

// A lease lasts 30 s here. Bob has a watch, Carol one with --once, and Dave the page.
func TestADeliveryThatWaitsBehindOthersOutlastsItsExpiry(t *testing.T) {
	t.Parallel()
	options := fourUsers
	options.TimeScale = 60
	for name, byHand := range map[string][]string{"alone": nil, "and a receipt from a receive by hand": {"bob", "dave"}} {
		t.Run(name, func(t *testing.T) {
			console.Play(t, options, func(c console.Console) {
				long, short := c.Send("long", 12e6, "--to bob,carol,dave"), map[string]string{}
				time.Sleep(2 * time.Second) // the oldest goes first
				for _, user := range options.Users[1:] {
					short[user] = c.Send("for-"+user, 1e6, "--expires 12s --to", user)
				}
				c.Start("bob watch --from alice --out ./bob --every 1s --limit 100kB")
				c.Start("carol watch --from alice --out ./carol --every 1s --limit 100kB --once")
				p := openPage(c, "dave")
				for i := range web.MaxRunning {
					call[row](p, http.MethodPost, "receive", receiveForm{long, place{c.Path(fmt.Sprint("copy", i))}, "100kB"})
				}
				queued := call[row](p, http.MethodPost, "receive", receiveForm{short["dave"], place{c.Path("dave/in")}, "100kB"})
				time.Sleep(45 * time.Second)
				console.Equal(c, "the state of Dave's row", p.now(queued).State, "queued")
				for user, id := range ct.InOrder(short) {
					status := c.Status("alice", id)
					console.Equal(c, "whether "+user+" has begun", status.Recipients[0].Collected, false)
					console.Equal(c, "whether that of "+user+" is released", status.Released, false)
				}
				for _, user := range byHand {
					c.Receives(user, short[user], "for-"+user)
				}
				time.Sleep(12 * time.Second)
				c.Do("alice cancel", long)
				for user, id := range ct.InOrder(short) {
					pattern := user + "/*/for-" + user
					c.Await(user+" has signed for it", time.Minute, func() bool { return c.Glob(pattern) != nil && c.Status("alice", id).State == "delivered" })
					console.Equal(c, "whether it is whole", string(ct.Must(os.ReadFile(c.Glob(pattern)[0]))(c)) == c.Read("for-"+user), true)
				}
			})
		})
	}
}
