package account

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/text/unicode/norm"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/series"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/home"
	"baton/internal/remote/follow"
	"baton/internal/role/sender"
	"baton/internal/system/progress"
)

// A RequestState is the state of an upload link.
type RequestState string

// The states of an upload link.
const (
	RequestOpen    RequestState = "open"
	RequestInUse   RequestState = "in_use"
	RequestSpent   RequestState = "spent"
	RequestRevoked RequestState = "revoked"
	RequestLapsed  RequestState = "lapsed"
)

// A Request is an upload link as it stands.
type Request struct {
	wire.Filed
	State RequestState
	// These are set for the link's maker, while it is open.
	Secret, ProgramURL string
}

// An Origin names the upload link by which a delivery came.
type Origin struct {
	ID   string      `json:"id"`
	Name string      `json:"name"`
	By   identity.ID `json:"by"`
}

// OriginOf returns zero for a delivery that came by no upload link.
func OriginOf(r *record.Record) Origin {
	if asked := r.Admitted.Requested(); asked != nil {
		return Origin{asked.ID.String(), r.RequestName, asked.By}
	}
	return Origin{}
}

func requestOf(filed wire.Filed, now time.Time) Request {
	r := Request{Filed: filed, State: RequestOpen}
	switch {
	case filed.Spent != delivery.ID{}:
		r.State = RequestSpent
	case filed.Filing.Retraction != nil:
		r.State = RequestRevoked
	case len(filed.Uploads) == 0 && !now.Before(filed.Filing.Terms().Lapses()):
		r.State = RequestLapsed
	case filed.Filing.Final != nil:
		r.State = RequestInUse
	}
	return r
}

func (r Request) stands() bool { return r.State == RequestOpen || r.State == RequestInUse }

// requestKey derives from the user's secret, so no link is ever stored.
func (a *Account) requestKey(name network.Name) *identity.Key {
	return identity.FromSeed(identity.Seed(a.Home.Key.Derive("upload link", name.Salt[:])))
}

// Requests returns the user's upload links, oldest first.
func (a *Account) Requests(ctx context.Context) ([]Request, error) {
	all, err := a.requests(ctx)
	a.writeOut(ctx, all)
	return all, err
}

func (a *Account) requests(ctx context.Context) (all []Request, _ error) {
	a.Progress.Phase("reading your upload links", 0)
	filed, err := progress.Await(ctx, a.Progress, func() ([]wire.Filed, error) { return a.Records.Filings(ctx) })
	if err != nil {
		return nil, err
	}
	now := a.clock.Now(ctx)
	for _, one := range filed {
		if one.Filing.Terms().By == a.Home.Key.ID() {
			all = append(all, requestOf(one, now))
		}
	}
	slices.SortFunc(all, func(a, b Request) int {
		return cmp.Or(cmp.Compare(a.Filing.Terms().Time, b.Filing.Terms().Time), delivery.Compare(a.Filing.ID(), b.Filing.ID()))
	})
	return all, nil
}

func (a *Account) requestsNamed(ctx context.Context, name string) ([]Request, error) {
	all, err := a.requests(ctx)
	return slices.DeleteFunc(all, func(r Request) bool { return !series.SameHouse(r.Filing.Name.Text, name) }), err
}

// writeOut gives the open links among all their secrets.
func (a *Account) writeOut(ctx context.Context, all []Request) {
	if !slices.ContainsFunc(all, func(r Request) bool { return r.State == RequestOpen }) {
		return
	}
	_, _ = follow.Fetch(ctx, a.Home.Network, a.Client, a.Home.RosterFile()) // else the links name the relays that were last seen
	programURL, _ := a.Records.AboutLinks(ctx)                              // a link is good without it
	for i, r := range all {
		if r.State == RequestOpen {
			link := network.UploadLink{Locator: a.Editor().Locate(r.Filing.ID()), Delivery: r.Filing.ID(), Seed: a.requestKey(r.Filing.Name).Seed()}
			all[i].Secret, all[i].ProgramURL = link.Secret(), programURL
		}
	}
}

// Request makes an upload link with the terms in asked. If a valid link with that name and the same terms exists,
// it returns that link.
func (a *Account) Request(ctx context.Context, name string, asked statement.Request) (Request, error) {
	if a.Home.Guest() {
		return Request{}, fault.WithHint(errors.New("this home has no invite, and so no quota to lend"), "ask the network's operator for an invite, and run `baton join`")
	} else if err := home.CheckName(name); err != nil {
		return Request{}, err
	}
	named, err := a.requestsNamed(ctx, name)
	if err != nil {
		return Request{}, err
	}
	salted := network.Name{Text: norm.NFC.String(name)}
	rand.Read(salted.Salt[:])
	filing := a.signRequest(asked, salted, a.clock.Now(ctx).UnixMilli())
	if err := filing.Check(a.Home.Network); err != nil {
		return Request{}, fault.Usage.Errorf("%s", err.Error())
	}
	if at := slices.IndexFunc(named, Request.stands); at >= 0 {
		filing = named[at].Filing
		if again := a.signRequest(asked, filing.Name, filing.Terms().Time); !bytes.Equal(again.Request.Body, filing.Request.Body) {
			return Request{}, fault.WithHint(fault.Usage.Errorf("the upload link for %s is made already, with other terms", printable.Text(name)),
				"give this one another name, or first end that one with `baton request --revoke`")
		}
	} else if err := a.checkTeam(ctx, asked.Team); err != nil {
		return Request{}, err
	}
	if quota := a.Home.Member.Terms().Quota; quota > 0 && asked.MaxBytes > quota {
		a.Progress.Warn("your quota is " + humanize.Bytes(uint64(quota)) + ", so nothing larger can come by the link")
	}
	a.warnOfHolders(ctx, asked.Holders)
	made, err := a.file(ctx, filing) // an existing link too, which an interrupted run may have left on too few nodes
	all := []Request{made}
	a.writeOut(ctx, all)
	return all[0], err
}

// warnOfHolders warns of names that may be misspelt. It refuses nothing, since such relays may be up by the time
// that the link is used.
func (a *Account) warnOfHolders(ctx context.Context, holders roster.Filter) {
	if holders.IsZero() {
		return
	}
	relays, err := follow.Fetch(ctx, a.Home.Network, a.Client, a.Home.RosterFile())
	if err != nil {
		a.Progress.Warn("it is not known whether any relay may hold the link's delivery: " + err.Error())
	} else if unknown := sender.Unmatched(holders, relays); len(unknown) > 0 {
		a.Progress.Warn(fmt.Sprintf("no relay that is up matches %q; if that is misspelt, end this link with `baton request --revoke` and make another", unknown))
	}
}

// checkTeam refuses colleagues who could receive nothing by a new link.
func (a *Account) checkTeam(ctx context.Context, team []identity.ID) error {
	for _, id := range team {
		if _, err := a.user(ctx, id); fault.NotFound.Has(err) {
			return fault.Usage.Errorf("everyone in the team must be able to receive, but %s", err.Error())
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (a *Account) signRequest(asked statement.Request, name network.Name, at int64) record.Filing {
	team := slices.Compact(slices.SortedFunc(slices.Values(asked.Team), identity.Compare))
	asked.Team, asked.Holders = nil, asked.Holders.Sorted()
	asked.Team = append(asked.Team, slices.DeleteFunc(team, func(id identity.ID) bool { return id == a.Home.Key.ID() })...)
	asked.Link, asked.Name, asked.Member, asked.Time = a.requestKey(name).ID(), name.Hash(), statement.MemberHash(a.Home.Member), at
	return record.Filing{Request: signed.Sign(a.Home.Key, a.Home.Network.ID, asked), Member: a.Home.Member, Name: name}
}

func (a *Account) file(ctx context.Context, filing record.Filing) (Request, error) {
	a.Progress.Phase("recording the upload link", 0)
	filed, err := progress.Await(ctx, a.Progress, func() (wire.Filed, error) { return a.Records.File(ctx, filing) })
	if err != nil {
		return Request{}, err
	}
	return requestOf(filed, a.clock.Now(ctx)), nil
}

// RevokeRequest ends the upload links of a name, and returns the newest. It fails if that is spent, and warns if a handoff is under way.
func (a *Account) RevokeRequest(ctx context.Context, name string) (last Request, _ error) {
	named, err := a.requestsNamed(ctx, name)
	if err != nil {
		return last, err
	} else if len(named) == 0 {
		return last, fault.WithHint(fault.NotFound.Errorf("you have no upload link for %s", printable.Text(name)), "`baton requests` lists yours")
	}
	var late error
	for i, link := range named {
		if i < len(named)-1 && !link.stands() {
			continue
		}
		link.Filing.Retraction = new(signed.Sign(a.Home.Key, a.Home.Network.ID, statement.Retraction{Request: link.Filing.ID()}))
		switch last, err = a.file(ctx, link.Filing); {
		case err != nil:
			return last, err
		case last.State == RequestSpent:
			late = fault.WithHint(fmt.Errorf("the upload link for %s is spent already, on delivery %s", printable.Text(name), last.Spent.Short()),
				"nothing more can come by it; look at that delivery with `baton show`, and end it with `baton cancel` if you don't want it")
		case last.Closing:
			a.Progress.Warn("an upload by the link was at its handoff, which may still go through; `baton requests` will show whether it has")
		}
	}
	return last, late
}

// ShowRequest returns an upload link that the user holds, and does not use it. The error is of class
// fault.NotFound if it is another home's, is revoked or has lapsed, unless the user has made or owns it.
func (a *Account) ShowRequest(ctx context.Context, link network.UploadLink) (Request, error) {
	if err := a.Home.Heed(ctx, network.DeliveryLink(link)); err != nil {
		return Request{}, err
	}
	a.Progress.Phase(looking, 0)
	filed, err := sender.LookAt(ctx, a.Records, a.Progress, link.Delivery, identity.FromSeed(link.Seed))
	if err != nil {
		return Request{}, err
	}
	return requestOf(filed, a.clock.Now(ctx)), nil
}

// ByLink makes options those of a send by the upload link in text.
func (a *Account) ByLink(ctx context.Context, text string, options *sender.Options) error {
	link, err := network.ParseUploadLink(text)
	if err != nil {
		return err
	}
	shown, err := a.ShowRequest(ctx, link)
	if err != nil {
		return err
	}
	return options.ByLink(shown.Filing, identity.FromSeed(link.Seed))
}
