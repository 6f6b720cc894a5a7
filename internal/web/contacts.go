package web

import (
	"net/http"
	"strings"

	"baton/internal/core/identity"
	"baton/internal/mech/home"
)

type me struct {
	ID       identity.ID   `json:"id"`
	Network  string        `json:"network"`
	Contacts home.Contacts `json:"contacts"`
	Groups   home.Groups   `json:"groups"`
}

func (s *server) me(*http.Request) (me, error) {
	book, err := s.home.Book()
	return me{s.home.Key.ID(), s.home.Network.Name, book.Contacts, book.Groups}, err
}

type contact struct {
	Name string `json:"name"`
	ID   string `json:"id"`
}

func (s *server) addContact(c contact) (me, error) {
	name := strings.TrimSpace(c.Name)
	if err := home.CheckName(name); err != nil {
		return me{}, err
	}
	id, err := identity.ParseID(c.ID)
	if err != nil {
		return me{}, err
	}
	return s.editContacts(func(all home.Contacts) error { return all.Add(name, id) })
}

func (s *server) removeContact(c contact) (me, error) {
	return s.editContacts(func(all home.Contacts) error { return all.Remove(c.Name) })
}

func (s *server) editContacts(edit func(home.Contacts) error) (me, error) {
	if err := s.home.EditContacts(edit); err != nil {
		return me{}, err
	}
	return s.me(nil)
}
