package sender

// A send with [Options.Replaces] makes the next version of a package. This file decides which delivery it may
// replace and what it inherits from that delivery, and marks the earlier version once the new version is handed
// off.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/home/memo"
	"baton/internal/system/progress"
)

// An edition says how an attempt relates to the earlier versions of its package.
type edition struct {
	Version statement.Version // without its delivery
	// Heirs are the recipients that it has taken from the version that it replaces, if the command named none.
	Heirs *Addressees `cbor:",omitempty"`
	// Pardoned are those whom the command names with --again, though they were revoked when it began.
	Pardoned Addressees `cbor:",omitzero"`
	LoanSeq  int        `cbor:",omitempty"` // so that a rerun signs the same loan
}

// Unstated says which of a new version's terms the user has not set, where a zero value can't show it.
type Unstated struct{ Copies, Expires bool }

func (o *Options) replaces() bool { return o.Replaces != delivery.ID{} }

// Inherit fills in what o leaves unset from the delivery that it replaces: the title, the note and the terms.
func (e Editor) Inherit(ctx context.Context, o *Options, open Unstated) error {
	earlier, err := progress.Await(ctx, e.Progress, func() (*record.Record, error) { return e.Records.Read(ctx, o.Replaces) })
	switch {
	case err != nil:
		return err
	case earlier.Sender != e.Home.ID():
		return fault.NotFound.Errorf("delivery %s is not yours to replace: only its sender can", earlier.ID.Short())
	case earlier.Admitted.Requested() != nil:
		return fault.Usage.Errorf("delivery %s came by an upload link, which is for one delivery only", earlier.ID.Short())
	case earlier.Certificate == nil:
		return fault.WithHint(fault.Usage.Errorf("delivery %s was never handed off, so there is nothing to replace", earlier.ID.Short()), "send without --replaces")
	}
	if files := memo.Files(e.Home, earlier.ID); files != nil {
		o.Title, o.Note = cmp.Or(o.Title, files.Title), cmp.Or(o.Note, files.Note)
	} else if o.Title == "" || o.Note == "" {
		e.Progress.Warn("this home has no note of delivery " + earlier.ID.Short() + ", so its title and its note are not carried over")
	}
	o.inheritTerms(earlier, open)
	return nil
}

// series returns the versions of the package that the send replaces, the oldest first, and the replaced version itself.
func (s *send) series(ctx context.Context) (all []*record.Record, replaced *record.Record, err error) {
	if replaced, err = s.editor().own(ctx, s.Replaces); err == nil {
		all, err = progress.Await(ctx, s.Progress, func() ([]*record.Record, error) { return s.records.Series(ctx, replaced) })
	}
	return all, replaced, err
}

// beginEdition prepares a new delivery that replaces another, or says why there can be none. It sets s.next.
func (s *send) beginEdition(ctx context.Context) error {
	if !s.replaces() {
		return nil
	}
	all, replaced, err := s.series(ctx)
	if err == nil {
		err = cmp.Or(checkLatest(replaced, all), s.checkNotEmpty(replaced), s.checkNodesKnowVersions(ctx))
	}
	if err != nil {
		return err
	}
	var earlier []delivery.ID
	for _, version := range slices.Backward(all) {
		earlier = append(earlier, version.ID)
	}
	number := max(all[len(all)-1].Number(), len(all)) + 1
	s.next = &edition{Version: statement.Version{Replaces: replaced.ID, Number: number, Earlier: earlier[:min(len(earlier), statement.MaxEarlier)]}}
	revoked := revokedSince(replaced, all)
	if !s.inherits {
		s.next.Pardoned = s.addressees().among(revoked)
		return cmp.Or(s.checkNamed(replaced, revoked), s.checkChangesOnly(replaced))
	}
	heirs := s.heirsOf(ctx, replaced).except(revoked)
	if heirs.empty() {
		return fault.WithHint(fault.Usage.Errorf("delivery %s has no recipient left to carry over", replaced.ID.Short()), "name the recipients with --to")
	}
	if s.ChangesOnly {
		heirs = heirs.signersAmong(replaced)
	}
	s.next.Heirs = &heirs
	s.address(heirs, s.strictestTerms(replaced, heirs.Links))
	return cmp.Or(s.checkChangesOnly(replaced), s.checkFormerDeputies(ctx, replaced, all, heirs))
}

// checkFormerDeputies refuses to carry over anyone who was added by a deputy that is now removed, since any such
// key may be the deputy's own. That holds through any number of versions, up to a version that the sender began
// after the removal.
func (s *send) checkFormerDeputies(ctx context.Context, replaced *record.Record, all []*record.Record, heirs Addressees) error {
	if !slices.ContainsFunc(all, func(version *record.Record) bool { return len(version.Deputies) > 0 }) {
		return nil
	}
	words, err := progress.Await(ctx, s.Progress, func() (map[identity.ID]record.Deputation, error) { return s.records.Deputations(ctx, s.Home.ID()) })
	if err != nil {
		return err
	}
	var added Addressees
	for _, version := range all {
		for _, line := range version.Recipients {
			if word := words[line.AddedBy]; word.Removed && (version == replaced || replaced.Admitted.Time <= word.Time) {
				added.To = append(added.To, line.Signer())
			}
		}
	}
	doubted := heirs.among(added)
	if doubted.empty() {
		return nil
	}
	return fault.WithHint(fault.Usage.Errorf("a former deputy of yours has added %s, so only you can name them for a new version", doubted.describe(s.Home)),
		"name the new version's recipients with --to; `baton status "+replaced.ID.Short()+"` lists the earlier ones")
}

func (s *send) checkChangesOnly(replaced *record.Record) error {
	if !s.ChangesOnly {
		return nil
	}
	return s.editor().checkSigned(replaced, s.addressees())
}

// checkLatest refuses to replace a version twice, unless all the later ones were cancelled or have expired.
func checkLatest(replaced *record.Record, all []*record.Record) error {
	for _, later := range slices.Backward(all) {
		if later.Number() > replaced.Number() && later.State != record.Cancelled && later.State != record.Expired {
			return fault.WithHint(fault.Usage.Errorf("delivery %s is replaced already, by %s", replaced.ID.Short(), later.ID.Short()),
				"for the next version, use --replaces "+later.ID.Short())
		}
	}
	return nil
}

// checkNotEmpty guards against a drive that is not mounted: an update to an empty version deletes all of the earlier one.
func (s *send) checkNotEmpty(replaced *record.Record) error {
	if s.Again || s.source.Listing().ContentBytes() > 0 || replaced.Whole().ContentBytes == 0 {
		return nil
	}
	return fault.WithHint(fault.Local.Errorf("%s holds no data, so this version would cut every file of delivery %s", printable.Text(s.Path), replaced.ID.Short()),
		"mount its drive; to send it as it is, add --again")
}

func (s *send) checkNodesKnowVersions(ctx context.Context) error {
	return s.Progress.Retry(ctx, func() error {
		err := s.records.CheckVersions(ctx)
		if errors.Is(err, transport.ErrOlder) {
			return fault.WithHint(fault.Usage.Errorf("this network's record nodes run an older baton, which knows of no versions"),
				"ask the network's operator to upgrade them, or send without --replaces")
		}
		return err
	})
}

// revokedSince returns those who are revoked in replaced, in a later version that has ended, or in one that was sent at the same time.
func revokedSince(replaced *record.Record, all []*record.Record) (revoked Addressees) {
	for _, version := range all {
		if version.Number() >= replaced.Number() {
			revoked = revoked.with(allRevokedIn(version))
		}
	}
	return revoked
}

// except returns a without the people, of whatever team, that others.To names, and without the links in others.Links.
func (a Addressees) except(others Addressees) (rest Addressees) {
	for _, p := range a.people() {
		if !slices.Contains(others.To, p.id) {
			rest.add(p)
		}
	}
	rest.Links = a.without(Addressees{Links: others.Links}).Links
	return rest
}

// checkNamed is [send.checkRevoked] for the replaced delivery, whatever its paths were.
func (s *send) checkNamed(replaced *record.Record, revoked Addressees) error {
	named := s.addressees().among(revoked)
	if named.empty() || s.Again {
		return nil
	}
	text := fmt.Sprintf("you have revoked %s in an earlier version of this delivery", named.describe(s.Home))
	return fault.WithHint(&RevokedError{replaced.ID, named, text}, "leave them out, or add --again to send to them after all")
}

// heirsOf returns the recipients that a new version inherits from known. The owner of a link needs no new link,
// and keeps the link's name as a team of one. A link that has lapsed is not carried over.
func (s *send) heirsOf(ctx context.Context, known *record.Record) (heirs Addressees) {
	known, lapsed := s.editor().withoutLapsed(ctx, known, addresseesOf(known).Links)
	for _, line := range lapsed {
		s.Progress.Warn("the link for " + printable.Text(line.Link) + " has lapsed, so the new version is not for it until you run `baton add`")
	}
	heirs = addresseesOf(known)
	heirs.Links = nil
	for _, line := range known.Recipients {
		switch {
		case line.Revoked || line.Link == "":
		case line.Owner == identity.ID{}:
			heirs = heirs.with(Addressees{Links: []string{line.Link}})
		case !slices.ContainsFunc(heirs.people(), func(p person) bool { return p.id == line.Owner }):
			heirs.add(person{line.Owner, line.Link})
		}
	}
	heirs.Links = slices.DeleteFunc(heirs.Links, func(name string) bool { return heirs.teamAt(name) >= 0 })
	return heirs
}

// strictestTerms returns terms for new links that are no weaker than those of any link that they succeed. Only a
// deputy knows whether her link has a passphrase, so such a link is assumed to have one.
func (s *send) strictestTerms(known *record.Record, names []string) (terms LinkTerms) {
	for _, name := range names {
		key := s.editor().linkKey(known.ID, known, name)
		for _, line := range slices.DeleteFunc(linksOf(known, name), func(line record.Recipient) bool { return line.Revoked }) {
			if terms.Locked = terms.Locked || key.passphrase != "" || line.ID != key.ID(); line.Lapse > 0 {
				terms.Expires = min(cmp.Or(terms.Expires, line.Lapse), line.Lapse)
			}
		}
	}
	return terms
}

func (s *send) address(to Addressees, terms LinkTerms) {
	s.To, s.Teams, s.ToLinks, s.LinkTerms = to.To, to.Teams, to.Links, terms
}

// adoptHeirs addresses a rerun to the recipients that its attempt has inherited. They are inherited only once, in
// the first run.
func (s *send) adoptHeirs(a *attempt) {
	if a.Edition != nil && a.Edition.Heirs != nil {
		s.address(*a.Edition.Heirs, a.LinkTerms)
	}
}

// version returns the statement of an attempt that has an edition.
func (a *attempt) version() statement.Version {
	version := a.Edition.Version
	version.Delivery = a.id()
	return version
}

// declare puts on record which version the attempt is, and then its loan.
func (r *run) declare(ctx context.Context) error {
	if r.attempt.Edition == nil {
		return nil
	}
	grant := r.admitted.Grant
	statements := append([]signed.Message{sign(r.editor(), r.attempt.version()), grant.Offer}, grant.Votes...)
	var attachments [][]byte
	if r.attempt.patch().Borrows() {
		attachments = append(attachments, r.patch.lender)
	}
	if err := r.Progress.Retry(ctx, func() error { return r.records.Propose(ctx, r.admitted.ID, statements, attachments) }); err != nil {
		return err
	} else if err := r.borrow(ctx); err != nil {
		return err
	}
	close(r.declared)
	return nil
}

// followRevocations runs just before the handoff. It revokes the recipients whom the earlier version has revoked
// since the send began.
func (r *run) followRevocations(ctx context.Context) error {
	if r.attempt.Edition == nil || r.known != nil && r.known.Certificate != nil {
		return nil
	}
	replaced, err := r.editor().own(ctx, r.Replaces)
	if err != nil {
		return err
	}
	return r.revokeInNewVersion(ctx, r.admitted.ID, r.revokedMeanwhile(replaced))
}

// revokedMeanwhile returns the send's recipients whom the earlier version has revoked since the send began.
func (s *send) revokedMeanwhile(replaced *record.Record) Addressees {
	if s.attempt.Edition == nil {
		return Addressees{}
	}
	return s.addressees().among(allRevokedIn(replaced)).except(s.attempt.Edition.Pardoned)
}

func (s *send) revokeInNewVersion(ctx context.Context, id delivery.ID, gone Addressees) error {
	if gone.empty() {
		return nil
	}
	editor := s.editor()
	known, err := editor.editable(ctx, id)
	if err != nil {
		return err
	}
	keys := gone.To
	for _, line := range known.Recipients {
		if slices.Contains(gone.Links, line.Link) {
			keys = append(slices.Clip(keys), line.ID)
		}
	}
	s.Progress.Warn(fmt.Sprintf("the new version is not for %s, revoked in delivery %s during this upload", gone.describe(s.Home), s.Replaces.Short()))
	return editor.shutOut(ctx, known, keys)
}

// markReplaced notes in the earlier version's record that its successor is handed off, and completes the result.
func (s *send) markReplaced(ctx context.Context, result *Result) error {
	if !s.replaces() {
		return nil
	}
	e := s.editor()
	known, err := e.own(ctx, result.Delivery)
	if err != nil {
		return err
	}
	result.Lineage, result.To = known.Lineage, addresseesOf(known)
	earlier, err := e.own(ctx, s.Replaces)
	if err != nil || earlier.ReplacedBy == known.ID || earlier.Replaced() && s.attempt.HandedOff {
		return err
	}
	// A revocation can fall between the read in [run.followRevocations] and the handoff.
	if checkLive(known) == nil {
		late := s.revokedMeanwhile(earlier).except(allRevokedIn(known))
		if err := s.revokeInNewVersion(ctx, known.ID, late); err != nil {
			return err
		}
		result.To = result.To.except(late)
	}
	if earlier.Replaced() && !slices.Contains(known.Earlier(), earlier.ReplacedBy) {
		s.Progress.Warn(fmt.Sprintf("another send has replaced delivery %s meanwhile, by %s; cancel the version that you don't want", earlier.ID.Short(), earlier.ReplacedBy.Short()))
	}
	mark := statement.Replacement{Delivery: earlier.ID, Seq: earlier.NextSeq, By: known.ID, Time: known.Certificate.Time}
	if err := e.propose(ctx, earlier.ID, []signed.Message{sign(e, mark)}, nil); err != nil {
		return fault.WithHint(fmt.Errorf("delivery %s is handed off, but %s is not marked as replaced: %w", known.ID.Short(), earlier.ID.Short(), err), "run the same command again")
	}
	return nil
}
