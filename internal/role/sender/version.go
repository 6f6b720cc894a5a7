package sender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/remote/chain"
)

// An edition is how an attempt stands to earlier versions.
type edition struct {
	Version  statement.Version // but for its delivery
	LoanSeqs []int             // for each lender, so that a rerun signs the same loan
}

func (o *Options) replaces() bool { return o.Replaces != delivery.ID{} }

// inherit takes from the earlier version what the command leaves out: its recipients and its terms.
func (s *send) inherit(ctx context.Context) error {
	if !s.replaces() {
		return nil
	}
	s.Progress.Phase("reading the record", 0)
	earlier, err := s.editor().own(ctx, s.Replaces)
	if err != nil {
		return err
	} else if earlier.Certificate == nil {
		return fault.WithHint(fault.Usage.Errorf("delivery %s was never handed off, so there is nothing to replace", earlier.ID.Short()), "send without --replaces")
	}
	if _, older := chain.Upgraded(ctx, s.Client, s.Home.Network); older {
		return fault.WithHint(errors.New("this network's record nodes run an older baton, which knows of no versions"), "ask the network's operator to upgrade them, or send without --replaces")
	}
	s.inheritTerms(earlier)
	if s.sameRecipients = s.addressees().empty(); !s.sameRecipients {
		return nil
	}
	a := s.attempt
	if a == nil || a.Request == nil {
		return s.inheritRecipients(earlier, standingIn(earlier))
	}
	if a.Edition != nil && a.Edition.Version.Earlier[0] != earlier.ID {
		if earlier, err = s.editor().own(ctx, a.Edition.Version.Earlier[0]); err != nil {
			return err
		}
	}
	return s.inheritRecipients(earlier, a.Request.To.stillIn(earlier)) // a link that has been used since is still that link
}

// inheritAnew is for a command that is run again and makes one more version. That is for the recipients of its last.
func (s *send) inheritAnew(ctx context.Context) error {
	if !s.sameRecipients {
		return nil
	}
	earlier, err := s.predecessor(ctx)
	if err != nil || earlier.ID != s.attempt.id() {
		return err
	}
	return s.inheritRecipients(earlier, standingIn(earlier))
}

// succeeds reports whether the next attempt takes its recipients from known, the present one's record.
func (s *send) succeeds(known *record.Record) bool {
	return s.sameRecipients && s.attempt.HandedOff && known.State != record.Cancelled && known.State != record.Expired
}

func (s *send) inheritRecipients(earlier *record.Record, to Addressees) error {
	if to.empty() {
		return fault.WithHint(fault.Usage.Errorf("every recipient of delivery %s is revoked", earlier.ID.Short()), "name the recipients with --to")
	}
	return cmp.Or(s.inheritLinkTerms(earlier, to.Links), s.address(to))
}

// inheritTerms goes by the offer, since a later `expire` is often meant to end the earlier version soon.
func (s *send) inheritTerms(earlier *record.Record) {
	offer := earlier.Admitted
	if s.Holders.IsZero() {
		s.Holders = earlier.Holders.Sorted()
	}
	if s.CopiesByDefault {
		s.Copies = offer.Copies
	}
	if s.ExpiresByDefault {
		s.Expires = offer.Expires
	}
	if s.KeepByDefault {
		s.Keep = offer.Keep
	}
}

// inheritLinkTerms makes the links that take the place of unused ones no weaker than those.
func (s *send) inheritLinkTerms(earlier *record.Record, names []string) error {
	given := s.LinkTerms
	for _, name := range names {
		open := s.editor().linkKey(earlier.ID, earlier, name).ID()
		for _, line := range slices.DeleteFunc(linksOf(earlier, name), func(line record.Recipient) bool { return line.Revoked }) {
			if given.Passphrase == "" && line.ID != open {
				return fault.WithHint(fault.Usage.Errorf("%s has not used its link, which needs a passphrase, so its link for this version needs one too", printable.Text(name)),
					"add --link-passphrase-file, or name the recipients yourself")
			} else if given.Expires == 0 && line.Lapse > 0 {
				s.LinkTerms.Expires = min(cmp.Or(s.LinkTerms.Expires, line.Lapse), line.Lapse)
			}
		}
		s.Progress.Warn(printable.Text(name) + " has not used its link, and gets a new one for this version")
	}
	return nil
}

// standingIn returns those whom known names and has not revoked. The owner of a link needs no
// new one, and keeps the link's name as a team of one.
func standingIn(known *record.Record) (to Addressees) {
	named := map[identity.ID]bool{}
	for _, links := range []bool{false, true} {
		for _, line := range known.Recipients {
			switch who := line.Signer(); {
			case line.Revoked || (line.Link != "") != links || named[who]:
			case who == identity.ID{}:
				to.Links = append(to.Links, line.Link)
			default:
				named[who] = true
				to.add(person{who, cmp.Or(line.Link, line.Team)})
			}
		}
	}
	return to
}

// stillIn returns those of a for whom known has a line that is not revoked.
func (a Addressees) stillIn(known *record.Record) (rest Addressees) {
	stands := func(line record.Recipient) bool { return !line.Revoked }
	for _, p := range a.people() {
		if slices.ContainsFunc(known.Lines(p.id), stands) {
			rest.add(p)
		}
	}
	rest.Links = slices.DeleteFunc(slices.Clone(a.Links), func(name string) bool { return !slices.ContainsFunc(linksOf(known, name), stands) })
	return rest
}

// allNamedIn reports whether known names every one of a. Anyone may come by a new link.
func (a Addressees) allNamedIn(known *record.Record) bool {
	return len(a.Links) == 0 && a.without(a.stillIn(known)).empty()
}

// predecessor returns the version that a new attempt replaces. That is a later
// one than the command names if the same command has made it.
func (s *send) predecessor(ctx context.Context) (*record.Record, error) {
	var made []delivery.ID
	if a := s.attempt; a != nil && a.Edition != nil {
		made = append(slices.Clone(a.Edition.Version.Earlier), a.id())
	}
	earlier, err := s.editor().own(ctx, s.Replaces)
	for steps := 0; err == nil && earlier.ReplacedBy != (delivery.ID{}) && steps < statement.MaxEarlier; steps++ {
		next, err := s.editor().own(ctx, earlier.ReplacedBy)
		switch {
		case err != nil:
			return nil, err
		case next.ReplacedBy == delivery.ID{} && (next.State == record.Cancelled || next.State == record.Expired):
			return earlier, nil
		case slices.Contains(made, next.ID):
			earlier = next
		case s.Again:
			return earlier, nil
		default:
			return nil, fault.WithHint(fmt.Errorf("delivery %s is replaced already, by %s", earlier.ID.Short(), next.ID.Short()),
				"for the next version, use --replaces "+next.ID.Short()+"; for another beside that one, add --again")
		}
	}
	return earlier, err
}

// lineage returns the statement that says which versions the attempt follows, unless known has it.
func (s *send) lineage(known *record.Record) (statements []signed.Message, attachments [][]byte) {
	if s.attempt.Edition == nil || known != nil && known.Version != nil {
		return nil, nil
	}
	version := s.attempt.Edition.Version
	if version.Delivery, version.Seq = s.attempt.id(), recipientsSeq; s.patch != nil {
		attachments = append(attachments, s.patch.loans)
	}
	return []signed.Message{sign(s.editor(), version)}, attachments
}

// markReplaced tells the earlier version's recipients of one that is handed off, and returns the earlier one.
func (s *send) markReplaced(ctx context.Context, id delivery.ID) (delivery.ID, error) {
	if !s.replaces() {
		return delivery.ID{}, nil
	}
	e := s.editor()
	known, err := e.own(ctx, id)
	if err != nil || known.Version == nil {
		return delivery.ID{}, err
	}
	earlier, err := e.own(ctx, known.Replaces())
	if err != nil || earlier.ReplacedBy == id || s.attempt != nil && s.attempt.HandedOff && earlier.ReplacedBy != (delivery.ID{}) {
		return known.Replaces(), err
	}
	replacement := sign(e, statement.Replacement{Delivery: earlier.ID, Seq: earlier.NextSeq, By: id})
	return earlier.ID, e.propose(ctx, earlier.ID, []signed.Message{replacement}, nil)
}
