package sender

import (
	"context"
	"errors"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/phrase"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/remote/chain"
	"baton/internal/remote/follow"
)

// LinkTerms guard links. Both are fixed when a link is issued.
type LinkTerms struct {
	Expires    time.Duration // it lapses unless it is used in that time; 0 is never
	Passphrase string        // as [network.PlainPassphrase] gives it; "" is none
}

// Check refuses a negative time, and a weak passphrase.
func (t LinkTerms) Check() error {
	if t.Expires < 0 {
		return fault.Usage.Errorf("the time in which a link lapses can't be negative")
	} else if t.Passphrase != "" {
		return phrase.Check(t.Passphrase)
	}
	return nil
}

// A Link is the secret with which one who has not joined receives a delivery.
type Link struct {
	Name, Secret string
	Locked       bool      // it needs the passphrase
	Lapses       time.Time // zero if it never does, or that is not known yet
}

// ErrOtherPassphrase means that a link was issued with a passphrase and none is given, or another, or the reverse.
var ErrOtherPassphrase = errors.New("its passphrase, or lack of one, is not the same as now")

// checkLinkTerms reports whether links of these names can have the editor's terms.
func (e Editor) checkLinkTerms(ctx context.Context, names []string) error {
	t := e.LinkTerms
	switch {
	case t == LinkTerms{}:
		return nil
	case len(names) == 0:
		return fault.WithHint(fault.Usage.Errorf("a time or a passphrase for links is given, but no link"), "name one with --to-link")
	}
	if err := t.Check(); err != nil {
		return err
	}
	if t.Expires > 0 {
		if _, older := chain.Upgraded(ctx, e.Client, e.Home.Network); older {
			return fault.WithHint(errors.New("this network's record nodes run an older baton, whose links never lapse"),
				"ask the network's operator to upgrade them, or leave the time out and revoke the link yourself")
		}
	}
	return nil
}

// checkLinks refuses other terms for a link that stands, since it may have been passed on under its first.
func (e Editor) checkLinks(known *record.Record, names []string) error {
	const anew = "to change that, revoke the link and add it again"
	for _, name := range names {
		lines := slices.DeleteFunc(linksOf(known, name), func(line record.Recipient) bool { return line.Revoked })
		if len(lines) == 0 {
			continue
		}
		key, name := e.linkKey(known.ID, known, name).ID(), printable.Text(name)
		at := slices.IndexFunc(lines, func(line record.Recipient) bool { return line.ID == key })
		if at < 0 {
			return fault.WithHint(fault.Usage.Errorf("the link for %s is issued already, and %w", name, ErrOtherPassphrase), anew)
		} else if e.LinkTerms.Expires != 0 && e.LinkTerms.Expires != lines[at].Lapse {
			return fault.WithHint(fault.Usage.Errorf("the link for %s is issued already, and does not lapse in that time", name), anew)
		}
	}
	return nil
}

func (e Editor) now(ctx context.Context) time.Time {
	return (&follow.Clock{Network: e.Home.Network, Client: e.Client}).Now(ctx)
}

// withoutLapsed returns known, which may be nil, as if the lapsed links of some names were revoked, and their keys.
func (e Editor) withoutLapsed(ctx context.Context, known *record.Record, names []string) (_ *record.Record, lapsed []identity.ID) {
	lapses := func(line record.Recipient) bool {
		return line.Lapse > 0 && !line.Revoked && slices.Contains(names, line.Link)
	}
	if known == nil || !slices.ContainsFunc(known.Recipients, lapses) {
		return known, nil
	}
	now, pruned := e.now(ctx), *known
	pruned.Recipients = slices.Clone(known.Recipients)
	for i, line := range known.Recipients {
		if lapses(line) && known.LinkLapsed(line, now) {
			pruned.Recipients[i].Revoked, lapsed = true, append(lapsed, line.ID)
		}
	}
	return &pruned, lapsed
}

// revokeUnused spares a link that was claimed at its last moment.
func (e Editor) revokeUnused(ctx context.Context, id delivery.ID, links []identity.ID) error {
	if len(links) == 0 {
		return nil
	}
	known, err := e.live(ctx, id)
	if err != nil {
		return err
	}
	if links = slices.DeleteFunc(links, func(link identity.ID) bool {
		line, _ := known.Recipient(link)
		return line.Owner != identity.ID{}
	}); len(links) == 0 {
		return nil
	}
	return e.revoke(ctx, known, known.NextSeq, links)
}

// linkKey returns the key of name's link: the first that known, which may be nil, has not
// revoked. It derives from the sender's secret and the passphrase, so no link is ever stored,
// a command that is run again gives the same, and a link with a passphrase has no twin without.
func (e Editor) linkKey(id delivery.ID, known *record.Record, name string) *identity.Key {
	for issue, lines := 0, linksOf(known, name); ; issue++ {
		parts := [][]byte{id[:], []byte(name), digest.Number(issue)}
		if e.LinkTerms.Passphrase != "" {
			parts = append(parts, []byte(e.LinkTerms.Passphrase))
		}
		key := identity.FromSeed(identity.Seed(e.Home.Key.Derive("link", parts...)))
		if !slices.ContainsFunc(lines, func(line record.Recipient) bool { return line.ID == key.ID() && line.Revoked }) {
			return key
		}
	}
}

// links writes out the links of some names. They carry the network's whole file unless its record nodes serve that.
func (e Editor) links(ctx context.Context, id delivery.ID, known *record.Record, names []string) (all []Link) {
	if len(names) == 0 {
		return nil
	}
	link := network.DeliveryLink{Network: e.Home.Network.Newest(), Delivery: id}
	for _, keeper := range follow.Cached(link.Network, e.Home.RosterFile()).Keepers(id) {
		link.Relays = append(link.Relays, keeper.Peer())
	}
	if served, _ := chain.Upgraded(ctx, e.Client, link.Network); served {
		link = link.Short()
	}
	write, locked := network.DeliveryLink.Secret, e.LinkTerms.Passphrase != ""
	if locked {
		write = network.NewLinkLock(e.LinkTerms.Passphrase, e.Home.Key.Derive("link salt", id[:])).Secret
	}
	dated := known
	if e.LinkTerms.Expires > 0 {
		dated, _ = e.Records.Read(ctx, id) // the links are good without their dates
	}
	for _, name := range names {
		key := e.linkKey(id, known, name)
		link.Seed = key.Seed()
		issued := Link{Name: name, Secret: write(link), Locked: locked}
		if dated != nil {
			line, _ := dated.Recipient(key.ID())
			issued.Lapses = dated.LinkLapses(line)
		}
		all = append(all, issued)
	}
	return all
}
