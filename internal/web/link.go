package web

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"baton"
	"baton/internal/core/fault"
	"baton/internal/home/label"
)

// A pastedLink is whatever text the user has pasted. It is kept nowhere.
type pastedLink struct {
	Link       string `json:"link"`
	Passphrase string `json:"passphrase"`
}

// open returns the link, and the user's client. In an empty home it makes a guest's.
func (s *seat) open(ctx context.Context, pasted pastedLink) (*baton.Client, string, error) {
	link, err := baton.OpenLink(pasted.Link, pasted.Passphrase)
	if err == nil {
		err = s.visit(ctx, link)
	}
	return s.client(), link, err
}

// A sight is what a link is for.
type sight struct {
	baton.Preview
	label.Label
	tally
}

// look does not use the link. The page then browses the files as those of any delivery.
func (s *server) look(ctx context.Context, pasted pastedLink) (sight, error) {
	return query(ctx, func(ctx context.Context) (sight, error) {
		client, link, err := s.open(ctx, pasted)
		if err != nil {
			return sight{}, err
		}
		seen, err := client.Look(ctx, link)
		if err != nil {
			return sight{}, err
		}
		t := newTree(seen.Listing)
		return sight{seen, label.New(t.Name, t.Title, t.Note), tally{t.spans[0].Files, t.spans[0].Bytes}}, s.lists.put(ctx, seen.Delivery, t)
	})
}

type linkForm struct {
	destination
	pastedLink
	Anyway bool `json:"anyway"` // though files are in the way, about which the download then asks
}

// receiveByLink uses the link unless the folder is unfit, and queues a receive that has only the delivery's id.
func (s *server) receiveByLink(ctx context.Context, f linkForm) (transferView, error) {
	j, err := f.job()
	if err != nil {
		return transferView{}, err
	}
	return query(ctx, func(ctx context.Context) (transferView, error) {
		client, link, err := s.open(ctx, f.pastedLink)
		if err != nil {
			return transferView{}, err
		}
		j.Receive.Delivery, err = client.UseLinkFor(ctx, link, baton.ReceiveOptions{Out: string(j.Path)})
		if _, inTheWay := errors.AsType[*baton.InTheWay](err); inTheWay && f.Anyway {
			j.Receive.Delivery, err = client.UseLink(ctx, link)
		} else if errors.Is(err, baton.ErrLocal) {
			err = unspent{err}
		}
		if err == nil {
			err = s.lists.put(ctx, j.Receive.Delivery, nil) // a list that was only looked at has left no label in the home
		}
		if err != nil {
			return transferView{}, err
		}
		return s.queueReceive(ctx, j, 0)
	})
}

// An unspent is a failure of the destination, before the link was used.
type unspent struct{ error }

func (u unspent) Unwrap() error { return u.error }

// aboutLink gives p the page's next step for a link, if err is about one.
func (p *problem) aboutLink(err error) bool {
	_, inTheWay := errors.AsType[*baton.InTheWay](err)
	switch unused := errors.As(err, new(unspent)); {
	case errors.Is(err, baton.ErrLinkLocked):
		p.Remedy = "passphrase"
	case unused && inTheWay:
		p.Hint, p.Remedy = "The link is not used up. Choose another folder, or go on and decide about those files next.", "anyway"
	case unused:
		p.Hint = "The link is not used up. Choose another folder, or use it on another computer."
	default:
		return false
	}
	return true
}

func newPassphrase(*http.Request) (string, error) { return baton.NewPassphrase(), nil }

// links returns a delivery's good links, or those of them that the body names. It issues none.
// One whose passphrase is not the body's comes without its secret.
func (s *server) links(ctx context.Context, id baton.DeliveryID, r *http.Request) ([]baton.Link, error) {
	asked, err := body[houses](r)
	if err != nil {
		return nil, err
	}
	status, err := s.client().Status(ctx, id.String())
	var good []string
	for _, to := range status.Recipients {
		if to.Link && !to.Revoked && !to.Lapsed && (asked.Links == nil || slices.ContainsFunc(asked.Links, func(name string) bool { return fold(name) == fold(to.Name) })) {
			good = append(good, to.Name)
		}
	}
	if good == nil || status.Released {
		return []baton.Link{}, err
	}
	return s.showLinks(ctx, id, good, asked.LinkPassphrase)
}

// showLinks halves names until each half has one passphrase, or none.
func (s *server) showLinks(ctx context.Context, id baton.DeliveryID, names []string, passphrase string) ([]baton.Link, error) {
	for _, try := range slices.Compact([]string{"", passphrase}) {
		if _, links, err := s.client().Add(ctx, id.String(), baton.Who{Links: names, LinkPassphrase: try}); !errors.Is(err, baton.ErrOtherPassphrase) {
			return links, err
		}
	}
	if len(names) == 1 {
		return []baton.Link{{Name: names[0], Locked: true}}, nil
	}
	first, err := s.showLinks(ctx, id, names[:len(names)/2], passphrase)
	if err != nil {
		return nil, err
	}
	rest, err := s.showLinks(ctx, id, names[len(names)/2:], passphrase)
	return append(first, rest...), err
}

var errPassphraseGone = fault.WithHint(fault.Usage.Errorf("the links' passphrase is not kept when baton stops"), "Enter it again under Edit.")
