package sender

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/core/series"
	"baton/internal/remote/follow"
)

// aboutTime bounds the query for the program's download address. A link works without that address.
const aboutTime = 3 * time.Second

// LinkTerms restrict who can use a share link. They are fixed when the link is issued.
type LinkTerms struct {
	Expires time.Duration `cbor:",omitempty"` // it lapses unless it is used in that time; 0 is never
	Locked  bool          `cbor:",omitempty"` // it needs a passphrase
	Page    string        `cbor:",omitempty"` // on which a browser may use it: an address, [NetworksPage] or ""
}

// Check reports whether a command can have the terms.
func (t LinkTerms) Check(mayIssueLinks bool) error {
	switch {
	case t.Expires < 0:
		return fault.Usage.Errorf("the time in which a link lapses can't be negative")
	case t.Page != "" && !mayIssueLinks:
		return fault.Usage.Errorf("--browser and --browser-page are for links, and none is named with --to-link")
	case t != (LinkTerms{}) && !mayIssueLinks:
		return fault.Usage.Errorf("--link-expires and --link-passphrase are for links, and none is named with --to-link")
	case t.Page != "" && t.Page != NetworksPage:
		_, err := network.ParsePage(t.Page)
		return err
	}
	return nil
}

// and returns the weakest terms that are as strict as both t and other. They have no page.
func (t LinkTerms) and(other LinkTerms) LinkTerms {
	return LinkTerms{Expires: min(cmp.Or(t.Expires, other.Expires), cmp.Or(other.Expires, t.Expires)), Locked: t.Locked || other.Locked}
}

// allowsPage reports whether a link that was issued with page is what t asks for.
func (t LinkTerms) allowsPage(page string) bool {
	asked, _ := network.ParsePage(t.Page) // "" unless it is an address
	return t.Page == "" || page != "" && (t.Page == NetworksPage || asked == page)
}

// Flags returns the arguments that ask for t.
func (t LinkTerms) Flags() (flags []string) {
	if t.Expires != 0 {
		flags = append(flags, "--link-expires", retentionText(t.Expires))
	}
	if t.Locked {
		flags = append(flags, "--link-passphrase")
	}
	if t.Page == NetworksPage {
		flags = append(flags, "--browser")
	} else if t.Page != "" {
		flags = append(flags, "--browser-page", t.Page)
	}
	return flags
}

func (t LinkTerms) flags() string { return strings.Join(t.Flags(), " ") }

// A Link is a share link: the secret with which someone who has not joined the network receives a delivery.
type Link struct {
	Name, Secret string
	Passphrase   string      // "" if it needs none
	Owner        identity.ID // who has used it, if anyone has
	Lapses       time.Time   // zero if it never does, or that is not known
	Page         string      // where Secret opens in a browser, or ""
	ProgramURL   string      // "" if the operator has not stated one
}

// linksOf returns every link that known, which may be nil, has had under name.
func linksOf(known *record.Record, name string) []record.Recipient {
	if known == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(known.Recipients), func(line record.Recipient) bool { return line.Link != name })
}

// A linkKey is the key of a share link. It derives from the issuer's secret, so no link is ever stored, and a
// repeated command gives the same link. A link with a passphrase derives a different key than a link without, so
// the record shows the sender which kind it has issued.
type linkKey struct {
	*identity.Key
	passphrase string
}

// linkKey returns the key of name's link: the unrevoked link in the record known, which may be nil, or else the
// next link to issue.
func (e Editor) linkKey(id delivery.ID, known *record.Record, name string) linkKey {
	for issue, lines := 0, linksOf(known, name); ; issue++ {
		plain, locked := e.linkKeys(id, name, issue)
		spent := false
		for _, key := range []linkKey{locked, plain} {
			at := slices.IndexFunc(lines, func(line record.Recipient) bool { return line.ID == key.ID() })
			if at >= 0 && !lines[at].Revoked {
				return key
			}
			spent = spent || at >= 0
		}
		if !spent && e.LinkTerms.Locked {
			return locked
		} else if !spent {
			return plain
		}
	}
}

// linkKeys returns the two keys that one issue of name's link may have.
func (e Editor) linkKeys(id delivery.ID, name string, issue int) (plain, locked linkKey) {
	derive := func(purpose string) digest.Hash {
		return e.Home.Key.Derive(purpose, id[:], []byte(name), digest.Number(issue))
	}
	return linkKey{Key: identity.FromSeed(identity.Seed(derive("link")))},
		linkKey{identity.FromSeed(identity.Seed(derive("locked link"))), network.NewPassphrase(derive("link passphrase"))}
}

// termsOf returns those of a link. Only a deputy knows whether her link has a passphrase, so such a link is assumed
// to have one.
func (e Editor) termsOf(link entry) LinkTerms {
	for issue := range linksOf(link.in, link.Link) {
		if plain, _ := e.linkKeys(link.in.ID, link.Link, issue); plain.ID() == link.ID {
			return LinkTerms{Expires: link.in.LinkLimit(link.Recipient), Page: link.Page}
		}
	}
	return LinkTerms{link.in.LinkLimit(link.Recipient), true, link.Page}
}

// TermsOf returns those of a link in known.
func (e Editor) TermsOf(known *record.Record, link record.Recipient) LinkTerms {
	return e.termsOf(entry{link, known})
}

// LastTerms returns the terms of the last link that a delivery has had under name, or else an earlier version.
func (e Editor) LastTerms(ctx context.Context, id delivery.ID, name string) (terms LinkTerms, _ error) {
	known, err := e.own(ctx, id)
	if err != nil {
		return terms, err
	}
	all, err := e.Series(ctx, known)
	for _, version := range all[:slices.Index(all, known)+1] {
		for _, line := range version.Recipients {
			if series.SameHouse(line.Link, name) {
				terms = e.termsOf(entry{line, version})
			}
		}
	}
	return terms, err
}

// checkLinks refuses to change the terms of an unrevoked link, since the link may have been passed on under its
// first terms.
func (e Editor) checkLinks(known *record.Record, names []string) error {
	for _, name := range names {
		key := e.linkKey(known.ID, known, name)
		line, stands := known.Line(key.ID())
		var refusal error
		if e.issuedByAnother(known, name) {
			refusal = fault.Usage.Errorf("a colleague has issued the link for %s, and nobody else can show it", printable.Text(name))
		} else if t := e.LinkTerms; stands && (t.Locked && key.passphrase == "" || t.Expires != 0 && t.Expires != known.LinkLimit(line) || !t.allowsPage(line.Page)) {
			refusal = fault.Usage.Errorf("the link for %s is issued already, with other terms", printable.Text(name))
		}
		if refusal != nil {
			return fault.WithHint(refusal, e.howToReplace(known, name))
		}
	}
	return nil
}

// howToReplace says how to get a new link for name that is protected as the present one is, and as the user has
// asked. Between the two steps the delivery may wait for nobody, and only its keep period then holds the data.
func (e Editor) howToReplace(known *record.Record, name string) string {
	terms := e.LinkTerms
	for _, line := range linksOf(known, name) {
		if present := e.termsOf(entry{line, known}); !line.Revoked {
			terms = LinkTerms{cmp.Or(terms.Expires, present.Expires), terms.Locked || present.Locked, cmp.Or(terms.Page, present.Page)}
		}
	}
	steps := "revoke the link, and add it again"
	if terms != (LinkTerms{}) {
		steps += " with " + terms.flags()
	}
	if known.Keep < DefaultKeep {
		keep := "run `baton expire " + known.ID.Short() + " --keep "
		steps = "first " + keep + retentionText(DefaultKeep) + "`, so that the data stays; then " + steps + "; last, " + keep + retentionText(known.Keep) + "`"
	}
	return "to replace it, " + steps
}

// checkLapsing refuses links that are to lapse on a network whose record nodes can't do that.
func (e Editor) checkLapsing(ctx context.Context) error {
	if e.LinkTerms.Expires == 0 {
		return nil
	}
	return e.Progress.Retry(ctx, func() error {
		_, err := e.Records.AboutLinks(ctx)
		if errors.Is(err, transport.ErrOlder) {
			return fault.WithHint(fault.Usage.Errorf("this network's record nodes run an older baton, whose links never lapse"),
				"ask the network's operator to upgrade them, or leave the time out and revoke the link yourself")
		}
		return err
	})
}

func (e Editor) nodesTime(ctx context.Context) time.Time {
	return (&follow.Clock{Network: e.Home.Network, Client: e.Client}).Now(ctx)
}

// withoutLapsed returns a copy of the record known, which may be nil, in which the lapsed links with these names
// are marked as revoked. It also returns those links.
func (e Editor) withoutLapsed(ctx context.Context, known *record.Record, names []string) (_ *record.Record, lapsed []record.Recipient) {
	lapses := func(line record.Recipient) bool {
		return line.Lapse > 0 && !line.Revoked && slices.Contains(names, line.Link)
	}
	if known == nil || !slices.ContainsFunc(known.Recipients, lapses) {
		return known, nil
	}
	now, pruned := e.nodesTime(ctx), *known
	pruned.Recipients = slices.Clone(known.Recipients)
	for i, line := range known.Recipients {
		if lapses(line) && known.LinkLapsed(line, now) {
			pruned.Recipients[i].Revoked, lapsed = true, append(lapsed, line)
		}
	}
	return &pruned, lapsed
}

// retire revokes links that have lapsed, but spares one that was claimed at its last moment.
func (e Editor) retire(ctx context.Context, id delivery.ID, lapsed []record.Recipient) error {
	if len(lapsed) == 0 {
		return nil
	}
	known, err := e.live(ctx, id)
	if err != nil {
		return err
	}
	var unused []identity.ID
	for _, link := range lapsed {
		if line, _ := known.Line(link.ID); line.Owner == (identity.ID{}) {
			unused = append(unused, link.ID)
			e.Progress.Warn("the link for " + printable.Text(link.Link) + " had lapsed; the new one has only the time and passphrase that you have asked for now")
		}
	}
	if len(unused) == 0 {
		return nil
	}
	return e.revoke(ctx, known.Record, known.open.NextSeq, unused)
}

// Links returns the delivery's links that the user has issued, and that are neither revoked nor lapsed. It issues none.
func (e Editor) Links(ctx context.Context, id delivery.ID) ([]Link, error) {
	known, err := e.own(ctx, id)
	if err != nil || checkLive(known) != nil {
		return nil, err
	}
	known, _ = e.withoutLapsed(ctx, known, addresseesOf(known).Links)
	return e.freshLinks(ctx, known, slices.Compact(slices.Sorted(slices.Values(addresseesOf(known).Links)))), nil
}

// freshLinks is [Editor.links] for a command that has not fetched the roster.
func (e Editor) freshLinks(ctx context.Context, known *record.Record, names []string) []Link {
	if len(names) > 0 {
		_, _ = follow.Fetch(ctx, e.Home.Network, e.Client, e.Home.RosterFile()) // else the links name the relays that were last seen
	}
	return e.links(ctx, known.ID, known, names)
}

// Locate returns the locator that a link with this id carries, by which its user finds the network.
func (e Editor) Locate(id delivery.ID) network.Locator {
	var keepers []network.Peer
	for _, keeper := range follow.Cached(e.Home.Network, e.Home.RosterFile()).Keepers(id) {
		keepers = append(keepers, keeper.Peer())
	}
	return e.Home.Network.Newest().Locate(keepers)
}

// links returns the share links with these names. known may be nil.
func (e Editor) links(ctx context.Context, id delivery.ID, known *record.Record, names []string) (all []Link) {
	if len(names) == 0 {
		return nil
	}
	learn := sync.OnceFunc(func() { _ = e.learnGateways(ctx) }) // else the links name the gateways that were last seen
	asking, cancel := context.WithTimeout(ctx, aboutTime)
	defer cancel()
	programURL, err := e.Records.AboutLinks(asking)
	if errors.Is(err, transport.ErrOlder) {
		e.Progress.Warn("this network's record nodes run an older baton, so a house that has not joined may be unable to use its link until the operator upgrades them")
	}
	link := network.DeliveryLink{Locator: e.Locate(id), Delivery: id}
	for _, name := range names {
		if e.issuedByAnother(known, name) {
			continue
		}
		key := e.linkKey(id, known, name)
		link.Seed = key.Seed()
		issued := Link{Name: name, Secret: link.Secret(), Passphrase: key.passphrase, Page: e.pages[name], ProgramURL: programURL}
		if key.passphrase != "" {
			issued.Secret = link.LockedSecret(key.passphrase)
		}
		if known != nil {
			line, named := known.Line(key.ID())
			if issued.Owner, issued.Lapses = line.Owner, known.LinkLapses(line); named {
				issued.Page = line.Page
			}
		}
		if issued.Page != "" {
			learn()
			issued.Secret = e.Home.Network.BrowserLink(issued.Page, issued.Secret)
		}
		all = append(all, issued)
	}
	return all
}
