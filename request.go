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

// The defaults of an upload link.
const (
	DefaultRequestExpires = 14 * 24 * time.Hour
	DefaultRequestHold    = 30 * 24 * time.Hour
)

// RequestOptions describe an upload link. Only Name and MaxBytes are needed.
type RequestOptions struct {
	Name     string        // the user's name for whoever is to send
	MaxBytes int64         // the largest total size of the files
	Expires  time.Duration // the time within which an upload must begin; 0 is [DefaultRequestExpires]
	Team     []string      // contacts, ids and @groups who get the delivery too; any one signs for all

	Copies  int           // 0 is [DefaultCopies]
	Holders Holders       // the only relays that may hold the delivery; zero is any
	Hold    time.Duration // from the handoff until the data is deleted; 0 is [DefaultRequestHold]
}

// A RequestState is the state of an upload link.
type RequestState string

// The states of an upload link.
const (
	RequestOpen    RequestState = "open"
	RequestInUse   RequestState = "in_use" // a home owns it, and has handed nothing off
	RequestSpent   RequestState = "spent"
	RequestRevoked RequestState = "revoked"
	RequestLapsed  RequestState = "lapsed"
)

// A Request is an upload link. With it, someone who has not joined the network sends a member one delivery, on
// that member's quota. Whoever uses the link first owns it, so its secret is left out when it is printed or
// logged. Its JSON form includes the secret.
type Request struct {
	ID    string       `json:"id"`
	Name  string       `json:"name"`
	State RequestState `json:"state"`

	To       ID        `json:"to"`                  // the member who made the link
	ToMember string    `json:"to_member,omitempty"` // the name under which the network admitted that member
	Team     []ID      `json:"team,omitempty"`
	MaxBytes int64     `json:"max_bytes"`
	Lapses   time.Time `json:"lapses"`
	Copies   int       `json:"copies"`

	Owner    ID         `json:"owner,omitzero"`    // the home that has used it
	Delivery DeliveryID `json:"delivery,omitzero"` // set once the link is spent
	// Closing says that the link was revoked during a handoff, which may still go through.
	Closing bool `json:"closing,omitempty"`

	// Secret and Message are set only for the link's maker, and only while the link is open. Message is a text to
	// forward, which ends with the link.
	Secret  string `json:"link,omitempty"`
	Message string `json:"message,omitempty"`
}

func (r Request) String() string { return "the upload link for " + r.Name }

// LogValue implements [slog.LogValuer].
func (r Request) LogValue() slog.Value { return slog.StringValue(r.String()) }

// GoString implements [fmt.GoStringer].
func (r Request) GoString() string { return r.String() }

// Requests is a list of upload links that can be logged without their secrets.
type Requests []Request

// LogValue implements [slog.LogValuer].
func (all Requests) LogValue() slog.Value { return slog.AnyValue(each(all, Request.String)) }

// An Origin names the upload link by which a delivery came. The delivery's sender is the home that owned the link.
type Origin struct {
	ID   string `json:"id"`   // of the [Request]
	Name string `json:"name"` // chosen by the link's maker; the network does not vouch for it
	By   ID     `json:"by"`
}

func originOf(o account.Origin) Origin { return Origin{o.ID, o.Name, ID(o.By)} }

// IsUploadLink reports whether text holds a complete upload link. [IsLink] is also true of upload links.
func IsUploadLink(text string) bool { return network.IsUploadLink(text) }

// Request makes an upload link, for [SendOptions].Request. If it is called again while that link is still valid,
// it returns the same link, or fails with [ErrUsage] if the options differ.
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
func (c *Client) Requests(ctx context.Context) (Requests, error) {
	all, err := call(ctx, c.query, func(user *account.Account) ([]account.Request, error) { return user.Requests(ctx) })
	return each(all, requestOf), err
}

// RevokeRequest revokes the upload link with the given name, and ends any upload through it. It fails if the link
// is spent. If an upload has just reached its handoff, the handoff may still succeed, and the [Observer] gets a
// warning.
func (c *Client) RevokeRequest(ctx context.Context, name string) (Request, error) {
	return c.aboutRequest(ctx, func(user *account.Account) (account.Request, error) { return user.RevokeRequest(ctx, name) })
}

// LookAtRequest describes an upload link without using it. It fails with [ErrNotFound] if the link belongs to
// another home, is revoked or has lapsed. The link's maker and its owner can see it in any state.
func (c *Client) LookAtRequest(ctx context.Context, link string) (Request, error) {
	return c.aboutRequest(ctx, func(user *account.Account) (account.Request, error) {
		parsed, err := network.ParseUploadLink(link)
		if err != nil {
			return account.Request{}, err
		}
		return user.ShowRequest(ctx, parsed)
	})
}

// UseRequest makes the user the owner of o's upload link, and uploads nothing. It fails if the link does not allow
// o's files. Once it succeeds, nobody else can use the link. [Client.Send] does this by itself.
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
