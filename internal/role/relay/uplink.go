package relay

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/connect/courtesy"
	"baton/internal/core/uplink"
	"baton/internal/engine/hold"
	"baton/internal/system/wait"
)

// The relay notes what its line carries every uplinkStep, and judges by the last uplinkSteps. Those cover the probes of
// all its witnesses.
const uplinkStep, uplinkSteps = 5 * time.Second, 14

// measureUplink tests the line whenever [uplink.Record.Due] says so, and has the relay go by the result.
func (r *relay) measureUplink(ctx context.Context) error {
	settings := r.node.Relay
	if !uplink.Affords(settings.MonthlyLimit) {
		return nil
	}
	retries := wait.Backoff{First: uplinkStep, Longest: time.Hour}
	rates, sent, at := make([]int64, uplinkSteps), r.line.Sent(), time.Now()
	since, movedBefore, best := at, sent+r.line.Received(), int64(0)
	for pause := uplinkStep + rand.N(uplinkStep); wait.Sleep(ctx, pause) == nil; sent, at = r.line.Sent(), time.Now() {
		rates, pause = append(rates[1:], int64(float64(r.line.Sent()-sent)/time.Since(at).Seconds())), uplinkStep
		best = max(best, slices.Max(rates))
		record, lately := settings.Measured(), uplink.Traffic{
			Carried: slices.Max(rates), Queued: r.queued.Load(), Volunteers: len(r.follower.Roster().Volunteers().Keys),
			For: wait.Since(since), Moved: r.line.Sent() + r.line.Received() - movedBefore, Best: best,
		}
		if !record.Due(time.Now(), settings.Uplink, settings.UploadLimit, lately) || r.drain.active() {
			continue
		}
		rate := courtesy.Trial(ctx, r.node.Key.ID(), r.client, r.follower.Roster())
		if clear(rates); rate == 0 {
			pause = retries.Next()
			continue
		}
		retries.Reset()
		since, movedBefore, best = time.Now(), r.line.Sent()+r.line.Received(), 0
		before := settings.Rate()
		if err := r.node.KeepMeasured(record.With(uplink.Test{At: time.Now(), Rate: rate})); err != nil {
			r.log.Warn("could not save the uplink's speed", "err", err)
		}
		r.log.Info("tested the uplink", "bytes_a_second", rate, "counted", settings.Rate())
		if settings.Rate() != before {
			r.host.Post(hold.Rated{Uplink: settings.Pace(), Counted: settings.Rate()})
			r.follower.CheckInAgain()
		}
	}
	return nil
}
