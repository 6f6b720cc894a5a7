package sender

import "baton/internal/engine/upload"

var phaseNames = [...]string{
	upload.Admitting: "asking the network for room", upload.Uploading: "uploading", upload.CallingTheRoll: "collecting the relays' receipts",
}

// showPhase begins a phase, or returns to it after the source check. done counts only in the upload.
func (r *run) showPhase(phase upload.Phase, done int64) {
	if phase == upload.Uploading {
		r.Progress.PhaseFrom(phaseNames[phase], done, r.encoder.g.ContentBytes)
	} else {
		r.Progress.Phase(phaseNames[phase], 0)
	}
}

// report shows how far the upload has ever come, in bytes of the contents.
func (r *run) report(now upload.Report) {
	if r.comparing.Load() {
		return
	}
	now.Phase, now.Sent = max(now.Phase, r.shown.Phase), max(now.Sent, r.shown.Sent)
	shown, g := r.Progress.Snapshot(), r.encoder.g
	done := int64(float64(now.Sent) / float64(g.UploadBytes()) * float64(g.ContentBytes))
	if shown.Phase == phaseNames[upload.Uploading] {
		if done > shown.Done || now.Advanced {
			r.Progress.Advance(done - shown.Done)
		}
	} else if now.Advanced && now.Phase != upload.Admitting {
		r.Progress.Advance(0)
	}
	if r.shown = now; shown.Phase != phaseNames[now.Phase] {
		r.showPhase(now.Phase, done)
	}
	if now.Waiting != nil {
		r.Progress.WaitOut(now.Waiting)
	}
}
