package account

// A removal writes nothing in the sender's name. Votes never expire, so a removed deputy may still be able to publish
// an edit that she had begun. This file names each such edit, with the plain edits by which the sender can outrank it.

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/remote/follow"
	"baton/internal/remote/quorum"
	"baton/internal/role/sender"
	"baton/internal/system/progress"
)

// A BegunEdit is a removed deputy's edit that may have its votes, and would change a delivery.
type BegunEdit struct {
	record.Stake
	Delivery  delivery.ID
	Text      string     // what it would do
	Decisions []Decision // any one of them settles it
}

// A Decision is a plain edit by the sender.
type Decision struct {
	Edit          record.Edit
	Purpose       string
	Who           Who
	Expires, Keep *time.Duration
}

// An UndecidedError means that a deputy's rights have ended, but her removal waits for the sender's decisions.
type UndecidedError struct{ Edits []BegunEdit }

func (e *UndecidedError) Error() string {
	if len(e.Edits) == 1 {
		return fmt.Sprintf("the deputy can begin no more changes, but one that she had begun in delivery %s may yet take effect", e.Edits[0].Delivery.Short())
	}
	return fmt.Sprintf("the deputy can begin no more changes, but %d that she had begun may yet take effect", len(e.Edits))
}

// begun returns what a removed deputy may yet change in a delivery.
func (a *Account) begun(ctx context.Context, id delivery.ID, removal record.Deputation) (edits []BegunEdit, _ error) {
	var known *record.Record
	var open quorum.Begun
	err := a.Progress.Retry(ctx, func() (err error) {
		known, open, err = a.Records.Begun(ctx, id, removal)
		return err
	})
	if err != nil || known.Ended() {
		return nil, err
	}
	contacts, err := a.Home.Contacts()
	if err != nil {
		return nil, err
	}
	for _, stake := range open.Stakes() {
		edit := BegunEdit{Stake: stake, Delivery: id, Text: describeStake(stake, open.Unheard, contacts.NameOf)}
		if stake.Edit != record.Expiring {
			edit.Decisions = a.onRecipients(known, stake)
		} else if edit.Decisions, err = a.onTerms(ctx, known, stake); err != nil {
			return nil, err
		}
		if open.MayCancel() { // the nodes then vote for no add and no term
			edit.Decisions = slices.DeleteFunc(edit.Decisions, func(d Decision) bool { return d.Edit == record.Adding || d.Edit == record.Expiring })
		}
		if len(edit.Decisions) == 0 {
			edit.Decisions = []Decision{endDelivery}
		}
		edits = append(edits, edit)
	}
	return edits, nil
}

var endDelivery = Decision{Edit: record.Cancelling, Purpose: "end the delivery now"}

// onRecipients returns the edits that outrank an add or a revocation. The first leaves the delivery as it is, where
// that can be done.
func (a *Account) onRecipients(known *record.Record, stake record.Stake) []Decision {
	if stake.Edit != record.Adding && !stake.Standing {
		return nil
	}
	var keys []string
	for _, key := range stake.Keys {
		keys = append(keys, key.String())
	}
	out := Decision{Edit: record.Revoking, Purpose: "keep them out", Who: Who{People: keys}}
	in := Decision{Edit: record.Adding, Purpose: "let them receive", Who: Who{People: keys}}
	if line, _ := known.Line(stake.Keys[0]); stake.Link != "" && (!stake.Standing || line.AddedBy != identity.ID{}) {
		return []Decision{out} // only its issuer can name a link
	} else if stake.Link != "" {
		terms := a.Editor().TermsOf(known, line) // the add issues a new link if this one has lapsed by then
		in.Who = Who{Links: []string{stake.Link}}.WithLinkTerms(terms)
	} else if stake.Team != "" {
		in.Who = Who{Teams: []Team{{stake.Team, keys}}}
	}
	if stake.Standing {
		return []Decision{in, out}
	}
	return []Decision{out, in}
}

// onTerms returns the present terms and hers. A new expiry counts from now, so the present one gets the time that is
// left, rounded up to a minute.
func (a *Account) onTerms(ctx context.Context, known *record.Record, stake record.Stake) ([]Decision, error) {
	terms := Decision{Edit: record.Expiring, Purpose: "keep the present terms"}
	if stake.Keep != nil {
		terms.Keep = &known.Keep
	}
	if stake.Expires != nil && known.ExpiresAt.IsZero() {
		terms.Expires = &known.Expires
	} else if stake.Expires != nil {
		now, err := progress.Await(ctx, a.Progress, func() (time.Time, error) { return follow.AskTime(ctx, a.Home.Network, a.Client) })
		if err != nil { // this computer's clock may be fast, and would then end the delivery early
			return nil, err
		}
		terms.Expires = new(max(known.ExpiresAt.Sub(now), 0).Truncate(time.Minute) + time.Minute)
	}
	return []Decision{terms, {Edit: record.Expiring, Purpose: "take her terms", Expires: stake.Expires, Keep: stake.Keep}}, nil
}

func describeStake(stake record.Stake, unheard int, nameOf func(identity.ID) string) string {
	switch stake.Edit {
	case record.Cancelling:
		if unheard > 0 {
			return fmt.Sprintf("cancel the delivery, which nothing can outrank; %d of the record nodes did not answer and may yet rule that out, so first repeat the removal when all are up", unheard)
		}
		return "cancel the delivery, which nothing can outrank; the removal can end once the delivery has"
	case record.Expiring:
		var terms []string
		if stake.Expires != nil && *stake.Expires == 0 {
			terms = append(terms, "the expiry to never")
		} else if stake.Expires != nil {
			terms = append(terms, "the expiry to "+sender.TermsFlags(stake.Expires, nil)[1])
		}
		if stake.Keep != nil {
			terms = append(terms, "the keep period to "+sender.TermsFlags(nil, stake.Keep)[1])
		}
		return "set " + strings.Join(terms, " and ")
	case record.Adding, record.Revoking:
	}
	var people []string
	for _, key := range stake.Keys {
		if name := nameOf(key); name != "" {
			people = append(people, printable.Text(name))
		} else {
			people = append(people, key.String())
		}
	}
	text := string(stake.Edit) + " " + strings.Join(people, ", ")
	if stake.Link != "" {
		text = string(stake.Edit) + " the link for " + printable.Text(stake.Link)
	} else if stake.Team != "" {
		text += " of the team " + printable.Text(stake.Team)
	}
	if stake.Edit == record.Adding && stake.Standing {
		text += " again"
	} else if stake.Edit == record.Revoking && !stake.Standing {
		text += ", whom the delivery's unfinished send has yet to name; run that send again first"
	}
	return text
}

// Args returns the arguments with which `baton` makes the decision for a delivery.
func (d Decision) Args(id delivery.ID) []string {
	args := []string{string(d.Edit), id.Short()}
	if len(d.Who.People) > 0 {
		args = append(args, "--to", strings.Join(d.Who.People, ","))
	}
	for _, team := range d.Who.Teams {
		args = append(args, "--to-any", team.Name+"="+strings.Join(team.Members, ","))
	}
	for _, name := range d.Who.Links {
		args = append(args, "--to-link", name)
	}
	return slices.Concat(args, d.Who.LinkTerms().Flags(), sender.TermsFlags(d.Expires, d.Keep))
}

var plainWord = regexp.MustCompile(`^[\w=,.-]+$`)

// Command returns [Decision.Args] as a line for a POSIX shell. The deputy has chosen the names in it.
func (d Decision) Command(id delivery.ID) string {
	words := []string{"baton"}
	for _, arg := range d.Args(id) {
		if !plainWord.MatchString(arg) {
			arg = "'" + strings.ReplaceAll(printable.Text(arg), "'", `'\''`) + "'"
		}
		words = append(words, arg)
	}
	return strings.Join(words, " ")
}
