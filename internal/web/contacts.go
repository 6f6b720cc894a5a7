package web

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"baton"
)

type me struct {
	ID       baton.ID            `json:"id,omitzero"`
	Guest    bool                `json:"guest"`
	Network  string              `json:"network"`
	Contacts map[string]baton.ID `json:"contacts"`
	Groups   map[string][]string `json:"groups"`
}

func (s *server) me(*http.Request) (me, error) {
	if s.client() == nil {
		return me{}, nil
	}
	contacts, contactsErr := s.client().Contacts()
	groups, groupsErr := s.client().Groups()
	user := s.client().Identity()
	return me{user.ID, user.Guest, user.NetworkName, contacts, groups}, cmp.Or(contactsErr, groupsErr)
}

type contact struct {
	Name string `json:"name"`
	ID   string `json:"id"`
}

func (s *server) addContact(_ context.Context, c contact) (me, error) {
	return s.afterContacts(s.client().AddContact(strings.TrimSpace(c.Name), c.ID))
}

func (s *server) otherNames(_ context.Context, c contact) ([]string, error) {
	return s.client().OtherNames(strings.TrimSpace(c.Name), c.ID)
}

func (s *server) removeContact(_ context.Context, c contact) (me, error) {
	return s.afterContacts(s.client().RemoveContact(strings.TrimSpace(c.Name)))
}

func (s *server) afterContacts(_ baton.ID, err error) (me, error) {
	if err != nil {
		return me{}, err
	}
	return s.me(nil)
}
