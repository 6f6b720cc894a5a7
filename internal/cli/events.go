package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/units"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/mech/notify"
	"baton/internal/role/account"
	"baton/internal/role/watch"
)

// hookFlags are the flags that say who is told of events.
type hookFlags struct{ program, webhook string }

func (f *hookFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.program, "exec", "", "run `PROGRAM` on each event, which it gets as JSON on standard input")
	cmd.Flags().StringVar(&f.webhook, "webhook", "", "post each event as JSON to `URL`, and retry until it is taken")
}

func (f *hookFlags) hooks(cmd *cobra.Command) (hooks []notify.Hook, err error) {
	if cmd.Flags().Changed("exec") {
		hook, err := notify.Command(f.program, cmd.ErrOrStderr())
		if err != nil {
			return nil, err
		}
		hooks = append(hooks, hook)
	}
	if cmd.Flags().Changed("webhook") {
		hook, err := notify.Webhook(f.webhook)
		if err != nil {
			return nil, err
		}
		hooks = append(hooks, hook)
	}
	return hooks, nil
}

// openOutbox opens the outbox of the work that kind and subject name.
func openOutbox(ctx context.Context, user *account.Account, kind, subject string, hooks []notify.Hook) (*notify.Outbox, error) {
	dir, err := user.Home.WorkDir(kind, digest.Sum("outbox", []byte(subject)).String())
	if err != nil {
		return nil, err
	}
	return notify.Open(ctx, dir, "baton "+kind, user.Progress, hooks...)
}

// An event is the form in which people, commands and webhooks get one.
type event struct {
	Event    account.EventKind `json:"event"`
	ID       string            `json:"id"`
	Time     time.Time         `json:"time"` // when it was noticed
	Text     string            `json:"text"` // holds nothing that another user wrote
	Delivery delivery.ID       `json:"delivery"`
	Root     string            `json:"root"`
	From     identity.ID       `json:"from"`
	FromName string            `json:"from_name,omitempty"`
	Bytes    int64             `json:"bytes"`

	Recipient *account.Recipient `json:"recipient,omitempty"`
	*output.Path
	Title    string `json:"title,omitempty"`
	HashList string `json:"mhl,omitempty"`
	Error    string `json:"error,omitempty"`
	Code     int    `json:"code,omitempty"`
}

func newEvent(e watch.Event) event {
	s := e.Status
	shown := event{
		Event: e.Kind, ID: e.ID(), Time: time.Now().UTC().Truncate(time.Millisecond),
		Delivery: s.Delivery, Root: s.Root, From: s.From, FromName: s.FromName, Bytes: s.Bytes,
		Recipient: e.About, Title: e.Title, HashList: e.HashList,
	}
	shown.Text = fmt.Sprintf("%s: delivery %s, %s from %s", e.Kind, s.Delivery.Short(), units.Size(s.Bytes), who(s.FromName, s.From.String()))
	if e.About != nil {
		shown.Text = fmt.Sprintf("%s: %s, delivery %s", e.Kind, who(e.About.Name, e.About.ID.String()), s.Delivery.Short())
	}
	if e.Path != "" {
		shown.Path = new(output.NewPath(e.Path))
	}
	if e.Err != nil {
		shown.Error, shown.Code = e.Err.Error(), int(fault.ClassOf(e.Err))
	}
	return shown
}

func (e event) line() string {
	line := when(e.Time) + "  " + e.Text
	if e.Path != nil {
		line += ": " + e.Shown()
	} else if e.Error != "" {
		line += ": " + e.Error
	}
	return line
}

// post queues an event for the hooks, and returns it.
func post(outbox *notify.Outbox, e watch.Event) (event, error) {
	shown := newEvent(e)
	var body bytes.Buffer
	if err := (output.Printer{Out: &body, JSON: true}).Result("event", shown, ""); err != nil {
		return shown, err
	}
	var recipient string
	if e.About != nil {
		recipient = who(e.About.Name, e.About.ID.String())
	}
	variables := []string{
		"EVENT=" + string(e.Kind), "EVENT_ID=" + shown.ID, "DELIVERY=" + shown.Delivery.String(),
		"FROM=" + who(shown.FromName, shown.From.String()), "RECIPIENT=" + recipient,
		"PATH=" + e.Path, "TITLE=" + printable.Text(e.Title), "MHL=" + e.HashList,
	}
	m := notify.Message{ID: shown.ID, Body: body.Bytes()}
	for _, variable := range variables {
		m.Env = append(m.Env, []byte("BATON_"+variable))
	}
	return shown, outbox.Post(m)
}

// awaitDelivered is `status --wait`. It returns only when hooks have been told
// all, also of a delivery that ended badly.
func awaitDelivered(ctx context.Context, user *account.Account, id delivery.ID, node string, hooks []notify.Hook, subject string) (account.Status, error) {
	if len(hooks) == 0 {
		return user.AwaitDelivered(ctx, id, node, func(account.Status) error { return nil })
	}
	outbox, err := openOutbox(ctx, user, "status", id.String()+subject, hooks)
	if err != nil {
		return account.Status{}, err
	}
	defer outbox.Close()
	status, err := user.AwaitDelivered(ctx, id, node, func(s account.Status) error {
		for _, e := range s.Events() {
			if outbox.Posted(e.ID()) {
				continue
			} else if _, err := post(outbox, watch.Event{Event: e}); err != nil {
				return err
			}
		}
		return nil
	})
	if ctx.Err() == nil {
		user.Progress.Phase("telling of the last events", 0)
	}
	return status, cmp.Or(outbox.Drain(ctx), err, outbox.Failure())
}
