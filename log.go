package baton

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/fault"
	"baton/internal/home/eventlog"
	"baton/internal/home/notify"
	"baton/internal/role/account"
	"baton/internal/role/report"
)

// What [Client.Log] lists besides the events that hooks get.
const (
	EventOffered       = EventKind(account.Offered)       // the send began
	EventAdded         = EventKind(account.Added)         // a recipient was named, at the send or later
	EventTermsChanged  = EventKind(account.TermsChanged)  // by [Client.SetTerms]
	EventWidened       = EventKind(account.Widened)       // by [Client.Widen]
	EventDeputyAdded   = EventKind(account.DeputyAdded)   // a deputy was given the delivery's keys, or was named again
	EventDeputyRemoved = EventKind(account.DeputyRemoved) // by [Client.RemoveDeputy]
	EventLinkUsed      = EventKind(account.LinkUsed)      // a link got its owner
	EventFetchedAgain  = EventKind(account.FetchedAgain)  // the latest download by a recipient who had already signed
	EventNewVersion    = EventKind(account.NewVersion)    // it was sent in the place of [LogEntry.Other]
	EventReplaced      = EventKind(account.Replaced)      // by [LogEntry.Other]
)

// A Source says what evidence there is for a log entry.
type Source string

// The sources.
const (
	SourceRecord Source = "record" // a signed statement that a quorum of record nodes has
	SourceLocal  Source = "local"  // noted by this home only
)

// A Clock says whose clock a time comes from.
type Clock string

// The clocks.
const (
	ClockRecordNodes = Clock(account.NodesClock)
	ClockSigner      = Clock(account.SignerClock)
	ClockLocal       = Clock(account.LocalClock)
	ClockUnknown     = Clock(account.NoClock) // the event happened at that time or later
)

// A LogEntry is one thing that has happened to a delivery.
type LogEntry struct {
	Time     time.Time  `json:"time"`
	Clock    Clock      `json:"clock"`
	Delivery DeliveryID `json:"delivery"`
	Title    string     `json:"title,omitempty"`
	Name     string     `json:"name,omitempty"` // of the file or folder
	Kind     EventKind  `json:"event"`
	Source   Source     `json:"source"`
	// By is the key that signed the entry or, for a local entry, noticed it. ByName is the user's name for that
	// key, and ByMember is the name in the key's invite.
	By       ID     `json:"by"`
	ByName   string `json:"by_name,omitempty"`
	ByMember string `json:"by_member,omitempty"`
	// Recipient is the entry's subject: the recipient who was added, revoked or overdue, or the deputy, or the
	// link that was used.
	Recipient       ID     `json:"recipient,omitzero"`
	RecipientName   string `json:"recipient_name,omitempty"`
	RecipientMember string `json:"recipient_member,omitempty"`
	// Other is the version that the delivery replaces, or is replaced by.
	Other DeliveryID `json:"other_version,omitzero"`
	// The terms that the entry sets. An ExpiresSeconds of 0 means never.
	ExpiresSeconds *float64 `json:"expires_seconds,omitempty"`
	KeepSeconds    *float64 `json:"keep_seconds,omitempty"`
	Holders        Holders  `json:"holders,omitzero"`
	Error          string   `json:"error,omitempty"`
	// Reason says why a receive failed, and ReasonText says that in words. Earlier versions of baton gave no reason.
	Reason     Reason `json:"reason,omitempty"`
	ReasonText string `json:"reason_text,omitempty"`

	order time.Time
}

// A Log is a history, oldest first.
type Log []LogEntry

// LogOptions configure [Client.Log]. All fields are optional.
type LogOptions struct {
	Delivery string    // "" means every delivery that the user sent or is named in
	Since    time.Time // leaves out what is earlier
	// MaxAge leaves out what is older, by the record nodes' clocks. It replaces Since.
	MaxAge *time.Duration
}

// Log returns every send, edit, key collection and receipt in the signed records, and what else this home's
// watches have noticed. A recipient sees nothing of the other recipients.
func (c *Client) Log(ctx context.Context, o LogOptions) (Log, error) {
	if o.Delivery != "" {
		return on(ctx, c, o.Delivery, func(user *account.Account, id deliveryID) (Log, error) {
			return c.log(ctx, user, []deliveryID{id}, o)
		})
	}
	return call(ctx, c.query, func(user *account.Account) (Log, error) {
		all, err := user.Deliveries(ctx)
		if err != nil {
			return nil, err
		}
		return c.log(ctx, user, each(all, func(s account.Status) deliveryID { return s.Delivery }), o)
	})
}

func (c *Client) log(ctx context.Context, user *account.Account, ids []deliveryID, o LogOptions) (Log, error) {
	since, ownSince := o.Since, o.Since
	if o.MaxAge != nil {
		since, ownSince = user.Now(ctx).Add(-*o.MaxAge), time.Now().Add(-*o.MaxAge)
	}
	signed, err := signedLog(ctx, user, ids)
	if err != nil {
		return nil, err
	}
	local, err := localLog(user)
	if err != nil {
		return nil, err
	}
	labels := make(map[DeliveryID]Label, len(ids))
	for _, id := range ids {
		labels[DeliveryID(id)] = c.Label(DeliveryID(id))
	}
	all, undated := Log{}, 0
	for _, e := range slices.Concat(signed, local) {
		if label, wanted := labels[e.Delivery]; wanted && (e.isSince(since) || e.mayHaveOwnClock() && e.isSince(ownSince)) {
			e.Title, e.Name = label.Title, label.Name
			all = append(all, e)
		} else if e.Clock == ClockUnknown {
			undated++
		}
	}
	if undated > 0 {
		user.Progress.Warn(fmt.Sprintf("edits whose time is not known are left out, and may lie in this period: %d; the whole log has them", undated))
	}
	all.replaceAfterHandoffs()
	slices.SortStableFunc(all, func(a, b LogEntry) int { return a.order.Compare(b.order) })
	return all, nil
}

func (e LogEntry) isSince(t time.Time) bool { return e.Time.After(t) || !e.order.Before(t) }

// mayHaveOwnClock reports whether this computer's clock may have dated e, and not the record nodes'.
func (e LogEntry) mayHaveOwnClock() bool { return e.Kind == EventOffered || e.Clock == ClockLocal }

// replaceAfterHandoffs keeps a replacement from being sorted before the new version's handoff. The two times come
// from different clocks.
func (l Log) replaceAfterHandoffs() {
	handedOff := map[DeliveryID]time.Time{}
	for _, e := range l {
		if e.Kind == EventHandedOff {
			handedOff[e.Delivery] = e.order
		}
	}
	for i, e := range l {
		if at := handedOff[e.Other]; e.Kind == EventReplaced && !e.order.After(at) {
			l[i].order = at.Add(time.Nanosecond)
		}
	}
}

func signedLog(ctx context.Context, user *account.Account, ids []deliveryID) (Log, error) {
	const atOnce = 8
	viewer, err := user.Viewer()
	noted, unread := eventlog.Of(user.Home).EditTimes()
	if err := cmp.Or(err, fault.Local.Wrap(unread)); err != nil {
		return nil, err
	}
	user.Progress.Phase("reading the records", 0)
	logs, historian := make([]Log, len(ids)), &account.Historian{Account: user, Viewer: viewer, Noted: noted}
	if err := historian.Recall(ctx, len(ids)); err != nil {
		return nil, err
	}
	defer historian.Keep()
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(atOnce)
	for i, id := range ids {
		reads.Go(func() error {
			actions, err := historian.History(ctx, id)
			user.Progress.Advance(0)
			logs[i] = each(actions, func(a account.Action) LogEntry { return logEntryOf(id, a) })
			return err
		})
	}
	err = reads.Wait()
	return slices.Concat(logs...), err
}

// signedKinds are the hooks' events that the log takes from the record instead.
var signedKinds = []EventKind{EventHandedOff, EventCollected, EventSigned, EventRecipientFailed, EventRevoked, EventCancelled}

func localLog(user *account.Account) (all Log, _ error) {
	err := notify.Each(eventlog.Of(user.Home), func(m notify.Message) {
		e, err := eventIn(m)
		if err != nil {
			user.Progress.Warn(fmt.Sprintf("the event %s can't be read: %s", m.ID, err))
			return
		} else if slices.Contains(signedKinds, e.Kind) {
			return
		}
		about := []Recipient{{}}
		if e.Kind == EventOverdue {
			about = e.Unsigned
		}
		for _, r := range about {
			all = append(all, LogEntry{
				Time: e.Time, order: e.Time, Clock: ClockLocal, Delivery: e.Delivery, Kind: e.Kind, Source: SourceLocal, By: ID(user.Home.ID()),
				Recipient: r.ID, RecipientName: r.Name, RecipientMember: r.Member, Error: e.Error,
			})
		}
	})
	return all, fault.Local.Wrap(err)
}

// CSV returns l as a table for spreadsheets, written as that of a [Report] is.
func (l Log) CSV() ([]byte, error) {
	seconds := func(s *float64) string {
		if s == nil {
			return ""
		}
		return strconv.FormatFloat(*s, 'f', -1, 64)
	}
	rows := [][]string{{
		"time", "clock", "title", "name", "delivery", "event", "source", "by_name", "by_member", "by",
		"recipient_name", "recipient_member", "recipient", "expires_seconds", "keep_seconds", "holders", "error", "other_version", "reason", "reason_text",
	}}
	for _, e := range l {
		var recipient, holders, other string
		if e.Other != (DeliveryID{}) {
			other = e.Other.String()
		}
		if e.Recipient != (ID{}) {
			recipient = e.Recipient.String()
		}
		if !e.Holders.IsZero() {
			holders = e.Holders.String()
		}
		rows = append(rows, []string{
			e.Time.UTC().Format(time.RFC3339), string(e.Clock), e.Title, e.Name, e.Delivery.String(), string(e.Kind), string(e.Source), e.ByName, e.ByMember, e.By.String(),
			e.RecipientName, e.RecipientMember, recipient, seconds(e.ExpiresSeconds), seconds(e.KeepSeconds), holders, e.Error, other, string(e.Reason), e.ReasonText,
		})
	}
	return report.Table(rows)
}
