// Package account is a user's view of the network: the deliveries that concern the user, and what their records
// say. The public package is built on it. Its calls wait out temporary trouble until their context ends.
package account

import (
	"context"
	"strings"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/home"
	"baton/internal/home/label"
	"baton/internal/home/shelf"
	"baton/internal/remote/follow"
	"baton/internal/remote/quorum"
	"baton/internal/role/recipient"
	"baton/internal/role/sender"
	"baton/internal/system/progress"
)

// An Account acts as one user, for one piece of work.
type Account struct {
	Home     *home.Home
	Client   *transport.Client
	Records  *quorum.Client
	Progress *progress.Tracker

	clock    *follow.Clock
	ahead    ahead
	outcome  sender.Outcome
	borrowed bool // its connections are another account's
}

// New returns the account of h's user. It counts its bytes on link and reports
// to tracker. The caller closes it.
func New(h *home.Home, link *transport.Line, tracker *progress.Tracker) *Account {
	client := transport.NewUserClient(h.Key, link, h.Network)
	return &Account{Home: h, Client: client, Records: shelf.Records(h, client), Progress: tracker, clock: &follow.Clock{Network: h.Network, Client: client}}
}

// Reporting returns an account that shares a's connections and reports to tracker.
func (a *Account) Reporting(tracker *progress.Tracker) *Account {
	return &Account{Home: a.Home, Client: a.Client, Records: a.Records, Progress: tracker, clock: a.clock, borrowed: true}
}

// Close ends the account's work, and drops the connections that are its own.
func (a *Account) Close() {
	if a.ahead.close(); !a.borrowed {
		a.Client.Shut()
	}
}

// Find returns the delivery that text names: its id, its root, or a unique
// start of either. A link that the user has used will do too.
func (a *Account) Find(ctx context.Context, text string) (delivery.ID, error) {
	found, err := a.find(ctx, text, nil)
	if err != nil {
		return delivery.ID{}, err
	}
	return found.ID, nil
}

func (a *Account) find(ctx context.Context, text string, seen chan<- quorum.SingleNodeRead) (*record.Record, error) {
	if link, err := network.ParseDeliveryLink(text); err == nil {
		text = link.Delivery.String()
	}
	prefix := strings.ToLower(strings.TrimSpace(text))
	if prefix == "" {
		return nil, fault.Usage.Errorf("the delivery's id is empty")
	}
	if len(prefix) > 2*digest.Size || strings.Trim(prefix, "0123456789abcdef") != "" {
		return nil, withListHint(fault.NotFound.Errorf("no such delivery: an id or a root is at most %d hex digits", 2*digest.Size))
	}
	a.Progress.Phase("finding the delivery", 0)
	var began time.Time
	found, err := progress.Await(ctx, a.Progress, func() (*record.Record, error) {
		began = time.Now()
		return a.Records.ResolveShowing(ctx, prefix, seen)
	})
	if err != nil {
		return nil, withListHint(err)
	}
	a.ahead.keep(found, time.Since(began)/quorum.ColdCallTrips)
	return found, nil
}

func withListHint(err error) error {
	if fault.NotFound.Has(err) {
		return fault.WithHint(err, "`baton inbox` and `baton sent` list your deliveries")
	}
	return err
}

// Read returns a delivery's record. If node is an address, it is the record as
// that record node returns it.
func (a *Account) Read(ctx context.Context, id delivery.ID, node string) (*record.Record, error) {
	return progress.Await(ctx, a.Progress, func() (*record.Record, error) {
		if node != "" {
			return a.Records.ReadVia(ctx, node, id)
		}
		return a.Records.Read(ctx, id)
	})
}

// Prove returns a delivery's record with its proof.
func (a *Account) Prove(ctx context.Context, id delivery.ID) (*record.Record, error) {
	return progress.Await(ctx, a.Progress, func() (*record.Record, error) { return a.Records.Prove(ctx, id) })
}

// KeepLabel notes what a delivery is called, for the user's own lists.
func (a *Account) KeepLabel(id delivery.ID, written label.Label) {
	if label.Of(a.Home, id) == written {
		return
	}
	if err := label.Keep(a.Home, id, written); err != nil {
		a.Progress.Warn("the title is not kept for your own lists: " + err.Error())
	}
}

// Editor returns what changes this user's deliveries.
func (a *Account) Editor() sender.Editor {
	return sender.Editor{Home: a.Home, Client: a.Client, Records: a.Records, Progress: a.Progress, Outcome: &a.outcome}
}

// Receiving returns the options with which package recipient works on a
// delivery as this user. The first call hands over what was fetched ahead.
func (a *Account) Receiving(id delivery.ID) recipient.Options {
	options := recipient.Options{Home: a.Home, Client: a.Client, Progress: a.Progress, Delivery: id, Records: a.Records}
	options.Record, options.RoundTrip = a.ahead.takeRecord(id)
	options.SingleNodeRead, a.ahead.singleRead = a.ahead.singleRead, nil
	options.Roster = a.ahead.takeRoster()
	return options
}
