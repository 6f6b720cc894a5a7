package web

import (
	"errors"
	"regexp"
	"strings"

	"baton"
	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/remote/chain"
)

// A problem is an error as the page shows it.
type problem struct {
	Error  string `json:"error"`
	Hint   string `json:"hint,omitempty"`
	Remedy string `json:"remedy,omitempty"` // the button that the page offers
	Other  string `json:"other,omitempty"`  // the earlier delivery that is the cause
	Outage bool   `json:"outage,omitempty"`
	Files  int    `json:"files,omitempty"` // how many are in the way

	inTheWay []baton.Obstacle
	refused  houses // the revoked recipients that Error names
}

// abandon is the remedy for partial data that keeps its row in the list.
const abandon = "abandon"

// The remedies for a send: the user agrees to lose an upload, wants a second delivery, wants a delivery for a revoked
// recipient, or has to submit the form again.
const discard, second, despiteRevocation, restart = "discard", "second", "revoked", "restart"

// An outage is a query that got no answer in time.
type outage struct{ error }

func (o outage) Unwrap() error { return o.error }

// advice translates hints for the page, since a hint names a flag or a command. The first entry whose text occurs in
// the hint is used.
var advice = []struct{ names, hint, remedy string }{
	{"`baton contact remove", "", "replace"},
	{"`baton contact", "Check the spelling, add the contact under Contacts, or send to that house by link.", ""},
	{"a new version is the whole package", "A new version is the whole package, so choose the folder with all its files. To send it as it is, tick Send it even if it lacks most, under Terms.", ""},
	{"here --again is for the files", "Leave them out, and add them to the new version afterwards.", ""},
	{"without --changes-only", "Put the earlier version's files back, or receive that version again, and resume. Or ask the sender for a version with all its files.", ""},
	{"this version carries only changes", "This version carries only changes, and its other files may need these as they are. Receive all of it as an update, or choose another folder under Edit.", ""},
	{"--to-link", "Send to that house by link instead.", ""},
	{"--follow-links", "Choose in the form what becomes of shortcuts that lead elsewhere.", ""},
	{"--no-exclude", "The form for a new version shows them, and asks whether to send them.", ""},
	{"new version's recipients with --to", "Check the recipients in the form for a new version.", ""},
	{"name the recipients with --to", "Add a recipient to this version first, or make a new delivery.", ""},
	{"--open-files", "Try again once they are closed. If they are finished, tick Send files that are open for writing in the form.", ""},
	{"--exclude", "Fix these, or name them under Leave out.", ""},
	{"--name", "Give the folder a name.", ""},
	{"--only", "Make room and resume, choose another folder under Edit, or receive only some of the files.", ""},
	{"--again", "Mount the drive and resume. To send what is there now, tick Make a new delivery under Edit.", ""},
	{"--copies", "Under Edit, allow more relays or ask for fewer copies. Or try later.", ""},
	{"`baton receive", "Paste the link again under Receive by link.", ""},
	{"`baton request --revoke", "Give this one another name, or first revoke that one below.", ""},
	{"widen them together", "Tick that version too, or cancel it first.", ""},
	{"run the command without", "Clear the box of that version.", ""},
	{"`baton join", "Ask the network's operator for an invite.", ""},
	{"`baton status", "Look at how it stands now, and make the change again if you still want it.", ""},
	{"`baton ", "", ""},
	{" --", "", ""},
}

var rerun = strings.NewReplacer("run the same command again", "resume", "run the same command", "resume", "run this again to resume", "resume here")

// commands matches, in a send's warnings, the commands for which the delivery's page has a button.
var commands = regexp.MustCompile("(run )?`baton (add|cancel)[^`]*`")

var patternFlags = strings.NewReplacer("; --no-exclude sends every file", "", "your --exclude takes the place of the earlier version's", "Leave out lacks the earlier version's")

// inPageWords returns a warning as the page shows it.
func inPageWords(warning string) string {
	warning = patternFlags.Replace(warning)
	return commands.ReplaceAllStringFunc(warning, func(command string) string {
		button := "Add"
		if strings.Contains(command, "cancel") {
			button = "Cancel delivery"
		}
		if strings.HasPrefix(command, "run ") {
			return "choose " + button + " on its page"
		}
		return button + " on its page"
	})
}

// withoutUpdate drops from a hint the step that the page can't take.
var withoutUpdate = strings.NewReplacer("; or "+chain.MovedHint, "", "; or "+transport.GatewaysHint, "")

func problemOf(err error) *problem {
	hint := withoutUpdate.Replace(fault.Hint(err))
	p := &problem{Error: network.Redact(err.Error()), Hint: network.Redact(rerun.Replace(hint)), Outage: errors.As(err, new(outage))}
	if p.aboutProxy() || p.aboutLink(err) || p.aboutFolder(err) || p.aboutSend(err) {
		return p
	} else if errors.Is(err, errLeftover) {
		p.Remedy = abandon
	}
	for _, known := range advice {
		if strings.Contains(p.Hint, known.names) {
			p.Hint, p.Remedy = known.hint, known.remedy
			break
		}
	}
	return p
}

// aboutProxy reports whether p's hint concerns a proxy, and if so rewrites it for the page. A proxy's refusal does
// not count as an outage of the network.
func (p *problem) aboutProxy() bool {
	switch {
	case strings.Contains(p.Hint, transport.LoginForm):
		p.Hint, p.Remedy, p.Outage = "Enter the user name and password that you use for your office's proxy.", "proxy", false
	case strings.Contains(p.Hint, "HTTPS_PROXY"):
		p.Hint, p.Remedy = "Check this computer's connection. If your office has a proxy, enter its address.", "proxy"
	case p.Hint == transport.WidenHint:
		p.Hint, p.Outage = "Use another connection, or have the sender allow a gateway's region or volunteer on the delivery's page. Then try again.", false
	case strings.HasPrefix(p.Hint, "ask whoever runs the proxy"), p.Hint == transport.NewLinkHint:
		p.Outage = false
	default:
		return false
	}
	return true
}

// aboutSend reports whether err refuses a send because of an earlier delivery, and if so gives p the next step.
func (p *problem) aboutSend(err error) bool {
	differs, isDiffers := errors.AsType[*baton.DiffersError](err)
	refusal, isRevoked := errors.AsType[*baton.RevokedError](err)
	switch {
	case errors.As(err, new(needsNewUpload)):
		p.Remedy = discard
	case errors.As(err, new(cannotGoOn)):
		p.Error = "this send can't go on with its delivery: the files have changed, or it has ended"
		p.Hint, p.Remedy = "Choose Edit, check the recipients, and send it anew.", restart
	case errors.As(err, new(*baton.NewPathsError)):
		p.Hint = "Choose Edit, which shows them and asks whether to send them."
	case isRevoked:
		p.Error, p.Hint = refusal.Error(), "Nothing was sent. Under Edit, leave them out. If you do mean them, choose Send after all."
		p.Remedy, p.Other = despiteRevocation, refusal.Delivery.String()
		p.refused = houses{People: textOf(refusal.People), Links: refusal.Links}
	case isDiffers:
		p.Error = "you have already sent these files to these people, with another title, note or terms"
		p.Hint = "That delivery stays as it is, and its page can change its terms. Or make a second one beside it."
		p.Remedy, p.Other = second, differs.Delivery.String()
	default:
		return false
	}
	return true
}
