package web

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"baton"
	"baton/internal/core/digest"
)

// This file fills in the send's form for the next version of a delivery. The send then states all that the form has
// shown, and so inherits nothing unseen.

// A nextForm is the form of a new version, with what the user has to know of the earlier one.
type nextForm struct {
	sendForm
	PatternsLost     bool              `json:"patterns_lost,omitempty"`
	KeyChanges       []baton.KeyChange `json:"key_changes,omitempty"`
	ByFormerDeputies []baton.Recipient `json:"by_former_deputies,omitempty"`
	LeftOut          []string          `json:"left_out,omitempty"` // warnings, such as of recipients who are not carried over
}

// nextVersion returns the form for the version after a delivery. A contact with a new id has that in the form.
func (s *server) nextVersion(ctx context.Context, id baton.DeliveryID, _ *http.Request) (f nextForm, _ error) {
	warn := func(message string) { f.LeftOut = append(f.LeftOut, inPageWords(message)) }
	left, err := observed(ctx, warn, func(ctx context.Context) (baton.Inheritance, error) { return s.client().Inheritance(ctx, id.String()) })
	if err != nil {
		return f, err
	}
	var heirs sendJob
	heirs.address(left.To)
	to := heirs.houses()
	for _, person := range to.people() {
		if at := slices.IndexFunc(left.KeyChanges, func(c baton.KeyChange) bool { return c.Old.String() == *person && c.New != baton.ID{} }); at >= 0 {
			*person = left.KeyChanges[at].New.String()
		}
	}
	f.sendForm = sendForm{
		contents: contents{Name: left.Name, Exclude: left.Exclude, Symlinks: left.Symlinks, Earlier: id.String()},
		plan:     plan{terms{seconds(left.Expires.Seconds()), seconds(left.Keep.Seconds())}, to, left.Holders, linkTerms{Expires: seconds(left.LinkExpires.Seconds()), Passphrase: left.LinkPassphrase}},
		Title:    left.Title, Note: left.Note, Copies: left.Copies,
	}
	for _, path := range left.Paths {
		f.Places = append(f.Places, placeOf(path))
	}
	f.PatternsLost, f.KeyChanges, f.ByFormerDeputies = left.Filtered && len(left.Exclude) == 0, left.KeyChanges, left.ByFormerDeputies
	return f, nil
}

// approvalOf stands for exactly these new paths.
func approvalOf(paths []string) string {
	return digest.Sum("new paths", []byte(strings.Join(paths, "\x00"))).String()
}

// keepSigners cuts each team of a send of only the changes down to those of its members who have the earlier version.
func (s *server) keepSigners(ctx context.Context, send *sendJob) error {
	earlier, err := query(ctx, func(ctx context.Context) (baton.Status, error) { return s.client().Status(ctx, send.Earlier) })
	var signers []string
	for _, r := range earlier.Recipients {
		for _, member := range r.Team {
			if member.State == baton.Complete {
				signers = append(signers, member.ID.String())
			}
		}
	}
	for i, t := range send.Teams {
		if theirs := without(t.Members, without(t.Members, signers)); len(theirs) > 0 {
			send.Teams[i].Members = theirs
		}
	}
	return err
}
