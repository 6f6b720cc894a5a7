package baton

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"time"

	"baton/internal/core/printable"
	"baton/internal/role/account"
	"baton/internal/role/sender"
)

// A Link is a share link: it lets someone who has not joined the network receive a delivery. Whoever uses it first
// gets the files, so its secrets are left out when it is printed or logged. Its JSON form includes them.
type Link struct {
	Name   string `json:"name"`
	Secret string `json:"link"`
	// Owner is the key that has used the link, if one has. The link then works for nobody else.
	Owner ID `json:"owner,omitzero"`
	// Passphrase, if set, unlocks the link. Send it through another channel than the link. See [UnlockLink].
	Passphrase string    `json:"passphrase,omitempty"`
	Lapses     time.Time `json:"lapses,omitzero"` // when the link stops working, unless it has been used
	// Page is set if the link is an address that opens in a browser, on that page. It works in the program too.
	Page string `json:"page,omitempty"`
	// Message is a text to forward, which ends with the link and has no passphrase. A used link has none.
	Message string `json:"message,omitempty"`
}

func (l Link) String() string { return "the link for " + l.Name }

// LogValue implements [slog.LogValuer].
func (l Link) LogValue() slog.Value { return slog.StringValue(l.String()) }

// GoString implements [fmt.GoStringer].
func (l Link) GoString() string { return l.String() }

// Links is a list of links that can be logged without their secrets.
type Links []Link

// LogValue implements [slog.LogValuer].
func (all Links) LogValue() slog.Value { return slog.AnyValue(each(all, Link.String)) }

// Links returns the links of a delivery that the user has sent, except those that are revoked or have lapsed. It
// issues no new link.
func (c *Client) Links(ctx context.Context, delivery string) (Links, error) {
	return on(ctx, c, delivery, func(user *account.Account, id deliveryID) ([]Link, error) {
		issued, err := user.Editor().Links(ctx, id)
		return c.linksOf(id, issued), err
	})
}

// LastLink returns a [Who] with which [Client.Add] issues a link for name that is protected as its last one was.
func (c *Client) LastLink(ctx context.Context, delivery, name string) (Who, error) {
	return on(ctx, c, delivery, func(user *account.Account, id deliveryID) (Who, error) {
		terms, err := user.Editor().LastTerms(ctx, id, name)
		return whoOf(account.Who{Links: []string{name}}.WithLinkTerms(terms)), err
	})
}

func (c *Client) linksOf(id deliveryID, issued []sender.Link) []Link {
	return each(issued, func(l sender.Link) Link {
		link := Link{Name: l.Name, Secret: l.Secret, Owner: ID(l.Owner), Passphrase: l.Passphrase, Lapses: l.Lapses, Page: l.Page}
		if link.Owner == (ID{}) {
			link.Message = messageFor(l, c.home.Member.Name.Text, c.Label(DeliveryID(id)).Heading())
		}
		return link
	})
}

// messageFor tells a stranger what to do with a link. A locked link hides the title, so its message does too.
func messageFor(link sender.Link, from, title string) string {
	what := "files"
	if title != "" && link.Passphrase == "" {
		what = `"` + printable.Text(title) + `"`
	}
	steps := firstSteps(link.ProgramURL) + `
   Paste this whole message under "Receive by link".
   Or save this message as a FILE, and run "baton receive FILE --out FOLDER".`
	if link.Page != "" {
		steps = "Open the link below in a browser on a computer, and not in a private window.\nIt also works in the program baton."
	}
	text := fmt.Sprintf(`%s has sent you %s through baton, which delivers large files. You need no account.

%s

The page shows you the files first. Downloading them signs your receipt.
The link works only for the first computer that uses it, so keep it private.
`, printable.Text(cmp.Or(from, "Someone")), what, steps)
	if !link.Lapses.IsZero() {
		text += deadline(link.Lapses)
	}
	if link.Passphrase != "" {
		text += "It needs a passphrase, which you get separately.\n"
	}
	return text + "\n" + link.Secret
}

// firstSteps returns the instructions that take a new user as far as baton's web page.
func firstSteps(programURL string) string {
	get := "1. Get the free program baton. If you don't have it, ask the sender."
	if programURL != "" {
		get = "1. Get the free program baton from " + programURL
	}
	return get + "\n" + `2. Open its page: on Windows double-click baton.exe, and elsewhere run "baton ui --open".`
}

func deadline(lapses time.Time) string {
	return "Use it before " + lapses.UTC().Format("2 January 2006, 15:04 MST") + ".\n"
}
