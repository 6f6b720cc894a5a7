package load

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"

	"baton"
	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/client"
	"baton/internal/lab/rig/history"
)

// Ways are those in which a user can send, receive and ask.
var Ways = []string{history.ByCommand, history.ByPage, history.ByPackage}

func anyWay() string { return Ways[rand.IntN(len(Ways))] }

// A PackageCall is what `batonlab call` asks of the Go package.
type PackageCall struct {
	Verb     string
	Delivery string
	Send     baton.SendOptions
	Receive  baton.ReceiveOptions
	// Memory is the file in which a send keeps what it needs to resume.
	Memory string
}

func (r *Run) byPackage(c client.Call, call PackageCall) client.Call {
	lab := *c.As
	lab.Binary, call.Verb, call.Delivery = r.Lab, c.Verb, c.Delivery
	text, err := json.Marshal(call)
	r.fail(err)
	c.Way, c.As, c.Args = history.ByPackage, &lab, []string{"--json", "call", string(text)}
	return c
}

// A pageForm has the fields of the page's forms for a send and a receive.
type pageForm struct {
	Limit string `json:"limit"`

	Places  []pagePlace     `json:"places,omitempty"`
	To      pageHouses      `json:"to,omitzero"`
	Title   string          `json:"title,omitempty"`
	Copies  int             `json:"copies,omitempty"`
	Keep    float64         `json:"keep,omitempty"`
	Expires float64         `json:"expires,omitempty"`
	Holders history.Holders `json:"holders,omitzero"`

	Delivery string    `json:"delivery,omitempty"`
	Place    pagePlace `json:"place,omitzero"`
}

type pagePlace struct {
	Text string `json:"text"`
}

type pageHouses struct {
	People []string `json:"people"`
}

func (j *job) pageLimit() string { return fmt.Sprintf("%dKB", j.limit/1000) }

// sendBy turns the command line's send of j into the same by another way.
func (r *Run) sendBy(way string, j *job, c client.Call) client.Call {
	only := r.restriction(j).Holders
	switch way {
	case history.ByPage:
		c.Way, c.Drive = way, r.pages.Transfer(c.As, "send", pageForm{
			Places: []pagePlace{{r.source(j)}}, To: pageHouses{j.to}, Title: MarkInTitle, Copies: r.Copies,
			Keep: j.keep.Seconds(), Expires: j.expires.Seconds(), Holders: only, Limit: j.pageLimit(),
		})
	case history.ByPackage:
		return r.byPackage(c, PackageCall{Memory: filepath.Join(r.Dir, fmt.Sprint("resume-", rand.Uint64())), Send: baton.SendOptions{
			Paths: []string{r.source(j)}, To: baton.Who{People: j.to}, Title: MarkInTitle, Copies: r.Copies,
			Keep: &j.keep, Expires: j.expires, Holders: baton.Holders{Regions: only.Regions, Volunteers: only.Volunteers}, Limit: j.limit,
		}})
	}
	return c
}

// receiveBy turns the command line's receive into the same by another way.
func (r *Run) receiveBy(way string, d *delivery, c client.Call, out string) client.Call {
	switch way {
	case history.ByPage:
		c.Way, c.Drive = way, r.pages.Transfer(c.As, "receive", pageForm{Delivery: d.id, Place: pagePlace{out}, Limit: d.job.pageLimit()})
	case history.ByPackage:
		return r.byPackage(c, PackageCall{Receive: baton.ReceiveOptions{Out: out, Limit: d.job.limit}})
	case history.ByWatch:
		c.Way, c.Args = way, []string{"--json", "watch", "--once", "--from", d.job.from, "--out", out, "--webhook", r.hooks.server.URL}
		c.Then = func(done *history.Command) {
			if found, _ := filepath.Glob(filepath.Join(out, "*", d.job.name())); len(found) > 0 { // the pattern is sound
				done.Tree = client.Tree(found[0])
			}
		}
	}
	return c
}

// pagePaths has what follows a delivery's address in the page's API, by the question.
var pagePaths = map[string]string{history.Status: "", history.Custody: "/custody", history.Verdict: "/verdict", history.Report: "/evidence/csv"}

// ask puts one question about d, whatever faults are under way.
func (r *Run) ask(ctx context.Context, d *delivery, user, verb, way string) history.Command {
	c := r.about(d, user, verb)
	c.Interim = verb == history.Custody
	table := filepath.Join(r.Dir, fmt.Sprint("report-", rand.Uint64()))
	switch as := c.As; way {
	case history.ByPage:
		c.Way, c.Drive = way, func(ctx context.Context) cluster.Result {
			return r.asLine(verb, d, table+".csv", r.pages.Get(ctx, as, "deliveries/"+d.id+pagePaths[verb]))
		}
	case history.ByPackage:
		c = r.byPackage(c, PackageCall{})
	default:
		if verb == history.Report {
			c.Args = append(c.Args, "--out", table+".html")
		}
	}
	if verb == history.Report {
		c.Then = func(done *history.Command) { r.readTable(table+".csv", done) }
	}
	if ctx.Err() != nil {
		return history.Command{}
	}
	done, _ := r.clients.Once(context.WithoutCancel(ctx), c) // a query gives up by itself
	return done
}

// asLine makes a result of the page's answer that is none: a CSV, which it saves.
func (r *Run) asLine(verb string, d *delivery, table string, answer cluster.Result) cluster.Result {
	if answer.Code == 0 && verb == history.Report {
		r.saveTable(table, answer.Stdout)
		answer.Stdout = fmt.Sprintf(`{"delivery":%q}`, d.id)
	}
	return answer
}
