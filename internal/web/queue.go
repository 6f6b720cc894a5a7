package web

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"baton"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
)

func (s *server) queue(*http.Request) (baton.Queue, error) { return s.client().Queue(), nil }

type queueChange struct {
	ID    string `json:"id"`
	Limit string `json:"limit"`
}

func (s *server) putFirst(_ context.Context, c queueChange) (baton.Queue, error) {
	err := s.client().PutFirst(c.ID)
	return s.client().Queue(), err
}

func (s *server) limitQueue(_ context.Context, c queueChange) (baton.Queue, error) {
	for part := range strings.SplitSeq(c.Limit, ",") {
		if _, err := parseLimit(part[strings.Index(part, "=")+1:]); err != nil { // which, unlike the flag, wants a unit
			return baton.Queue{}, err
		}
	}
	var limit units.Limit
	if err := limit.Set(cmp.Or(strings.TrimSpace(c.Limit), "0")); err != nil {
		return baton.Queue{}, fault.Usage.Errorf("the speed limit: %w", err)
	}
	var hourly []baton.HourlyLimit
	for _, h := range limit.Hourly {
		hourly = append(hourly, baton.HourlyLimit{Hours: h.Hours, Limit: h.Rate})
	}
	err := s.client().SetQueueLimit(limit.Rate, hourly...)
	return s.client().Queue(), err
}
