package sender

import (
	"testing"

	"baton/internal/core/geometry"
	"baton/internal/engine/upload"
	"baton/internal/system/progress"
)

// A source whose times don't tell is read again while the last rows are still on their way.
func TestTheUploadsProgressGoesOnAfterTheSourceCheck(t *testing.T) {
	g, err := geometry.Plan(1000, 120e6)
	if err != nil {
		t.Fatal(err)
	}
	tracker := progress.New(nil)
	r := &run{send: &send{Options: Options{Progress: tracker}}, encoder: &encoder{g: g}}
	wantShown := func(when string, sent, want int64) {
		t.Helper()
		r.report(upload.Report{Phase: upload.Uploading, Sent: sent, Advanced: true})
		if got := tracker.Snapshot(); got.Phase != "uploading" || got.Done != want || got.Total != g.ContentBytes {
			t.Errorf("%s it shows %+v, and %d bytes are done", when, got, want)
		}
	}
	wantShown("at first", 0, 0)
	wantShown("before the check", g.UploadBytes()/4, 30e6)
	tracker.Phase(comparingPhase, g.ContentBytes)
	tracker.Advance(g.ContentBytes)
	wantShown("after the check", g.UploadBytes()/2, 60e6)
	wantShown("at the end", g.UploadBytes(), 120e6)
}
