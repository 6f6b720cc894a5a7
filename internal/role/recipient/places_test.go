package recipient

import (
	"strings"
	"testing"
	"testing/synctest"

	"baton/internal/system/progress"
)

// hungShare answers no read until it is closed as a channel.
type hungShare chan struct{}

func (h hungShare) ReadAt([]byte, int64) error { return h.Close() }

func (h hungShare) Close() error {
	<-h
	return nil
}

func TestACopyOnAShareThatHangsIsNamedAndPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var warnings []string
		share, tracker := make(hungShare), progress.New(func(line string) { warnings = append(warnings, line) })
		defer close(share)
		far := &farCopy{session: &session{Options: Options{Progress: tracker}}, path: "/mnt/share/film", files: share}
		if far.ReadAt(make([]byte, 1), 0) == nil || far.ReadAt(make([]byte, 1), 1) == nil || far.Close() == nil {
			t.Error("the share has answered")
		}
		if len(warnings) != 1 || !strings.Contains(warnings[0], far.path) {
			t.Errorf("the warnings are %q", warnings)
		}
	})
}
