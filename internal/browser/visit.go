// Package browser is what the receiving page does with a link: it shows the delivery, and saves it through the same
// role as the program. It has no call to a browser, so it runs and is tested anywhere; cmd/batonweb joins it to one.
package browser

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"baton/internal/browser/save"
	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/core/network"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/files/endpoint"
	"baton/internal/home"
	"baton/internal/role/account"
	"baton/internal/role/recipient"
	"baton/internal/system/progress"
)

// ErrNeedsProgram is in the error for a delivery that only the program can save.
var ErrNeedsProgram = errors.New("this delivery needs the baton program")

// A Visit is one tab's work on a link. Only one of its ways to save may run at a time.
type Visit struct {
	user    *account.Account
	link    network.DeliveryLink
	listing *listing.Listing
	cover   Cover
	files   *files
}

// HomeName names the home of a link. Each link has its own, so tabs with different links share nothing.
func HomeName(link network.DeliveryLink) string { return identity.FromSeed(link.Seed).ID().String() }

// Open looks at a link from the home in dir, which it makes if need be. It signs nothing, and the link stays unused.
// origin is the page's own, such as https://files.example.com. The work reports to the tracker of ctx. The caller
// closes the visit.
func Open(ctx context.Context, dir string, link network.DeliveryLink, origin string) (*Visit, error) {
	h, err := home.PeekOrVisit(ctx, dir, link)
	if err != nil {
		return nil, err
	}
	v := &Visit{user: account.New(h, new(transport.Line), progress.From(ctx)), link: link}
	if err := v.look(ctx, origin); err != nil {
		v.Close()
		return nil, err
	}
	v.files = newFiles(v.listing)
	return v, nil
}

// Close drops the connections.
func (v *Visit) Close() { v.user.Close() }

// checkPage keeps an honest page from a link for which the sender has not chosen it.
func checkPage(chosen, origin string) error {
	if chosen == "" {
		return needsProgram{fault.Usage.Errorf("the sender has not allowed a browser for this link")}
	} else if !strings.HasPrefix(chosen, origin+"/") {
		return needsProgram{fault.Usage.Errorf("the sender has chosen another page for this link: %s", printable.Text(chosen))}
	}
	return nil
}

func (v *Visit) look(ctx context.Context, origin string) error {
	look, list, err := v.user.Look(ctx, v.link)
	if err == nil {
		v.listing, v.cover = list, coverOf(list, look.Admitted.Sender, look.SenderName, look.Lineage)
		v.cover.Lapses = look.Lapses
		return checkPage(look.Page, origin)
	} else if !fault.NotFound.Has(err) {
		return err
	} else if owns, trouble := v.user.Owns(ctx, v.link); !owns || trouble != nil {
		return cmp.Or(trouble, err)
	}
	known, err := v.user.Read(ctx, v.link.Delivery, "")
	if err != nil {
		return err
	}
	options := v.user.Receiving(v.link.Delivery)
	options.Record = known
	if v.listing, err = recipient.Preview(ctx, options); err != nil {
		return err
	}
	me, _ := known.Recipient(v.user.Home.Key.ID())
	v.cover = coverOf(v.listing, known.Sender, known.SenderName, known.Lineage)
	v.cover.Used, v.cover.Signed = true, me.State == record.Complete
	return nil
}

// Cover returns what the page shows, as it stands now.
func (v *Visit) Cover() Cover { return v.cover }

// Folder returns some of the entries of one of the package's folders, from the offset on.
func (v *Visit) Folder(index, offset int) (Rows, error) { return v.files.rows(index, offset) }

// SaveInto saves the package into a folder, reads it back, and signs. If the folder won't do, the link stays unused.
func (v *Visit) SaveInto(ctx context.Context, folder save.Folder) error {
	if v.cover.Borrows || v.cover.ObstacleCount > 0 {
		return fault.Usage.Wrap(ErrNeedsProgram)
	}
	v.user.Progress.Phase("trying the folder", 0)
	tree, err := save.Prepare(ctx, folder, v.listing, v.link.Delivery.Short(), v.cover.Replaces || v.cover.Replaced)
	if errors.Is(err, save.ErrNames) {
		return needsProgram{err}
	} else if err != nil {
		return err
	}
	defer tree.Close()
	return v.receive(ctx, tree.Open)
}

// A needsProgram is an [ErrNeedsProgram] with words of its own.
type needsProgram struct{ error }

func (e needsProgram) Unwrap() []error { return []error{e.error, ErrNeedsProgram} }

// Download saves a package of one file as a download. It signs once the user has shown it the saved file.
func (v *Visit) Download(ctx context.Context, downloads save.Downloads) error {
	if !v.cover.OneFile || v.cover.Borrows {
		return fault.Usage.Wrap(ErrNeedsProgram)
	}
	return v.receive(ctx, func(ctx context.Context) (endpoint.Destination, error) {
		return save.Download(ctx, downloads, v.listing)
	})
}

// SignFor signs if the user has the package's one file already, from a tab that was closed too early.
func (v *Visit) SignFor(ctx context.Context, file save.File) error {
	if !v.cover.OneFile || v.cover.Borrows {
		return fault.Usage.Wrap(ErrNeedsProgram)
	}
	shown, err := save.Shown(file, v.listing)
	if err != nil {
		return err
	}
	return v.receive(ctx, func(context.Context) (endpoint.Destination, error) { return shown, nil })
}

// receive uses the link. The home has stored the owner's key by then, so a crash leaves the link to this browser.
func (v *Visit) receive(ctx context.Context, open func(context.Context) (endpoint.Destination, error)) error {
	if _, err := v.user.UseLink(ctx, v.link); err != nil {
		return err
	}
	v.cover.Used = true
	options := v.user.Receiving(v.link.Delivery)
	options.Into = func(ctx context.Context, l *listing.Listing, _ listing.Selection) (endpoint.Destination, error) {
		if !l.SameFiles(v.listing) {
			return nil, fault.Integrity.Errorf("the file list is not the one that was shown")
		}
		return open(ctx)
	}
	_, err := recipient.Receive(ctx, options)
	v.cover.Signed = v.cover.Signed || err == nil
	return err
}
