package studio

import (
	"os"
	"strings"
	"testing"
	"time"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

// The second run is killed while it reads back, so the third finds rows of two runs.
func TestATouchedSourceIsReadBackBesideTheUpload(t *testing.T) {
	s := newScene(t)
	for _, changed := range []bool{false, true} {
		path, want := ct.Package(t, 0, 20e6, 1)
		running, begun := s.sending(path)
		ct.Eventually(t, stepTimeout, func() error { return ct.Want("the head is read", headIsRead(s.alice), true) })
		running.Kill()
		if changed {
			ct.Check(t, sample.File(path+".new", 20e6, 2))
			ct.Check(t, os.Rename(path+".new", path))
		}
		if ct.Check(t, os.Chtimes(path, time.Time{}, time.Unix(1e9, 0))); changed {
			want = ct.Must(sample.Describe(path))(t)
		}
		second := s.alice.Start(t.Context(), "send", path, "--to", "bob", "--keep", "1h", "--limit", "2MB")
		ct.Eventually(t, stepTimeout, func() error { return ct.Want("it has begun", strings.Contains(second.Stderr(), "delivery "), true) })
		second.Kill()
		sent := s.send(path)
		ct.Check(t, ct.Want("the delivery is the same", sent.Delivery == begun, !changed))
		ct.Receive(t, s.bob, sent.Delivery, want)
	}
}
