package sender

import (
	"context"
	"errors"
	"slices"
	"testing"

	"baton/internal/core/geometry"
	"baton/internal/engine/upload"
	"baton/internal/role/sender/encode"
	"baton/internal/system/progress"
)

// A source whose times don't tell is read again while the last rows are still on their way.
func TestTheUploadsProgressGoesOnAfterTheSourceCheck(t *testing.T) {
	g, err := geometry.Plan(1000, 120e6)
	if err != nil {
		t.Fatal(err)
	}
	tracker := progress.New(nil)
	r := &run{send: &send{Options: Options{Progress: tracker}}, encoder: &encode.Encoder{Geometry: g}}
	wantShown := func(when string, sent, want int64) {
		t.Helper()
		r.report(upload.Report{Phase: upload.Uploading, Sent: sent, Advanced: true})
		if got := tracker.Snapshot(); got.Phase != "uploading" || got.Done != want || got.Total != g.ContentBytes {
			t.Errorf("%s it shows %+v, and %d bytes are done", when, got, want)
		}
	}
	wantShown("at first", 0, 0)
	wantShown("before the check", g.UploadBytes()/4, 30e6)
	r.showUnread(g.ContentBytes)
	tracker.HasRead(20e6)
	if got, want := tracker.Snapshot(), (progress.Snapshot{Phase: comparingPhase, Done: 30e6, Total: 120e6, Unread: 100e6}); got != want {
		t.Errorf("during the check it shows %+v, and not %+v", got, want)
	}
	wantShown("after the check", g.UploadBytes()/2, 60e6)
	wantShown("at the end", g.UploadBytes(), 120e6)
}

// sameRows is a source that has not changed.
type sameRows struct{ encode.SourceRows }

func (sameRows) Compare(context.Context, int) error { return nil }
func (sameRows) IsUnlisted(int) bool                { return false }

func TestTheProgressOfARerunFollowsItsReading(t *testing.T) {
	g, err := geometry.Plan(1000, 6.6e9)
	if err != nil {
		t.Fatal(err)
	}
	rows, tracker := make([]encode.RowCheck, g.Rows()), progress.New(nil)
	earlier := len(rows) * 9 / 10
	for row := range earlier {
		rows[row] = encode.RowCheck{Encoded: true, Owed: true}
	}
	r := &run{send: &send{Options: Options{Progress: tracker}}, encoder: &encode.Encoder{Geometry: g}}
	var shown []int64
	r.reading = &reading{ReadBack: encode.NewReadBack(sameRows{}, rows, func() {}, func() {
		r.showReading()
		shown = append(shown, tracker.Snapshot().Done)
	})}
	r.report(upload.Report{Phase: upload.Uploading, Sent: g.UploadBytes(), Advanced: true})
	err = r.reading.Compare(t.Context(), 0, earlier/2)
	r.showComparing()
	if err := errors.Join(err, r.reading.Compare(t.Context(), 0, earlier)); err != nil {
		t.Fatal(err)
	}
	if half := float64(shown[earlier/2]) / float64(g.ContentBytes); !slices.IsSorted(shown) || half < 0.94 || half > 0.96 || shown[earlier-1] != g.ContentBytes {
		t.Errorf("it does not go evenly from 90%% to the end: %v", shown)
	}
}
