package sender

// This file decides on which page, if any, a browser may use each new link.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/series"
	"baton/internal/remote/chain"
)

// NetworksPage stands in [LinkTerms] for the page that the network's operator has named.
const NetworksPage = "network"

// learnTime bounds one try to get the network's list for browsers.
const learnTime = 10 * time.Second

// pages has the page of each link that has one, by the link's name.
type pages map[string]string

// pagesFor returns the pages of a command's links. holders and keep are the delivery's.
func (e Editor) pagesFor(ctx context.Context, names []string, holders roster.Filter, keep time.Duration) (pages, error) {
	if e.LinkTerms.Page == "" || len(names) == 0 {
		return nil, nil
	} else if err := e.checkBrowsers(ctx, holders, keep); err != nil {
		return nil, err
	}
	page, err := e.resolvePage(e.LinkTerms.Page)
	all := pages{}
	for _, name := range names {
		all[name] = page
	}
	return all, err
}

func (e Editor) resolvePage(asked string) (page string, err error) {
	n := e.Home.Network
	if asked != NetworksPage {
		page, err = network.ParsePage(asked)
	} else if page = n.Page(); page == "" {
		err = fault.WithHint(fault.Usage.Errorf("this network's operator has named no page for browsers"),
			"serve the files of `baton network page --out DIR` on your own site, and give its address with --browser-page")
	}
	return page, cmp.Or(err, network.CheckPageHost(page, slices.Concat(n.Gateways(), n.WebGateways())...))
}

var errBrowsersDay = fault.Usage.Errorf("a browser can't sync what it saves, so the delivery must be kept for %s after the receipts", retentionText(DefaultKeep))

// checkBrowsersDay refuses a new keep period, unless it is nil, that takes the day from a link which a browser has used
// or may use.
func checkBrowsersDay(known *record.Record, keep *time.Duration) error {
	if keep == nil || *keep >= min(DefaultKeep, known.Keep) {
		return nil
	}
	for _, line := range known.Recipients {
		if !line.Revoked && (line.Browser || line.Page != "" && line.Owner == identity.ID{}) {
			return fault.WithHint(errBrowsersDay, "the link of "+printable.Text(line.Link)+" is for a browser; `baton cancel` deletes the data at once all the same")
		}
	}
	return nil
}

// checkBrowsers returns why no browser could safely receive a delivery with these terms. It brings the network's list
// for browsers up to date.
func (e Editor) checkBrowsers(ctx context.Context, holders roster.Filter, keep time.Duration) error {
	if keep < DefaultKeep {
		return fault.WithHint(errBrowsersDay, "use --keep "+retentionText(DefaultKeep)+" or more; `baton expire` changes that for a delivery that is sent")
	}
	err := e.Progress.Retry(ctx, func() error {
		err := e.Records.CheckPages(ctx)
		if errors.Is(err, transport.ErrOlder) {
			return fault.WithHint(fault.Usage.Errorf("this network's record nodes run an older baton, which has no links for browsers"), "ask the network's operator to upgrade them")
		} else if err != nil {
			return err
		}
		return e.learnGateways(ctx) // the page that this home knows may have been taken out
	})
	if err != nil {
		return err
	}
	switch gateways := e.Home.Network.WebGateways(); {
	case len(gateways) == 0:
		return fault.WithHint(fault.Usage.Errorf("none of this network's gateways takes browsers"), "ask the network's operator for one, or send a link for the program")
	case !slices.ContainsFunc(gateways, holders.Carries):
		return fault.WithHint(fault.Usage.Errorf("a browser receives through a gateway, and none that takes browsers is within the delivery's restriction"),
			"allow such a gateway's region or volunteer, or send a link for the program")
	}
	return nil
}

func (e Editor) learnGateways(ctx context.Context) error {
	ctx, cancel := transport.WhileMoving(ctx, learnTime)
	defer cancel()
	return chain.LearnGateways(ctx, e.Client, e.Home.Network)
}

// pagesToAdd is [Editor.pagesFor] for a delivery that is sent.
func (e Editor) pagesToAdd(ctx context.Context, known *record.Record, names []string) (pages, error) {
	if e.LinkTerms.Page != "" && known.Patch() != nil {
		return nil, fault.WithHint(fault.Usage.Errorf("delivery %s carries only what has changed, which a browser can't save", known.ID.Short()),
			"send a link for the program, or send the files anew with --browser")
	}
	return e.pagesFor(ctx, names, known.Holders, known.Keep)
}

// choosePages settles the pages of a new delivery's links.
func (s *send) choosePages(ctx context.Context) (err error) {
	if s.LinkTerms.Page != "" || !s.unstated.Page {
		s.pages, err = s.editor().pagesFor(ctx, s.ToLinks, s.Holders, s.Keep)
		return err
	}
	if s.pages = s.versions.pagesOf(s.ToLinks); len(s.pages) == 0 {
		return nil
	}
	err = s.editor().checkBrowsers(ctx, s.Holders, s.Keep)
	for _, page := range s.pages {
		_, unfit := s.editor().resolvePage(page)
		err = cmp.Or(err, unfit)
	}
	if fault.Usage.Has(err) {
		s.Progress.Warn("the new version's links work only in the program: " + err.Error())
		s.pages, err = nil, nil
	}
	return err
}

// pagesOf returns the page of each house's last link, unless that link is revoked. A page can read the delivery, so
// no house inherits another's.
func (all Series) pagesOf(houses []string) pages {
	last := map[string]record.Recipient{}
	for _, version := range all {
		for _, line := range version.Recipients {
			last[series.HouseKey(line.Link)] = line
		}
	}
	inherited := pages{}
	for _, house := range houses {
		if line := last[series.HouseKey(house)]; line.Page != "" && !line.Revoked {
			inherited[house] = line.Page
		}
	}
	return inherited
}

// withoutBrowsers leaves out of heirs the houses whose link to replaced a browser has used.
func (s *send) withoutBrowsers(heirs Addressees, replaced *record.Record) Addressees {
	for _, line := range replaced.Recipients {
		if line.Browser && !line.Revoked && slices.Contains(heirs.Links, line.Link) {
			s.Progress.Warn("the new version is not for " + printable.Text(line.Link) + ", whose browser can't apply changes")
			heirs = heirs.without(Addressees{Links: []string{line.Link}})
		}
	}
	return heirs
}
