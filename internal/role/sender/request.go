package sender

// The first request of a delivery is the command that began it. A rerun must ask for the same, since a send never edits.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/statement"
)

// terms are the part of a request that `expire` and `widen` can change.
type terms struct {
	Holders       roster.Filter
	Expires, Keep time.Duration
}

func (o *Options) terms() terms { return terms{o.Holders, o.Expires, o.Keep} }

func (o *Options) setTerms(t terms) { o.Holders, o.Expires, o.Keep = t.Holders, t.Expires, t.Keep }

func (t terms) equal(other terms) bool {
	return t.Holders.Key() == other.Holders.Key() && t.Expires == other.Expires && t.Keep == other.Keep
}

// flags returns each term in the words of the command line.
func (t terms) flags() (expires, keep, holders string) {
	expires, holders = "no --expires", "no --regions or --volunteers"
	if t.Expires != 0 {
		expires = "--expires " + retentionText(t.Expires)
	}
	if !t.Holders.IsZero() {
		holders = "only " + t.Holders.String()
	}
	return expires, "--keep " + retentionText(t.Keep), holders
}

func (t terms) describe() string {
	expires, keep, holders := t.flags()
	return expires + ", " + keep + ", " + holders
}

// stated says which terms of a new version the user has set. It inherits the others. The field names are stored.
type stated struct{ Regions, Volunteers, Expires, Keep bool }

// inheritTerms fills in the terms that the user has not set, from the version that o replaces.
func (o *Options) inheritTerms(earlier *record.Record, open Unstated) {
	left := termsLeftBy(earlier)
	o.replaced = earlier
	o.stated = stated{Regions: len(o.Holders.Regions) > 0, Volunteers: len(o.Holders.Volunteers) > 0, Expires: !open.Expires, Keep: !o.KeepByDefault}
	if open.Copies {
		o.Copies = earlier.Admitted.Copies
	}
	if !o.stated.Regions {
		o.Holders.Regions = left.Holders.Regions
	}
	if !o.stated.Volunteers {
		o.Holders.Volunteers = left.Holders.Volunteers
	}
	if !o.stated.Expires {
		o.Expires = left.Expires
	}
	if !o.stated.Keep {
		o.Keep = left.Keep
	}
}

// termsLeftBy returns the terms that a version passes on. Each period is the longer of the one with which it was
// sent and the one that it has now, since a later `expire` that shortens it is often meant to end only that version.
func termsLeftBy(earlier *record.Record) terms {
	offer := earlier.Admitted
	return terms{earlier.Holders, longerExpiry(offer.Expires, earlier.Period()), max(offer.Keep, earlier.Keep)}
}

// longerExpiry is max for expiries, of which 0 is never.
func longerExpiry(a, b time.Duration) time.Duration {
	if a == 0 || b == 0 {
		return 0
	}
	return max(a, b)
}

// asked returns the terms that the attempt's command asked for.
func (a *attempt) asked() terms {
	offer := a.terms()
	return *cmp.Or(a.Edited, &terms{offer.Holders, offer.Expires, offer.Keep})
}

// amended returns the periods that `expire` has given to the attempt, whose record is known, or to an upload whose
// place it has taken.
func (a *attempt) amended(known *record.Record) record.Amended {
	asked := a.asked()
	return record.Amended{
		Expires: a.Amended.Expires || known.Amended.Expires || known.Expires != asked.Expires,
		Keep:    a.Amended.Keep || known.Amended.Keep || known.Keep != asked.Keep,
	}
}

// termsFor returns the terms that the command asks of the attempt a. A term is inherited only once, so an edit of the
// replaced version does not make a rerun another request.
func (o *Options) termsFor(a *attempt) terms {
	t, first := o.terms(), a.asked()
	if o.replaced == nil {
		return t
	}
	then := o.statedIn(a)
	if !o.stated.Regions && !then.Regions {
		t.Holders.Regions = first.Holders.Regions
	}
	if !o.stated.Volunteers && !then.Volunteers {
		t.Holders.Volunteers = first.Holders.Volunteers
	}
	if !o.stated.Expires && !then.Expires {
		t.Expires = first.Expires
	}
	if !o.stated.Keep && !then.Keep {
		t.Keep = first.Keep
	}
	return t
}

// statedIn returns which terms the first request of the correction a has set. Commit 9f0f77b did not note that, so
// there a term counts as set unless it is one that this release inherited.
func (o *Options) statedIn(a *attempt) stated {
	if a.Stated != nil {
		return *a.Stated
	}
	first, offer := a.asked(), o.replaced.Admitted
	isSet := func(list, sent, widened []string) bool {
		return len(list) > 0 && !slices.Equal(list, sent) && !slices.Equal(list, widened)
	}
	return stated{
		Regions:    isSet(first.Holders.Regions, offer.Holders.Regions, o.replaced.Holders.Regions),
		Volunteers: isSet(first.Holders.Volunteers, offer.Holders.Volunteers, o.replaced.Holders.Volunteers),
		Expires:    first.Expires != offer.Expires,
		Keep:       first.Keep != offer.Keep,
	}
}

// A Request is what a send asks for, beside its files and its recipients.
type Request struct {
	terms
	Title, Note string
	Copies      int
	LinkTerms   LinkTerms
	Urgent      bool
}

// ErrDiffers matches every [*DiffersError].
var ErrDiffers = errors.New("has the same files for the same people")

// A DiffersError refuses a rerun that asks for something else than the first request.
type DiffersError struct {
	Delivery delivery.ID
	First    Request
	flags    []string // the flags of First in which the rerun differs
}

func (e *DiffersError) Error() string {
	return fmt.Sprintf("delivery %s %v, but has other terms: it was sent with %s", e.Delivery.Short(), ErrDiffers, strings.Join(e.flags, ", "))
}

func (e *DiffersError) Unwrap() error { return ErrDiffers }

// checkRequest returns a [*DiffersError] unless the command asks for what a's first request did. title and note are a's.
func (o *Options) checkRequest(a *attempt, title, note string) error {
	offer, rerun := a.terms(), *o
	rerun.setTerms(o.termsFor(a))
	first := Request{terms{offer.Holders, offer.Expires, offer.Keep}, title, note, offer.Copies, a.LinkTerms, offer.Urgent}
	if offer.Format == statement.Format1 && o.KeepByDefault && offer.Keep == 0 { // that release had another default
		first.Keep = o.Keep
	}
	if a.Edited != nil && rerun.compare(a.id(), Request{*a.Edited, title, note, offer.Copies, a.LinkTerms, offer.Urgent}) == nil {
		return nil
	}
	return rerun.compare(a.id(), first)
}

// compare returns nil if the command asks for first. Otherwise its error names the commands that would give
// delivery id what is asked.
func (o *Options) compare(id delivery.ID, first Request) error {
	var flags, edits []string
	editable := true
	differs := func(does bool, flag, edit string) {
		if does {
			flags, edits, editable = append(flags, flag), append(edits, "`baton "+edit+" "+id.Short()+"`"), editable && edit != ""
		}
	}
	expires, keep, holders := first.flags()
	lapse, lock := "no --link-expires", "no --link-passphrase"
	if first.LinkTerms.Expires != 0 {
		lapse = "--link-expires " + retentionText(first.LinkTerms.Expires)
	}
	if first.LinkTerms.Locked {
		lock = "--link-passphrase"
	}
	widen := ""
	if first.Holders.Widened(o.Holders).Key() == o.Holders.Key() {
		widen = "widen"
	}
	differs(o.Expires != first.Expires, expires, "expire")
	differs(o.Keep != first.Keep, keep, "expire")
	differs(o.Holders.Key() != first.Holders.Key(), holders, widen)
	differs(o.Copies != first.Copies, fmt.Sprint("--copies ", first.Copies), "")
	differs(o.Urgent && !first.Urgent, "no --urgent", "")
	differs(!o.Urgent && first.Urgent, "--urgent", "")
	differs(o.Title != first.Title, fmt.Sprintf("--title %q", first.Title), "")
	differs(o.Note != first.Note, "another --note", "")
	differs(o.LinkTerms.Expires != first.LinkTerms.Expires, lapse, "")
	differs(o.LinkTerms.Locked != first.LinkTerms.Locked, lock, "")
	differs(o.LinkTerms.Page != first.LinkTerms.Page, cmp.Or(LinkTerms{Page: first.LinkTerms.Page}.flags(), "no --browser"), "")
	if flags == nil {
		return nil
	}
	hint := "to go on with it, run the send as it was first given; "
	if editable {
		hint += "to change it, use " + strings.Join(slices.Compact(edits), " and ") + "; "
	}
	return fault.WithHint(fault.Usage.Wrap(&DiffersError{id, first, flags}), hint+"to make a new delivery beside it, add --again")
}

// retentionText formats an expiry or a keep period in the form that the flags accept.
func retentionText(period time.Duration) string {
	const day = 24 * time.Hour
	if period > 0 && period%day == 0 {
		return fmt.Sprintf("%dd", period/day)
	}
	return period.String()
}

// choice hashes the options that decide which files a send takes from its paths.
func (o *Options) choice() digest.Hash {
	return digest.Sum("send's choice", fmt.Appendf(nil, "%v %q", o.Symlinks, slices.Compact(slices.Sorted(slices.Values(o.Exclude)))))
}

// choosesAs reports whether the command may have the same [Options.choice] as the attempt a. Releases before
// b613c1b did not record it.
func (o *Options) choosesAs(a *attempt) bool {
	return a.Choice == o.choice() || a.Choice == digest.Hash{}
}
