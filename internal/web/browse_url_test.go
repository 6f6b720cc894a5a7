package web

import (
	"strings"
	"testing"

	"baton/internal/core/fault"
)

func TestAURLIsNoPlace(t *testing.T) {
	_, err := place{Text: "smb://ann:hunter2@nas/in"}.path()
	if !fault.Usage.Has(err) || !strings.Contains(err.Error(), "is a URL") || strings.Contains(err.Error(), "hunter2") {
		t.Errorf("got %v", err)
	}
}
