package whohas

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// events returns what a hook must have heard by now.
func (d *delivery) events() []string {
	events := []string{"handed_off"}
	for _, line := range d.lines() {
		for _, s := range line {
			about := fmt.Sprint(" ", s.house, " ", s.holder)
			if d.hasKey(s.holder) {
				events = append(events, "collected"+about)
			}
			if kind := map[string]string{"complete": "signed", "failed": "recipient_failed"}[d.standing(s)]; kind != "" {
				events = append(events, kind+about)
			}
		}
		if !anyGood(line) {
			events = append(events, "revoked "+revokedName(line[0].house, line[0].holder))
		}
	}
	if d.state() != "in_custody" {
		events = append(events, d.state())
	}
	return events
}

func revokedName(h house, who string) string {
	if h.kind == "person" {
		return who
	}
	return h.String()
}

func (p *play) noteEvents() {
	for _, event := range p.current.events() {
		p.couldSay[p.current.id+event] = true
	}
	for _, signer := range p.current.revokedSigners() {
		p.couldSay[p.current.id+"revoked"+signer] = true
	}
}

// revokedSigners returns the members whose signatures no longer count for a team that is awaited again.
func (d *delivery) revokedSigners() (signers []string) {
	for _, line := range d.lines() {
		signed := func(s *seat) bool { return d.standing(s) == "complete" }
		for _, s := range line {
			if got := d.downloads[s.holder]; !s.good() && got != nil && got.state == "complete" && anyGood(line) && !slices.ContainsFunc(line, signed) {
				signers = append(signers, fmt.Sprint(" ", s.house, " ", s.holder))
			}
		}
	}
	return signers
}

// heard returns the events that the hook has had of the newest delivery, but those of its custody.
func (p *play) heard() (events []string) {
	log, _ := os.ReadFile(filepath.Join(p.dir, "hook.log")) // there is none before the first
	for line := range strings.Lines(string(log)) {
		var e struct {
			Event, Delivery, Text string
			Recipient             *recipient
		}
		switch {
		case json.Unmarshal([]byte(line), &e) != nil || e.Delivery != p.current.id: // a stop can cut a line short
		case slices.Contains([]string{"safe", "short", "endangered", "unknown"}, e.Event):
		case e.Recipient == nil:
			events = append(events, e.Event)
		case e.Event == "revoked" && !strings.Contains(e.Text, "only its signer"):
			events = append(events, "revoked "+revokedName(houseOf(*e.Recipient), p.personWith(e.Recipient.ID)))
		default:
			events = append(events, fmt.Sprint(e.Event, " ", houseOf(*e.Recipient), " ", p.personWith(e.Recipient.ID)))
		}
	}
	return events
}

// viewEvents runs `status --wait` until it has told all that is so. It must end with the delivery, and not before.
func (p *play) viewEvents() string {
	d := p.current
	untold := func() []string {
		heard := p.heard()
		due := d.events()
		for _, signer := range d.revokedSigners() { // a hook must hear of one whose signature it has heard of, unless the team's revocation took that back
			at := slices.Index(heard, "signed"+signer)
			team := signer[:strings.LastIndex(signer, " ")]
			if at >= 0 && !slices.Contains(heard[at:], "revoked"+team) {
				due = append(due, "revoked"+signer)
			}
		}
		return slices.DeleteFunc(due, func(event string) bool { return slices.Contains(heard, event) })
	}
	code, ends := map[string]int{"delivered": exitDone, "cancelled": exitNotYours, "expired": exitNotYours}[d.state()]
	if p.eventsWrong || !ends && len(untold()) == 0 {
		return ""
	}
	waiter := p.users[sender].Start(p.ctx, "status", d.id, "--wait", "--exec", filepath.Join(p.dir, "hook"))
	ended := false
	for began := time.Now(); !ended && (ends || len(untold()) > 0) && time.Since(began) < p.hookTime; {
		select {
		case <-waiter.Done():
			ended = true
		case <-time.After(20 * time.Millisecond):
		}
	}
	_ = waiter.Signal(os.Interrupt) // it may have ended
	ran := waiter.Wait()
	p.eventsWrong = true
	heard := p.heard()
	for i, event := range heard {
		signer, _ := strings.CutPrefix(event, "revoked")
		if !p.couldSay[d.id+event] || p.couldSay[d.id+"signed"+signer] && !slices.Contains(heard[:i], "signed"+signer) {
			return "untrue: " + event
		}
	}
	if missing := untold(); len(missing) > 0 {
		return fmt.Sprintf("untold: %q\n%s", missing, ran.Stderr)
	} else if ended != ends || ended && ran.Code != code {
		return fmt.Sprintf("the wait: it exits %d for a delivery that is %s\n%s", ran.Code, d.state(), ran.Stderr)
	}
	p.eventsWrong = false
	return ""
}
