package web

import (
	"cmp"
	"net/http"
	"strings"

	"baton"
)

type me struct {
	ID       baton.ID            `json:"id"`
	Network  string              `json:"network"`
	Contacts map[string]baton.ID `json:"contacts"`
	Groups   map[string][]string `json:"groups"`
}

func (s *server) me(*http.Request) (me, error) {
	contacts, contactsErr := s.client.Contacts()
	groups, groupsErr := s.client.Groups()
	user := s.client.Identity()
	return me{user.ID, user.NetworkName, contacts, groups}, cmp.Or(contactsErr, groupsErr)
}

type contact struct {
	Name string `json:"name"`
	ID   string `json:"id"`
}

func (s *server) addContact(c contact) (me, error) {
	return s.afterContacts(s.client.AddContact(strings.TrimSpace(c.Name), c.ID))
}

func (s *server) removeContact(c contact) (me, error) {
	return s.afterContacts(s.client.RemoveContact(c.Name))
}

func (s *server) afterContacts(_ baton.ID, err error) (me, error) {
	if err != nil {
		return me{}, err
	}
	return s.me(nil)
}
