package web

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"

	"baton/internal/cli/units"
	"baton/internal/core/fault"
)

// A form has the fields that sending and receiving share.
type form struct {
	Limit    string `json:"limit"`
	Replaces int    `json:"replaces"` // the number of the transfer that this form edits
}

// parseLimit reads a speed limit. It refuses a number without a unit, which would mean bytes a second: no user
// intends that.
func parseLimit(text string) (int64, error) {
	text = cmp.Or(strings.TrimSpace(text), "0")
	if bare, err := strconv.ParseFloat(text, 64); err == nil && bare > 0 {
		return 0, fault.Usage.Errorf("the speed limit needs a unit, such as %gMbit or %gMB", bare, bare)
	}
	var limit units.Rate
	if err := limit.Set(text); err != nil {
		return 0, fault.Usage.Errorf("the speed limit: %w", err)
	}
	return int64(limit), nil
}

// An earlierForm is a send's form, or the folder of a receive.
type earlierForm struct {
	*sendForm
	Place place `json:"place"`
}

// formOf returns a transfer's current settings, for the user to edit.
func (s *server) formOf(r *http.Request) (earlierForm, error) {
	t, err := s.transfers.atRest(transferNumber(r))
	f := earlierForm{Place: placeOf(string(t.Job.Path))}
	if err != nil || t.Job.Send == nil {
		return f, err
	}
	status, _, err := s.upload(r.Context(), t)
	was := t.Job.Send.plan()
	was.To = was.To.with(t.Job.Send.Added)
	if status.Standing != "" {
		was = t.Job.Send.planIn(status)
	}
	contacts, contactsErr := s.client().Contacts()
	f.sendForm = new(t.Job.sendForm(was, contacts))
	f.Again = f.Again && t.Delivery == "" // Again has made its delivery, and must not override a later revocation
	return f, cmp.Or(err, contactsErr)
}
