package sender

// This file settles whom a new version is for, and how its links are protected.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/core/series"
	"baton/internal/system/progress"
)

// checkNamed is [send.checkRevoked] for the versions of the replaced delivery, whatever their paths were.
func (s *send) checkNamed(all Series) error {
	barred := all.barred()
	hit := s.addressees().within(barred)
	if hit.empty() {
		return nil
	}
	named := hit.namesIn(barred)
	text := fmt.Sprintf("you have revoked %s in an earlier version of this delivery", named.describe(s.Home))
	return s.unlessAgain(&RevokedError{s.Replaces, Addressees{To: hit.ids(), Links: hit.Links}, text})
}

// heirs returns the recipients that replaced passes on, and names those whom it leaves out. Again lets in only
// those whom the sender has kept in replaced since an older version revoked them.
func (s *send) heirs(ctx context.Context, replaced *record.Record, all Series) (Addressees, error) {
	current, lapsed := s.editor().withoutLapsed(ctx, replaced, addresseesOf(replaced).Links)
	for _, line := range lapsed {
		s.Progress.Warn("the link for " + printable.Text(line.Link) + " has lapsed, so the new version is not for it until you run `baton add`")
	}
	var overridden []revocation
	if s.overridesRevocations() {
		overridden = all.only(func(version *record.Record) bool { return version.Number() < replaced.Number() }).revocations()
	}
	barred := all.barred(overridden...)
	if out := barred.namedIn(replaced); !out.empty() {
		s.Progress.Warn("the new version is not for " + out.describe(s.Home) + ", whom you have revoked; `baton add` undoes that")
	}
	heirs := heirsOf(current)
	heirs = heirs.without(heirs.within(barred))
	withdrawn, err := s.withdrawnAmong(ctx, heirs.ids())
	if err == nil && !withdrawn.empty() {
		s.Progress.Warn("the new version is not for " + withdrawn.describe(s.Home) + ": the network's operator has withdrawn the invite")
	}
	return heirs.except(withdrawn), err
}

// inheritRecipients addresses the send to the heirs of replaced.
func (s *send) inheritRecipients(ctx context.Context, replaced *record.Record, all Series) error {
	heirs, err := s.heirs(ctx, replaced, all)
	if err != nil {
		return err
	} else if heirs.empty() {
		return s.errNoHeirs()
	}
	if s.ChangesOnly {
		heirs = s.withoutBrowsers(heirs, replaced)
		signers := heirs.signersAmong(replaced)
		if out := heirs.without(signers); !out.empty() {
			s.Progress.Warn("the new version is not for " + out.describe(s.Home) + ", who did not sign for the earlier one")
		}
		heirs = signers
	}
	s.next.Heirs = &heirs
	s.address(heirs)
	doubted, err := s.addedByFormerDeputies(ctx, all, replaced)
	if hers := heirs.among(doubted); err == nil && !hers.empty() {
		return fault.WithHint(fault.Usage.Errorf("a former deputy of yours has added %s, so only you can name them for a new version", hers.describe(s.Home)),
			"name the new version's recipients with --to; `baton status "+replaced.ID.Short()+"` lists the earlier ones")
	}
	return cmp.Or(err, s.checkKeys(nil))
}

// errNoHeirs also names the upload that an earlier run has left, which stays so that someone can be added to it.
func (s *send) errNoHeirs() error {
	hint := "name the recipients with --to"
	if s.last != nil && s.last.State == record.Uploading {
		hint += "; the unfinished upload stays until you run `baton cancel " + s.last.ID.Short() + "`"
	}
	return fault.WithHint(fault.Usage.Errorf("delivery %s has no recipient left to carry over", s.Replaces.Short()), hint)
}

// heirsOf returns the recipients that a new version inherits from known. The owner of a link needs no new link,
// and keeps the link's name as a team of one. A browser can receive only by a link, so it gets a new one.
func heirsOf(known *record.Record) Addressees {
	heirs := addresseesOf(known)
	heirs.Links = nil
	for _, line := range known.Recipients {
		switch {
		case line.Revoked || line.Link == "":
		case line.Owner == identity.ID{} || line.Browser:
			heirs = heirs.with(Addressees{Links: []string{line.Link}})
		case !slices.ContainsFunc(heirs.people(), func(p person) bool { return p.id == line.Owner }):
			heirs.add(person{line.Owner, line.Link})
		}
	}
	heirs.Links = slices.DeleteFunc(heirs.Links, func(name string) bool { return heirs.teamAt(name) >= 0 })
	return heirs
}

// addedByFormerDeputies is [Series.AddedBy] for all removed or withdrawn deputies. Any such key may be the deputy's
// own, so none is inherited. A version that has named nobody yet is judged by the version that it replaces.
func (s *send) addedByFormerDeputies(ctx context.Context, all Series, known *record.Record) (added Addressees, _ error) {
	if !slices.ContainsFunc(all, func(version *record.Record) bool { return len(version.Deputies) > 0 }) {
		return added, nil
	} else if len(known.Recipients) == 0 {
		known = cmp.Or(all.find(known.Replaces()), known)
	}
	words, err := progress.Await(ctx, s.Progress, func() (map[identity.ID]record.Deputation, error) { return s.records.Deputations(ctx, s.Home.ID()) })
	if err != nil {
		return added, err
	}
	withdrawn, err := s.withdrawnAmong(ctx, slices.Collect(maps.Keys(words)))
	for deputy, word := range words {
		if word.Removed && !word.Voids() || slices.Contains(withdrawn.To, deputy) {
			added.To = append(added.To, all.AddedBy(deputy, known)...)
		}
	}
	for _, key := range added.To {
		if line, _ := known.Line(key); line.Link != "" {
			added.Links = append(added.Links, line.Link)
		}
		for _, owned := range known.Lines(key) {
			if owned.Browser {
				added.Links = append(added.Links, owned.Link)
			}
		}
	}
	return added, err
}

func (s *send) withdrawnAmong(ctx context.Context, people []identity.ID) (gone Addressees, err error) {
	gone.To, err = progress.Await(ctx, s.Progress, func() ([]identity.ID, error) { return s.records.Withdrawn(ctx, people) })
	return gone, err
}

// strictestTerms returns terms for the new links of these houses that are no weaker than those of each house's
// last link, or of any unused link of replaced.
func (s *send) strictestTerms(replaced *record.Record, all Series, houses []string) (terms LinkTerms) {
	if len(houses) == 0 {
		return terms
	}
	last := map[string]entry{}
	for _, version := range all {
		for _, line := range version.Recipients {
			if hasHouse(houses, line.Link) {
				last[series.HouseKey(line.Link)] = entry{line, version}
			}
			if version == replaced && line.Link != "" && !line.Revoked && line.Owner == (identity.ID{}) {
				terms = terms.and(s.editor().termsOf(entry{line, version}))
			}
		}
	}
	for _, link := range last {
		terms = terms.and(s.editor().termsOf(link))
	}
	return terms
}

// checkProtected refuses to finish a correction whose links lack a protection that they should have inherited.
// Commit 9f0f77b gave none to a link that the command named.
func (s *send) checkProtected(ctx context.Context, known *record.Record) error {
	if a := s.attempt; a.Edition == nil || a.Stated != nil || a.HandedOff || len(s.ToLinks) == 0 {
		return nil
	}
	all, err := s.editor().Series(ctx, known)
	if err != nil {
		return err
	}
	earlier := all.only(func(version *record.Record) bool { return version.Number() < known.Number() })
	due := s.withInherited(s.strictestTerms(earlier.find(s.Replaces), earlier, s.ToLinks).and(s.LinkTerms))
	if due == s.LinkTerms {
		return nil
	}
	var waivers []string
	if due.Expires != s.LinkTerms.Expires {
		waivers = append(waivers, "--link-expires "+retentionText(s.LinkTerms.Expires))
	}
	if due.Locked != s.LinkTerms.Locked {
		waivers = append(waivers, "--link-passphrase=false")
	}
	return fault.WithHint(fault.Usage.Errorf("an earlier release began delivery %s, with links that lack the passphrase or time limit of the earlier version's", known.ID.Short()),
		"run `baton cancel "+known.ID.Short()+"` and send again with "+due.flags()+"; to go on with these links, add "+strings.Join(waivers, " "))
}

// protectLinks gives the send's links those inherited terms that the command has left open.
func (s *send) protectLinks(inherited LinkTerms) { s.LinkTerms = s.withInherited(inherited) }

func (s *send) withInherited(inherited LinkTerms) LinkTerms {
	terms := s.LinkTerms
	if s.unstated.LinkExpires {
		terms.Expires = inherited.Expires
	}
	if s.unstated.LinkPassphrase {
		terms.Locked = inherited.Locked
	}
	return terms
}

func (s *send) address(to Addressees) { s.To, s.Teams, s.ToLinks = to.To, to.Teams, to.Links }

// adoptHeirs gives a rerun the recipients and the links' terms that its attempt has inherited. They are inherited
// only once, in the first run.
func (s *send) adoptHeirs(a *attempt) {
	if s.pages = a.Pages; a.Edition == nil {
		return
	}
	if s.protectLinks(a.LinkTerms); a.Edition.Heirs != nil {
		s.address(*a.Edition.Heirs)
	}
}

// nameLatecomers runs after the handoff of known. It names those who were revoked during the upload and, if the
// recipients were inherited, those who were added only to replaced.
func (s *send) nameLatecomers(ctx context.Context, replaced, known *record.Record) error {
	if out := s.addressees().revokedIn(known).without(s.addressees().revokedIn(s.earlier)); !out.empty() {
		s.Progress.Warn("the new version is not for " + out.describe(s.Home) + ", revoked during its upload; `baton add` undoes that")
	}
	if !s.inherits || heirsOf(replaced).absentFrom(known).empty() {
		return nil
	}
	all, err := s.editor().Series(ctx, known)
	if out := heirsOf(replaced).absentFrom(known).except(all.barred()); err == nil && !out.empty() {
		s.Progress.Warn(notFor(known, out.describe(s.Home)))
	}
	return err
}

func notFor(version *record.Record, whom string) string {
	return fmt.Sprintf("version %d of this package is not for %s until you run `baton add %s`", version.Number(), whom, version.ID.Short())
}
