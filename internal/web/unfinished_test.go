package web_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func (p page) choose(r row, action string) row {
	p.Helper()
	call[struct{}](p, http.MethodPost, fmt.Sprint("transfers/", r.Number, "/", action), map[string]string{"shown": r.Problem.Error})
	return p.over(r)
}

func (p page) formOf(r row) sendForm {
	p.Helper()
	form := call[sendForm](p, http.MethodGet, fmt.Sprint("transfers/", r.Number, "/form"), struct{}{})
	form.Replaces = r.Number
	return form
}

func TestSendAfterAllIsOnlyForThoseWhomTheRowNamed(t *testing.T) {
	console.Play(t, fourUsers, func(c console.Console) {
		p := openPage(c, "alice")
		for name, corrects := range ct.InOrder(map[string]bool{"a new delivery": false, "a correction": true}) {
			c.Case(name, func(c console.Console) {
				first := c.Send("film", 10, "--to bob,carol,dave")
				c.Do("alice revoke --to carol", first)
				c.Write("film", 20)
				form := formFor(c.Path("film"), "bob,carol,dave", "")
				if corrects {
					form = sendForm{Places: form.Places, To: form.To, Earlier: first}
				}
				r := p.over(p.send(form))
				c.Says(r.Problem.Error, "revoked carol")
				c.Do("alice revoke --to bob", first)
				r = p.choose(r, "revoked")
				console.Equal(c, "its state", r.State, "failed")
				c.Says(r.Problem.Error, "bob")
				c.Receives("bob", p.choose(r, "revoked").Delivery, "film")
			})
		}
	})
}

// owingCarol returns a running send that has begun anew since an Edit added Carol, and its first form.
func owingCarol(c console.Console, p page) (row, sendForm) {
	c.Write("film/cut.mov", 3e6)
	first := formFor(c.Path("film"), "bob", "100kB")
	begun := p.begin(first)
	time.Sleep(time.Second)
	p.stop(begun)
	c.Write("film/note", 10)
	form := p.formOf(begun)
	form.To.People, form.Limit = append(form.To.People, "carol"), first.Limit
	r := p.send(form)
	c.Await("it begins anew", time.Minute, func() bool { r = p.now(r); return r.Delivery != begun.Delivery && r.Done > 0 })
	time.Sleep(time.Second)
	first.Limit = ""
	return r, first
}

func TestWhomAnEditAddedIsNotDroppedInSilence(t *testing.T) {
	console.Play(t, fourUsers, func(c console.Console) {
		p, carol := openPage(c, "alice"), c.User("carol").ID
		c.Case("a second Edit lifts the limit", func(c console.Console) {
			r, _ := owingCarol(c, p)
			p.stop(r)
			form := p.formOf(r)
			c.Do("carol receive --out ./in", p.over(p.send(form)).Delivery)
			console.Equal(c, "whether the form shows Carol", slices.Contains(form.To.People, carol), true)
		})
		c.Case("a second Edit takes her off", func(c console.Console) {
			r, _ := owingCarol(c, p)
			p.stop(r)
			form := p.formOf(r)
			form.To.People = []string{"bob"}
			console.Equal(c, "its state", p.over(p.send(form)).State, "done")
			console.Equal(c, "the recipients", len(c.Status("alice", r.Delivery).Recipients), 1)
		})
		c.Case("the first form is sent while it runs", func(c console.Console) {
			_, first := owingCarol(c, p)
			c.Do("carol receive --out ./in", p.over(p.send(first)).Delivery)
		})
		c.Case("the first form is sent after a stop", func(c console.Console) {
			r, first := owingCarol(c, p)
			p.stop(r)
			r = p.over(p.send(first))
			c.Says(string(call[json.RawMessage](p, http.MethodGet, "transfers", struct{}{})), "did not have carol")
			ct.Fails(c, c.Try("carol receive --out ./in", r.Delivery), 3)
		})
	})
}
