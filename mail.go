package baton

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/home/notify"
)

// Mail is a hook that sends a plain mail for each event. The zero value sends none.
type Mail struct {
	To   []string
	From string // "" means the first address in To
	// Server is smtp://[USER@]HOST[:PORT], which must offer STARTTLS unless it is on this machine, or smtps:// likewise.
	Server   string
	Password string      // of USER
	Events   []EventKind // the kinds of events to mail; empty means all
	// CurrentPassword, if not nil, is asked before each mail, so that the password can change. "" stands for Password.
	CurrentPassword func() string
}

// The events of each command.
var (
	waitEvents = []EventKind{
		EventHandedOff, EventCollected, EventSigned, EventRecipientFailed, EventRevoked, EventDelivered, EventCancelled, EventExpired,
		EventSafe, EventShort, EventEndangered, EventLost, EventUnknown,
	}
	troubleEvents  = []EventKind{EventBlocked, EventUnblocked, EventHookLate, EventHookFailed}
	sentEvents     = slices.Concat(waitEvents, []EventKind{EventOverdue}, troubleEvents)
	receiveEvents  = slices.Concat([]EventKind{EventArrived, EventUntrusted, EventReceived, EventFailed, EventEnded}, troubleEvents)
	autosendEvents = slices.Concat([]EventKind{EventHandedOff, EventFailed, EventWaiting, EventHeld}, troubleEvents)
)

func (m Mail) isSet() bool { return len(m.To)+len(m.Events) > 0 || m.From+m.Server+m.Password != "" }

// key identifies a mail hook. It returns "" if there is no mail hook.
func (m Mail) key() string { return strings.Join(slices.Sorted(slices.Values(m.To)), ",") }

func (m Mail) hook(possible []EventKind) (notify.Hook, error) {
	for _, kind := range m.Events {
		if !slices.Contains(possible, kind) {
			return nil, fault.WithHint(fault.Usage.Errorf("this command has no event %q to mail", kind), "its events are "+strings.Trim(fmt.Sprint(possible), "[]"))
		}
	}
	return notify.Mail(notify.MailOptions{To: m.To, From: m.From, Server: m.Server, Password: m.Password, CurrentPassword: m.CurrentPassword, Compose: m.compose})
}

func (m Mail) compose(message notify.Message) (subject, text string, _ error) {
	e, err := eventIn(message)
	if err != nil || len(m.Events) > 0 && !slices.Contains(m.Events, e.Kind) {
		return "", "", err
	}
	people, heading := e.Unsigned, printable.Text(cmp.Or(e.Title, e.Name))
	if e.Recipient != nil {
		people = []Recipient{*e.Recipient}
	}
	var body strings.Builder
	field := func(name, value string) {
		if value != "" {
			fmt.Fprintf(&body, "%-11s%s\n", name+":", value)
		}
	}
	if subject = "baton: " + string(e.Kind); e.Delivery != (DeliveryID{}) {
		subject += fmt.Sprintf(": %.100s", cmp.Or(heading, "delivery "+e.Delivery.Short()))
		field("Title", heading)
		field("From", e.sender())
		field("Size", e.sizeText())
		field("Delivery", e.Delivery.String())
	} else if heading != "" {
		subject += fmt.Sprintf(": %.100s", heading)
	}
	if len(people) > 0 {
		subject += " (" + Names(people) + ")"
	}
	for _, r := range people {
		field("Recipient", fmt.Sprintf("%s (%s)", r.Called(), r.Standing))
	}
	field("Path", printable.Text(e.Path))
	field("Error", e.Error)
	field("Hint", e.Hint)
	field("Noticed", e.Time.Local().Format(time.RFC1123))
	return subject, e.Text + "\n\n" + body.String(), nil
}
