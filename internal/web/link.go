package web

import (
	"context"
	"errors"

	"baton"
	"baton/internal/home/label"
)

// A pastedLink is whatever text the user has pasted. It is never stored.
type pastedLink struct {
	Link       string `json:"link"`
	Passphrase string `json:"passphrase"`
}

// open returns the user's client and the unlocked link. If the home is empty, it makes a guest's home there.
func (s *seat) open(ctx context.Context, pasted pastedLink) (*baton.Client, string, error) {
	link, err := baton.UnlockLink(pasted.Link, pasted.Passphrase)
	if err == nil {
		err = s.visit(ctx, link)
	}
	return s.client(), link, err
}

// A sight is the preview of what a link receives or sends.
type sight struct {
	baton.Preview
	label.Label
	tally
	Upload *baton.Request `json:"upload,omitempty"` // in place of the rest, for an upload link
	// Elsewhere, in place of the rest, is the network on which the page has to look again.
	Elsewhere *knownNetwork `json:"elsewhere,omitempty"`
}

// look previews a link without using it up. The page then browses the files like those of any delivery.
func (s *server) look(ctx context.Context, pasted pastedLink) (sight, error) {
	return query(ctx, func(ctx context.Context) (sight, error) {
		client, link, err := s.open(ctx, pasted)
		if err != nil {
			return sight{}, err
		}
		seen, err := s.sightOf(ctx, client, link)
		if errors.Is(err, baton.ErrOtherNetwork) {
			other, err := s.elsewhere(ctx, link)
			return sight{Elsewhere: other}, err
		}
		return seen, err
	})
}

func (s *server) sightOf(ctx context.Context, client *baton.Client, link string) (sight, error) {
	if baton.IsUploadLink(link) {
		asked, err := client.LookAtRequest(ctx, link)
		return sight{Upload: &asked}, err
	}
	seen, err := client.Look(ctx, link)
	if err != nil {
		return sight{}, err
	}
	t := newTree(seen.Listing)
	return sight{Preview: seen, Label: label.New(t.Name, t.Title, t.Note), tally: tally{Files: t.spans[0].Files, Bytes: t.spans[0].Bytes}}, s.lists.put(ctx, seen.Delivery, t)
}

type linkForm struct {
	destination
	pastedLink
	Anyway bool `json:"anyway"` // go on although files are in the way; the download then asks about them
}

// receiveByLink uses the link, unless the destination folder is unsuitable. It then queues a receive that holds the
// delivery's id and not the link.
func (s *server) receiveByLink(ctx context.Context, f linkForm) (transferView, error) {
	j, err := f.job()
	if err != nil {
		return transferView{}, err
	}
	j.Receive.Delivery, err = observed(ctx, nil, func(ctx context.Context) (id baton.DeliveryID, _ error) {
		client, link, err := s.open(ctx, f.pastedLink)
		if err != nil {
			return id, err
		}
		id, err = client.UseLinkFor(ctx, link, baton.ReceiveOptions{Out: string(j.Path)})
		if _, inTheWay := errors.AsType[*baton.InTheWay](err); inTheWay && f.Anyway {
			return client.UseLink(ctx, link)
		} else if errors.Is(err, baton.ErrLocal) {
			err = unspent{err}
		}
		return id, err
	})
	if err == nil {
		err = s.lists.put(ctx, j.Receive.Delivery, nil) // a preview of the list has left no label in the home
	}
	if err != nil {
		return transferView{}, err
	}
	return s.queueReceive(ctx, j, 0)
}

// An unspent is a failure of the destination, before the link was used.
type unspent struct{ error }

func (u unspent) Unwrap() error { return u.error }

// aboutLink reports whether err concerns a link, and if so gives p the next step on the page.
func (p *problem) aboutLink(err error) bool {
	_, inTheWay := errors.AsType[*baton.InTheWay](err)
	switch unused := errors.As(err, new(unspent)); {
	case errors.Is(err, baton.ErrLinkLocked):
		p.Hint, p.Remedy = "Type it above, and look again.", "passphrase"
	case unused && inTheWay:
		p.Hint, p.Remedy = "Choose another folder, or go on and decide about those files next.", "anyway"
	case unused:
		p.Hint = "Choose another folder, or use the link on another computer."
	default:
		return false
	}
	return true
}
