package baton_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"baton"
)

func TestNoLogShowsALinksSecrets(t *testing.T) {
	sent := baton.Handoff{Links: []baton.Link{{Name: "North", Secret: "SECRET", Passphrase: "SECRET", Message: "SECRET"}}}
	requests := baton.Requests{{Name: "North", Secret: "SECRET"}}
	var log strings.Builder
	for _, handler := range []slog.Handler{slog.NewJSONHandler(&log, nil), slog.NewTextHandler(&log, nil)} {
		slog.New(handler).Info("sent", "handoff", sent, "links", sent.Links, "link", sent.Links[0], "requests", requests)
	}
	fmt.Fprintf(&log, "%v %+[1]v %#[1]v %v %#[2]v", sent, requests)
	if strings.Contains(log.String(), "SECRET") || !strings.Contains(log.String(), "North") {
		t.Error(log.String())
	}
}
