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
	On       string              `json:"on,omitempty"` // the key of this network
	Networks []knownNetwork      `json:"networks,omitempty"`
}

func (s *server) me(*http.Request) (me, error) {
	if s.client() == nil {
		return me{}, nil
	}
	contacts, contactsErr := s.client().Contacts()
	groups, groupsErr := s.client().Groups()
	user := s.client().Identity()
	all, err := s.client().Networks()
	var networks []knownNetwork
	for _, network := range all {
		networks = append(networks, networkOf(network))
	}
	return me{user.ID, user.Guest, user.NetworkName, contacts, groups, networkOf(user).Key, networks}, cmp.Or(contactsErr, groupsErr, err)
}

type contact struct {
	Name string `json:"name"`
	ID   string `json:"id"`
}

func (s *server) addContact(_ context.Context, c contact) (me, error) {
	return s.afterContacts(s.client().AddContact(strings.TrimSpace(c.Name), c.ID))
}

// A clash lists the contacts that a new one may be mistaken for.
type clash struct {
	SameID    []string `json:"same_id,omitempty"`
	Namesakes []string `json:"namesakes,omitempty"`
}

func (s *server) otherNames(_ context.Context, c contact) (clash, error) {
	sameID, err := s.client().OtherNames(strings.TrimSpace(c.Name), c.ID)
	namesakes, trouble := s.client().Namesakes(strings.TrimSpace(c.Name), c.ID)
	return clash{sameID, namesakes}, cmp.Or(err, trouble)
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
