package web

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"

	"baton"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
)

// A form has the fields that sending and receiving share.
type form struct {
	Limit    string `json:"limit"`
	Replaces int    `json:"replaces"` // the number of the transfer that was edited into this
}

// parseLimit refuses a bare number, which would be bytes a second and is never meant so.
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

// formOf returns what a transfer was started with, for the user to edit.
func (s *server) formOf(r *http.Request) (earlierForm, error) {
	j, err := s.transfers.job(transferNumber(r))
	f := earlierForm{Place: placeOf(string(j.Path))}
	if j.Send != nil {
		var contacts map[string]baton.ID
		contacts, err = s.client().Contacts()
		f.sendForm = new(j.sendForm(contacts))
	}
	return f, err
}
