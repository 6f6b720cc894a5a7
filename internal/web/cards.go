package web

import (
	"context"
	"net/http"
	"path/filepath"

	"baton"
	"baton/internal/core/printable"
)

// A heldCard is a card that `baton autosend` holds for a person.
type heldCard struct {
	Name   string `json:"name"`
	Folder string `json:"folder"`
	Why    string `json:"why"`
	Effect string `json:"effect"`
	Hold   string `json:"hold"`
}

func (s *server) heldCards(*http.Request) ([]heldCard, error) {
	cards, err := s.client().Cards("")
	held := []heldCard{}
	for _, c := range cards {
		if c.State == baton.CardHeld {
			held = append(held, heldCard{printable.Text(filepath.Base(c.Path)), printable.Text(filepath.Dir(c.Path)), c.Why, c.Effect, c.Hold})
		}
	}
	return held, err
}

type cardConsent struct {
	Hold string `json:"hold"`
}

func (s *server) allowCard(_ context.Context, consent cardConsent) (none struct{}, _ error) {
	return none, s.client().AllowCard(consent.Hold)
}
