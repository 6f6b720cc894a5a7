package baton

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/dustin/go-humanize"

	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/printable"
	"baton/internal/core/roster"
	"baton/internal/core/statement"
	"baton/internal/files/tree"
	"baton/internal/role/account"
	"baton/internal/role/sender"
)

// What an upload link has unless it is told otherwise.
const (
	DefaultRequestExpires = 14 * 24 * time.Hour
	DefaultRequestHold    = 30 * 24 * time.Hour
)

// RequestOptions describe an upload link. Only Name and MaxBytes are needed.
type RequestOptions struct {
	Name     string        // the user's for the house that is to send
	MaxBytes int64         // of the files
	Expires  time.Duration // until no upload may begin; 0 is [DefaultRequestExpires]
	Team     []string      // contacts, ids and @groups who get the delivery too; any one signs for all

	Copies  int           // 0 is [DefaultCopies]
	Holders Holders       // the only relays that may hold the delivery; zero is any
	Hold    time.Duration // from the handoff until the data is deleted; 0 is [DefaultRequestHold]
}

// A RequestState is where an upload link stands.
type RequestState string

// The states of an upload link.
const (
	RequestOpen    RequestState = "open"
	RequestInUse   RequestState = "in_use" // a home owns it, and has handed nothing off
	RequestSpent   RequestState = "spent"
	RequestRevoked RequestState = "revoked"
	RequestLapsed  RequestState = "lapsed"
)

// A Request is an upload link, with which someone who has not joined sends a member one delivery, on that
// member's quota. Whoever uses it first owns it, so it prints and logs without its secret. JSON has that.
type Request struct {
	ID    string       `json:"id"`
	Name  string       `json:"name"`
	State RequestState `json:"state"`

	To       ID        `json:"to"`                  // who made it
	ToMember string    `json:"to_member,omitempty"` // the name under which the network admitted her
	Team     []ID      `json:"team,omitempty"`
	MaxBytes int64     `json:"max_bytes"`
	Lapses   time.Time `json:"lapses"`
	Copies   int       `json:"copies"`

	Owner    ID         `json:"owner,omitzero"`    // the home that has used it
	Delivery DeliveryID `json:"delivery,omitzero"` // once it is spent
	// Closing says that it was revoked during a handoff, which may still go through.
	Closing bool `json:"closing,omitempty"`

	// Only its maker gets these, and only while it is open. Message is a text to forward, which ends with the link.
	Secret  string `json:"link,omitempty"`
	Message string `json:"message,omitempty"`
}

func (r Request) String() string { return "the upload link for " + r.Name }

// LogValue implements [slog.LogValuer].
func (r Request) LogValue() slog.Value { return slog.StringValue(r.String()) }

// An Origin names the upload link by which a delivery came. The delivery's sender is the home that owned the link.
type Origin struct {
	ID   string `json:"id"`   // of the [Request]
	Name string `json:"name"` // its maker's own word, which the network does not vouch for
	By   ID     `json:"by"`
}

func originOf(o account.Origin) Origin { return Origin{o.ID, o.Name, ID(o.By)} }

// IsUploadLink reports whether text holds a whole upload link. [IsLink] is true of one too.
func IsUploadLink(text string) bool { return network.IsUploadLink(text) }

// Request makes an upload link, for [SendOptions].Request. Called again while that stands, it
// returns the same link, or fails with [ErrUsage] if the terms differ.
func (c *Client) Request(ctx context.Context, o RequestOptions) (Request, error) {
	return c.aboutRequest(ctx, func(user *account.Account) (account.Request, error) {
		team, err := user.Home.People(o.Team)
		if err != nil {
			return account.Request{}, err
		}
		return user.Request(ctx, o.Name, statement.Request{
			MaxBytes: o.MaxBytes, Lapse: cmp.Or(o.Expires, DefaultRequestExpires), Team: team,
			Copies: cmp.Or(o.Copies, DefaultCopies), Expires: cmp.Or(o.Hold, DefaultRequestHold), Keep: DefaultKeep, Holders: roster.Filter(o.Holders),
		})
	})
}

// Requests returns the user's upload links, oldest first, until 90 days after they lapse.
func (c *Client) Requests(ctx context.Context) ([]Request, error) {
	all, err := call(ctx, c.query, func(user *account.Account) ([]account.Request, error) { return user.Requests(ctx) })
	return each(all, requestOf), err
}

// RevokeRequest ends the upload link of a name, and any upload by it. It fails if the link is spent.
// If an upload is just at its handoff, which may then still go through, it gives an [Observer] a warning.
func (c *Client) RevokeRequest(ctx context.Context, name string) (Request, error) {
	return c.aboutRequest(ctx, func(user *account.Account) (account.Request, error) { return user.RevokeRequest(ctx, name) })
}

// LookAtRequest shows an upload link, and does not use it. It fails with [ErrNotFound] once that is
// another home's, is revoked or has lapsed. Its maker and its owner see it in any state.
func (c *Client) LookAtRequest(ctx context.Context, link string) (Request, error) {
	return c.aboutRequest(ctx, func(user *account.Account) (account.Request, error) {
		parsed, err := network.ParseUploadLink(link)
		if err != nil {
			return account.Request{}, err
		}
		return user.ShowRequest(ctx, parsed)
	})
}

// UseRequest makes the user the owner of o's upload link, unless the files are unfit for it, and uploads
// nothing. The link is then of no use to anyone else. [Client.Send] does this by itself.
func (c *Client) UseRequest(ctx context.Context, o SendOptions) error {
	_, err := call(ctx, c.query, func(user *account.Account) (none struct{}, _ error) {
		if o.Request == "" {
			return none, fault.Usage.Errorf("no upload link is given")
		}
		options, err := o.addressed(ctx, user)
		if err != nil {
			return none, err
		}
		options.Home, options.Client, options.Progress = user.Home, user.Client, user.Progress
		return tree.Abandonable(ctx, user.Progress, o.place(), func() (struct{}, error) { return none, sender.TakeLink(ctx, options) })
	})
	return err
}

func (c *Client) aboutRequest(ctx context.Context, work func(*account.Account) (account.Request, error)) (Request, error) {
	r, err := call(ctx, c.query, work)
	if err != nil {
		return Request{}, err
	}
	return requestOf(r), nil
}

func requestOf(r account.Request) Request {
	terms := r.Filing.Terms()
	shown := Request{
		ID: terms.ID.String(), Name: r.Filing.Name.Text, State: RequestState(r.State),
		To: ID(terms.By), ToMember: r.Filing.Member.Name.Text, Team: each(terms.Team, idOf), MaxBytes: terms.MaxBytes, Lapses: terms.Lapses(), Copies: terms.Copies,
		Owner: ID(r.Filing.Owner()), Delivery: DeliveryID(r.Spent), Closing: r.Closing && r.State == account.RequestRevoked, Secret: r.Secret,
	}
	if r.Secret != "" {
		shown.Message = fmt.Sprintf(`%s asks you to send up to %s through baton, which delivers large files. You need no account.

%s
   Paste this whole message there, under "Send by link" if it has a menu, and choose your files.
   Or save this message as a FILE, and run "baton send FOLDER --request FILE".

The link is good for one delivery, from the first computer that uses it, so keep it private.
%s
%s`, printable.Text(cmp.Or(shown.ToMember, "Someone")), humanize.Bytes(uint64(shown.MaxBytes)), firstSteps(r.ProgramURL), deadline(shown.Lapses), r.Secret)
	}
	return shown
}
