package baton

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"time"

	"github.com/dustin/go-humanize"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/home/eventlog"
	"baton/internal/home/notify"
	"baton/internal/role/account"
	"baton/internal/role/watch"
)

// An EventKind says what has happened to a delivery.
type EventKind string

// The events that [Client.Watch] reports.
const (
	EventArrived   = EventKind(watch.Arrived)   // from a trusted sender, and ready to fetch
	EventUntrusted = EventKind(watch.Untrusted) // from anyone else, and left alone
	EventReceived  = EventKind(watch.Received)  // verified, and the receipt is on record
	EventFailed    = EventKind(watch.Failed)    // the first try that failed
	EventEnded     = EventKind(watch.Ended)     // it can't be received any more; Error says why
	EventBlocked   = EventKind(watch.Blocked)   // the watch itself can't work; this event and the next name no delivery
	EventUnblocked = EventKind(watch.Unblocked)
)

// The events that [Client.Watch] sends to the other hooks when one hook has trouble with an event.
const (
	EventHookLate   EventKind = "hook_late"   // the hook has kept later events waiting for a minute
	EventHookFailed EventKind = "hook_failed" // the hook failed, or has run for an hour
)

// EventOverdue names the recipients that have not signed in time. Only [Client.WatchSent] reports it.
const EventOverdue = EventKind(account.Overdue)

// The events that [Client.Wait] and [Client.WatchSent] report.
const (
	EventHandedOff       = EventKind(account.HandedOff)
	EventCollected       = EventKind(account.Collected) // this and the next three are about one recipient
	EventSigned          = EventKind(account.Signed)
	EventRecipientFailed = EventKind(account.RecipientFailed)
	EventRevoked         = EventKind(account.Revoked)
	EventDelivered       = EventKind(account.Delivered)
	EventCancelled       = EventKind(account.Cancelled)
	EventExpired         = EventKind(account.Expired)
)

// The events that [Client.Wait] and [Client.WatchSent] report when a delivery's [Verdict] changes.
const (
	EventSafe       = EventKind(Safe) // the delivery is safe again
	EventShort      = EventKind(Short)
	EventEndangered = EventKind(Endangered)
	EventLost       = EventKind(Lost)
	EventUnknown    = EventKind(Unknown)
)

// An Event is one thing that has happened to a delivery.
type Event struct {
	Kind     EventKind  `json:"event"`
	ID       string     `json:"id"`   // stays the same if the event is repeated
	Time     time.Time  `json:"time"` // when it was noticed
	Text     string     `json:"text"` // one line, with nothing that another user wrote
	Delivery DeliveryID `json:"delivery,omitzero"`
	Root     string     `json:"root"`
	From     ID         `json:"from,omitzero"`
	FromName string     `json:"from_name,omitempty"`
	Request  Origin     `json:"request,omitzero"` // the upload link through which the delivery came
	Bytes    int64      `json:"bytes"`
	Custody  Verdict    `json:"custody,omitempty"` // the latest verdict, for [Client.Wait]
	Lineage

	Recipient *Recipient  `json:"recipient,omitempty"`
	Unsigned  []Recipient `json:"unsigned,omitempty"` // the recipients that are overdue
	Path      string      `json:"-"`                  // where the received package or the card is
	Title     string      `json:"title,omitempty"`
	Name      string      `json:"name,omitempty"` // of the file or folder; like Title, only if this home knows it
	Ref       string      `json:"ref,omitempty"`  // see [SendOptions.Ref]
	HashList  string      `json:"mhl,omitempty"`
	Error     string      `json:"error,omitempty"`
	Code      int         `json:"code,omitempty"` // as in [Error]
	Reason    CardReason  `json:"reason,omitempty"`
	Hint      string      `json:"hint,omitempty"` // for a card, the command that lifts its hold or shows its new links
}

// An eventLine is the JSON form of an event. It encodes the path separately, since JSON can't hold every path as it is.
type eventLine struct {
	Event
	*printable.Path
	Size *int64 `json:"bytes,omitempty"` // takes the place of Bytes, so that an unknown size is left out
}

// lacksSize reports whether e is about a send that has not got far enough to tell its size.
func (e Event) lacksSize() bool { return e.Delivery != DeliveryID{} && e.Root == "" && e.Bytes == 0 }

func (e Event) sizeText() string {
	if e.lacksSize() {
		return "unknown size"
	}
	return humanize.Bytes(uint64(e.Bytes))
}

// JSON returns e as commands and webhooks get it: one line.
func (e Event) JSON() ([]byte, error) {
	line := eventLine{Event: e}
	if !e.lacksSize() {
		line.Size = &e.Bytes
	}
	if e.Path != "" {
		line.Path = new(printable.NewPath(e.Path))
	}
	return printable.JSONLine("event", line)
}

func (c *Client) newEvent(e watch.Event) Event {
	s := statusOf(e.Status)
	label := c.Label(s.Delivery)
	shown := Event{
		Kind: EventKind(e.Kind), ID: e.ID(), Time: noticed(),
		Delivery: s.Delivery, Root: s.Root, From: s.From, FromName: s.FromName, Request: s.Request, Bytes: s.Bytes, Custody: s.Custody, Lineage: s.Lineage,
		Recipient: optional(e.About, recipientOf), Unsigned: each(e.Late, recipientOf),
		Path: e.Path, Title: cmp.Or(e.Title, label.Title), Name: label.Name, HashList: e.HashList, Ref: account.RefOf(c.home, e.Status.Delivery),
	}
	shown.Text = fmt.Sprintf("%s: delivery %s, %s from %s", e.Kind, s.Delivery.Short(), shown.sizeText(), shown.sender())
	if e.About != nil {
		shown.Text = fmt.Sprintf("%s: %s, delivery %s", e.Kind, c.recipientIn(shown), s.Delivery.Short())
	}
	if e.About != nil && e.About.Team != nil && shown.Kind != EventRevoked {
		shown.Text += ", by " + e.About.ID.String()
	} else if e.OfMember() {
		shown.Text += ", only its signer " + e.About.ID.String()
	}
	if e.About != nil && e.About.Browser && shown.Kind == EventSigned {
		shown.Text += ", in a browser"
	}
	if shown.Kind == EventRecipientFailed && e.About != nil && e.About.Reason != "" {
		shown.Text += ": " + e.About.ReasonText
	}
	if len(e.Late) > 0 {
		names := each(shown.Unsigned, func(r Recipient) string { return c.ownName(s.From, r) })
		shown.Text = fmt.Sprintf("%s: %s, delivery %s", e.Kind, firstFew(names), s.Delivery.Short())
	}
	if shown.Kind == EventLost || shown.Kind == EventEndangered {
		shown.Text += "; whoever has the files can run `baton heal " + s.Delivery.Short() + " PATH`"
	}
	if s.Delivery == (DeliveryID{}) {
		shown.Text = fmt.Sprintf("%s: the watch", e.Kind)
	}
	if e.Err != nil {
		shown.Error, shown.Code = e.Err.Error(), int(fault.ClassOf(e.Err))
	}
	return shown
}

func (e Event) sender() string { return printable.Text(cmp.Or(e.FromName, e.From.String())) }

// recipientIn is [Client.ownName] for the recipient that e is about, or "".
func (c *Client) recipientIn(e Event) string {
	if e.Recipient == nil {
		return ""
	}
	return c.ownName(e.From, *e.Recipient)
}

// ownName returns the user's own name for a recipient of sender's, or else its id. The result holds no text that
// another user wrote: a link or a team has its name only for the user who added it.
func (c *Client) ownName(sender ID, r Recipient) string {
	if (r.Link || r.Team != nil) && identity.ID(cmp.Or(r.AddedBy.ID, sender)) != c.home.ID() {
		contacts, _ := c.home.Contacts() // the id will do
		r.Name = contacts.NameOf(identity.ID(r.ID))
	}
	return printable.Text(cmp.Or(r.Name, r.ID.String()))
}

// Hooks say where events are sent. Each event is appended to a log in the home, in which each hook has a cursor.
// So a hook gets every event at least once, even across runs. Events arrive in order, except that later events
// overtake one on which the hook has failed. A slow hook delays nothing else.
type Hooks struct {
	// Func is called with each event. If it returns [ErrLater], the event is retried soon. After any other error,
	// later events go ahead, and the failed event is retried each hour and in the next run. Calls overlap only if
	// one takes over an hour.
	Func func(context.Context, Event) error
	// Exec is a program and Webhook a URL, as docs/scripting.md describes them.
	Exec, Webhook string
	Output        io.Writer // gets the program's output
	// WebhookSecret signs the posts, as the Standard Webhooks specification says. It is base64, perhaps after "whsec_".
	WebhookSecret string
	Mail          Mail
}

func (h Hooks) list(possible []EventKind) (hooks []notify.Hook, err error) {
	if h.Func != nil {
		hooks = append(hooks, funcHook(h.Func))
	}
	if h.Exec != "" {
		hook, err := notify.Command(h.Exec, h.Output)
		if err != nil {
			return nil, err
		}
		hooks = append(hooks, hook)
	}
	if h.Webhook != "" {
		hook, err := notify.Webhook(h.Webhook, h.WebhookSecret)
		if err != nil {
			return nil, err
		}
		hooks = append(hooks, hook)
	} else if h.WebhookSecret != "" {
		return nil, fault.Usage.Errorf("there is a webhook's secret, but no webhook")
	}
	if h.Mail.isSet() {
		hook, err := h.Mail.hook(possible)
		if err != nil {
			return nil, err
		}
		hooks = append(hooks, hook)
	}
	return hooks, nil
}

// program returns the absolute path of Exec, or "" if there is none.
func (h Hooks) program() string {
	path, _ := exec.LookPath(h.Exec)
	if path != "" {
		path, _ = filepath.Abs(path)
	}
	return path
}

// funcName returns a name that identifies Func, even across runs of a program. It returns "" if Func is nil.
func (h Hooks) funcName() string {
	if h.Func == nil {
		return ""
	}
	return runtime.FuncForPC(reflect.ValueOf(h.Func).Pointer()).Name()
}

type funcHook func(context.Context, Event) error

func (funcHook) Kind() string { return "function" }

func (f funcHook) Tell(ctx context.Context, m notify.Message) error {
	e, err := eventIn(m)
	if err != nil {
		return err
	}
	if err = f(ctx, e); err != nil && !fault.Later.Has(err) {
		return notify.Retryable(err)
	}
	return err
}

func eventIn(m notify.Message) (Event, error) {
	var line eventLine
	err := json.Unmarshal(m.Body, &line)
	if line.Path != nil {
		line.Event.Path = line.Exact()
	}
	if line.Size != nil {
		line.Bytes = *line.Size
	}
	return line.Event, err
}

func noticed() time.Time { return time.Now().UTC().Truncate(time.Millisecond) }

// outboxDir returns the folder for the events of the work that kind and subject name.
func outboxDir(user *account.Account, kind, subject string) (string, error) {
	return user.Home.WorkDir(kind, outboxName(subject))
}

func spellsIn(outbox string) *account.Spells {
	return account.OpenSpells(filepath.Join(outbox, "spells.1"))
}

func outboxName(subject string) string { return digest.Sum("outbox", []byte(subject)).String() }

// waitDir returns the outbox folder of a [Client.Wait]. Earlier versions derived the folder's name from Exec as
// the user typed it.
func (h Hooks) waitDir(user *account.Account, id deliveryID) (string, error) {
	subject := func(program string) string {
		return fmt.Sprintf("%s{%q %q}%s%s", id, program, h.Webhook, h.funcName(), h.Mail.key())
	}
	earlier := user.Home.WorkPath("status", outboxName(subject(h.Exec)))
	if opened, err := notify.FirstOpened(earlier); err != nil || !opened.IsZero() {
		return earlier, err
	}
	return outboxDir(user, "status", subject(h.program()))
}

// post queues an event for all hooks except the kind that aboutHook names.
func (c *Client) post(outbox *notify.Outbox, e Event, aboutHook string) error {
	m, err := c.message(e, aboutHook)
	if err == nil {
		outbox.Post(m)
	}
	return err
}

func (c *Client) message(e Event, aboutHook string) (notify.Message, error) {
	body, err := e.JSON()
	if err != nil {
		return notify.Message{}, err
	}
	m, delivery, from := notify.Message{ID: e.ID, Body: body, About: aboutHook}, "", ""
	if e.Delivery != (DeliveryID{}) {
		delivery, from = e.Delivery.String(), e.sender()
	}
	for _, variable := range []string{
		"EVENT=" + string(e.Kind), "EVENT_ID=" + e.ID, "DELIVERY=" + delivery, "FROM=" + from, "RECIPIENT=" + c.recipientIn(e),
		"PATH=" + e.Path, "TITLE=" + printable.Text(e.Title), "MHL=" + e.HashList, "REF=" + e.Ref,
	} {
		m.Env = append(m.Env, []byte("BATON_"+variable))
	}
	return m, nil
}

// WaitOptions configure [Client.Wait]. All fields are optional.
type WaitOptions struct {
	Hooks
	Node string // as for [Client.StatusAt]
}

// Wait returns a delivery's status once every recipient who is not revoked has signed. It fails with [ErrNotFound]
// if the delivery ends in another way, and it fails if a hook fails. It returns only after the hooks have got all
// events.
//
// If Wait is called again with the same hooks, it sends them only the events that they have not yet accepted. A
// Func is identified by its name in the program. Any step that a recipient takes counts as progress.
func (c *Client) Wait(ctx context.Context, delivery string, o WaitOptions) (Status, error) {
	hooks, err := o.list(waitEvents)
	if err != nil {
		return Status{}, public(err)
	}
	status, err := on(ctx, c, delivery, func(user *account.Account, id deliveryID) (account.Status, error) {
		if len(hooks) == 0 {
			return user.AwaitDelivered(ctx, id, o.Node, nil, new(account.Spells), func(account.Status) error { return nil })
		}
		dir, err := o.waitDir(user, id)
		if err != nil {
			return account.Status{}, err
		}
		outbox, err := notify.Open(ctx, eventlog.Of(user.Home), dir, "baton status", user.Progress, nil, hooks...)
		if err != nil {
			return account.Status{}, err
		}
		defer outbox.Close()
		spells := spellsIn(dir)
		spells.SkipPause()
		status, err := user.AwaitDelivered(ctx, id, o.Node, outbox.History(id.String()), spells, func(s account.Status) error {
			viewer, err := user.Viewer()
			if err != nil {
				return err
			}
			for _, e := range viewer.Events(s, outbox.History(id.String())) {
				if err := c.post(outbox, c.newEvent(watch.Event{Event: e}), ""); err != nil {
					return err
				}
			}
			return nil
		})
		if ctx.Err() == nil {
			user.Progress.Phase(tellingLast, 0)
		}
		return status, cmp.Or(outbox.Drain(ctx), err, outbox.Failure())
	})
	return statusOf(status), err
}

const tellingLast = "telling of the last events"
