package web

import (
	"errors"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/network"
)

// A problem is an error as the page shows it.
type problem struct {
	Error  string `json:"error"`
	Hint   string `json:"hint,omitempty"`
	Remedy string `json:"remedy,omitempty"` // the button that the page offers
	Outage bool   `json:"outage,omitempty"`
}

// An outage is a query that got no answer in time.
type outage struct{ error }

func (o outage) Unwrap() error { return o.error }

// A hint names the option or the command that helps. These are the page's words
// for each; the first that a hint names is used.
var advice = []struct{ names, hint, remedy string }{
	{"--overwrite", "Replace them, move them away and resume, or choose another folder under Edit.", "overwrite"},
	{"`baton contact remove", "", "replace"},
	{"`baton contact", "Check the spelling, add the contact under Contacts, or send to that house by link.", ""},
	{"--to-link", "Send to that house by link instead.", ""},
	{"--follow-links", "Choose in the form what becomes of shortcuts that lead elsewhere.", ""},
	{"--exclude", "Fix these, or name them under Leave out.", ""},
	{"--name", "Give the folder a name.", ""},
	{"--only", "Make room and resume, choose another folder under Edit, or receive only some of the files.", ""},
	{"--again", "Mount the drive and resume. To send what is there now, cancel the unfinished upload, and tick Make a new delivery under Edit.", ""},
	{"--copies", "Under Edit, allow more relays or ask for fewer copies. Or try later.", ""},
	{"`baton receive", "Paste the link again under Receive by link.", ""},
	{"`baton join", "Ask the network's operator for an invite.", ""},
	{"`baton status", "Look at how it stands now, and make the change again if you still want it.", ""},
	{"`baton ", "", ""},
	{" --", "", ""},
}

var rerun = strings.NewReplacer("run the same command again", "resume", "run the same command", "resume", "run this again to resume", "resume here")

func problemOf(err error) *problem {
	p := &problem{Error: network.Redact(err.Error()), Hint: network.Redact(rerun.Replace(fault.Hint(err))), Outage: errors.As(err, new(outage))}
	for _, known := range advice {
		if strings.Contains(p.Hint, known.names) {
			p.Hint, p.Remedy = known.hint, known.remedy
			break
		}
	}
	return p
}
