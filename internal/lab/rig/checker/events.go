package checker

import (
	"slices"
	"time"

	"baton/internal/lab/rig/history"
)

// A told is an event, with the time at which it reached the hook.
type told struct {
	at time.Time
	*history.Told
}

// verdictsTold returns the events that are verdicts, each as a question that began with the wait.
func (d *delivery) verdictsTold() (questions []command) {
	for _, e := range d.told {
		if slices.Contains(receivable, e.Kind) || e.Kind == "lost" || e.Kind == "unknown" {
			questions = append(questions, command{span{began(d.runs(history.Wait, "")), e.at}, &history.Command{
				Verb: "event", User: d.From, Delivery: d.id, Job: d.Bytes, Results: []history.Result{{Custody: e.Kind}},
			}})
		}
	}
	return questions
}

// checkEvents wants each event to be true by the time it arrives, and a command that exits with 0 to have told its hook all.
func (c *checker) checkEvents(d *delivery) {
	meaning := map[string]string{}
	for _, e := range d.told {
		c.Counts["events: "+e.Kind]++
		if !d.bearsOut(e) {
			c.broke(Event, "at %s a hook was told %q of %.12s and %.10q, which was not so", clock(e.at), e.Kind, d.id, e.Recipient.ID)
		}
		if known, seen := meaning[e.ID]; e.ID == "" || seen && known != e.Kind+e.Recipient.ID {
			c.broke(Event, "%q of %.12s has the id %q, which is empty or another event's", e.Kind, d.id, e.ID)
		}
		meaning[e.ID] = e.Kind + e.Recipient.ID
	}
	for _, run := range d.commands {
		switch {
		case run.Code != 0:
		case run.Way == history.ByWatch:
			c.wantTold(d, run, "received", "")
		case run.Verb == history.Wait:
			c.wantTold(d, run, "delivered", "")
			for _, who := range d.To {
				if len(d.runs(history.Revoke, who)) == 0 {
					c.wantTold(d, run, "signed", who)
				}
			}
		}
	}
}

func (c *checker) wantTold(d *delivery, run command, kind, who string) {
	if !slices.ContainsFunc(d.told, func(e told) bool { return e.Kind == kind && d.about(e) == who && e.at.Before(run.end) }) {
		c.broke(Untold, "%s exited with 0, and its hook had no %q for %.10q", run, kind, who)
	}
}

// about returns the recipient whom e concerns, or "".
func (d *delivery) about(e told) string {
	return d.byHouse(history.Result{Recipients: []history.Recipient{e.Recipient}}).Recipients[0].ID
}

func (d *delivery) bearsOut(e told) bool {
	switch who := d.about(e); e.Kind {
	case "collected":
		return began(d.runs(history.Receive, who)).Before(e.at)
	case "signed":
		_, signed := d.standing(who, span{began(d.runs(history.Wait, "")), e.at})
		return signed.maybe
	case "revoked":
		return began(d.runs(history.Revoke, who)).Before(e.at)
	case "recipient_failed":
		return d.excused(who, e.at)
	case "delivered":
		return !d.awaited(e.at)
	case "cancelled":
		return began(d.runs(history.Cancel, "")).Before(e.at)
	case "received":
		return e.Tree == d.Tree
	case "expired", "failed", "ended", "untrusted": // no run gives cause for them
		return false
	}
	return true
}
