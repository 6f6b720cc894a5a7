package baton

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/network"
	"baton/internal/core/phrase"
	"baton/internal/core/printable"
	"baton/internal/files/mhl"
	"baton/internal/files/tree"
	"baton/internal/home"
	"baton/internal/role/account"
	"baton/internal/role/sender"
)

// A Link lets a house that has not joined receive a delivery. Whoever uses it
// first gets the files, so it prints and logs without its secret. JSON has that.
type Link struct {
	Name   string    `json:"name"`
	Secret string    `json:"link"`
	Locked bool      `json:"passphrase,omitempty"` // it needs one
	Lapses time.Time `json:"lapses,omitzero"`      // unless it is used by then
	// Text is a message to forward: what this is, how to get the program, and the command with the link.
	Text string `json:"text"`
}

func (l Link) String() string { return "the link for " + l.Name }

// LogValue implements [slog.LogValuer].
func (l Link) LogValue() slog.Value { return slog.StringValue(l.String()) }

// DownloadVariable is the environment variable that says where a link's recipient gets the program.
const DownloadVariable = "BATON_DOWNLOAD_URL"

func (c *Client) linksOf(id DeliveryID, issued []sender.Link) (links []Link) {
	for _, link := range issued {
		links = append(links, Link{link.Name, link.Secret, link.Locked, link.Lapses, forwardText(link, c.Label(id).Heading())})
	}
	return links
}

func forwardText(link sender.Link, heading string) string {
	what := "files"
	if heading != "" && !link.Locked { // the text travels with the link, which must then tell nothing
		what = "“" + printable.Text(heading) + "”"
	}
	var text strings.Builder
	fmt.Fprintf(&text, "I have sent you %s with baton, which checks every byte and signs a receipt.\n", what)
	fmt.Fprintf(&text, "It is a single program, and needs no account. Get its latest version from %s, and run:\n\n", cmp.Or(os.Getenv(DownloadVariable), "me or your IT staff"))
	fmt.Fprintf(&text, "baton receive --out . %s\n\n", link.Secret)
	text.WriteString("To look before you sign, put `show` for `receive --out .`, or paste this message into `baton ui`.\n")
	text.WriteString("The link works on one computer only, so keep it to yourself.")
	if link.Locked {
		text.WriteString(" It asks for a passphrase, which I will give you another way.")
	}
	if !link.Lapses.IsZero() {
		text.WriteString(" Use it before " + link.Lapses.UTC().Format("2 January 2006, 15:04 MST") + ".")
	}
	return text.String()
}

// NewPassphrase returns a random passphrase for [Who].
func NewPassphrase() string { return phrase.New() }

// IsLink reports whether text is meant as a link, or to hold one, be it a whole one or not.
func IsLink(text string) bool { return network.IsDeliveryLink(text) }

// OpenLink returns the link that is somewhere in text, such as a whole mail, in a form that needs no passphrase.
// Every call that takes a link finds it in a text too, but fails with [ErrLinkLocked] if that needs one.
func OpenLink(text, passphrase string) (string, error) {
	link, err := network.OpenDeliveryLink(text, passphrase)
	if err != nil {
		return "", public(err)
	}
	return link.Secret(), nil
}

// visitTime is how long [Visit] tries to fetch a network's file.
const visitTime = 15 * time.Second

// Visit is [VisitContext] that gives up after 15 s.
func Visit(dir, link string) (*Client, error) {
	ctx, stop := Observe(context.Background(), Observer{Timeout: visitTime})
	defer stop()
	return VisitContext(ctx, dir, link)
}

// VisitContext is [Open] for one who has a link. If dir holds no home it makes a guest's,
// which can receive and sign, but not send. It does not use the link.
func VisitContext(ctx context.Context, dir, link string) (*Client, error) {
	parsed, err := network.ParseDeliveryLink(link)
	if err != nil {
		return nil, public(err)
	}
	return open(dir, func(dir string) (*home.Home, error) { return home.PeekOrVisit(ctx, dir, parsed) })
}

// A Preview is who sent a delivery, and its [Listing].
type Preview struct {
	Delivery   DeliveryID `json:"delivery"`
	From       ID         `json:"from"`
	FromName   string     `json:"from_name,omitempty"`   // the user's name for that contact
	FromMember string     `json:"from_member,omitempty"` // the name under which the network admitted the sender
	// LinkLapses is when the link can no longer be used, unless it has been by then.
	LinkLapses time.Time `json:"link_lapses,omitzero"`
	Listing    *Listing  `json:"-"`

	Replaces   DeliveryID `json:"replaces,omitzero"`
	ReplacedBy DeliveryID `json:"replaced_by,omitzero"`
	// Changes are since the latest earlier version whose files the home knows, as far as names, sizes and times show.
	Changes *Changes `json:"changes,omitempty"`
}

// Look shows a delivery, which may be given as a link, before anything is signed. It does not use
// the link, and fails with [ErrNotFound] once that is another home's, is revoked, or has lapsed.
func (c *Client) Look(ctx context.Context, delivery string) (Preview, error) {
	if IsLink(delivery) {
		return byLink(ctx, c, delivery, func(user *account.Account, link network.DeliveryLink) (Preview, error) {
			seen, err := user.Look(ctx, link)
			return previewOf(seen), err
		})
	}
	return onPackage(ctx, c, delivery, func(user *account.Account, id DeliveryID) (Preview, error) {
		seen, err := user.Preview(ctx, id)
		return previewOf(seen), err
	})
}

// UseLink makes the user the owner of a link, with no download. Its delivery is then in the inbox.
// It fails with [ErrNotFound] if another home was first, the sender has revoked it, or it has lapsed.
func (c *Client) UseLink(ctx context.Context, link string) (DeliveryID, error) {
	return byLink(ctx, c, link, func(user *account.Account, link network.DeliveryLink) (DeliveryID, error) {
		return user.UseLink(ctx, link)
	})
}

// UseLinkFor is [Client.UseLink], unless a receive with o would fail on its destination. [Client.Receive] begins so.
func (c *Client) UseLinkFor(ctx context.Context, link string, o ReceiveOptions) (DeliveryID, error) {
	ctx, stop := o.Observer.follow(ctx)
	defer stop()
	return byLink(ctx, c, link, func(user *account.Account, link network.DeliveryLink) (DeliveryID, error) {
		return tree.Abandonable(ctx, user.Progress, o.Out, func() (DeliveryID, error) {
			if err := cmp.Or(o.check(), resolve(&o.Out, &o.HashList)); err != nil {
				return DeliveryID{}, err
			}
			return link.Delivery, rehearseAndUse(ctx, user, link, o)
		})
	})
}

func rehearseAndUse(ctx context.Context, user *account.Account, link network.DeliveryLink, o ReceiveOptions) error {
	err := user.Rehearse(ctx, link, o.on(user.Receiving(link.Delivery)), func(list *listing.Listing) error {
		if o.HashList == "" {
			return nil
		}
		only, err := list.Select(o.Only, o.Entries...)
		return cmp.Or(err, mhl.List{Listing: list, Only: only}.CheckPlace(o.HashList, filepath.Join(o.Out, list.Name)))
	})
	if fault.Local.Has(err) {
		user.Progress.Warn("this try has not used up the link")
	} else if err == nil {
		_, err = user.UseLink(ctx, link)
	}
	return err
}

// byLink is [call] on the network of the link in text.
func byLink[T any](ctx context.Context, c *Client, text string, work func(*account.Account, network.DeliveryLink) (T, error)) (none T, _ error) {
	there, link, err := c.onNetworkOf(ctx, text)
	if err != nil {
		return none, public(err)
	}
	return call(ctx, there.query, func(user *account.Account) (T, error) { return work(user, link) })
}
