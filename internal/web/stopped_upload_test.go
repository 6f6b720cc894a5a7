package web_test

import (
	"net/http"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

func TestANewDeliveryFromTheSameFolderCancelsNoStoppedUpload(t *testing.T) {
	console.Play(t, fourUsers, func(c console.Console) {
		p := openPage(c, "alice")
		for name, change := range ct.InOrder(map[string]func(*sendForm){
			"it has another title":       func(form *sendForm) { form.Title = "For the festival" },
			"it leaves out the big file": func(form *sendForm) { form.Exclude = []string{"*.mov"} },
		}) {
			c.Case(name, func(c console.Console) {
				c.Write("film/master.mov", 3e6)
				c.Write("film/notes.txt", 5)
				first := p.begin(formFor(c.Path("film"), "bob", "4Mbit"))
				p.stop(first)

				form := formFor(c.Path("film"), "bob", "")
				change(&form)
				second := p.over(p.send(form))
				if second.State == "failed" { // the user is asked, and wants a new delivery
					form.Replaces = second.Number
					second = p.over(call[row](p, http.MethodPost, "send", struct {
						sendForm
						Again bool `json:"again"`
					}{form, true}))
				}
				console.Equal(c, "the new one's state", second.State, "done")
				console.Equal(c, "whether it is another delivery", second.Delivery != first.Delivery, true)
				console.Equal(c, "the stopped one's state", c.Status("alice", first.Delivery).State, "uploading")
			})
		}
	})
}
