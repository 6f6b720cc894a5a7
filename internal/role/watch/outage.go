package watch

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/role/account"
)

// itself is the subject of the events that name no delivery.
var itself delivery.ID

// note records the outcome of a poll. It warns when trouble starts, and tells the hooks once the trouble needs a
// person: at once if waiting can't fix it, and otherwise when it has lasted for a while. An outage's two events are
// named after the time when it began.
func (w *watch) note(ctx context.Context, err error) {
	if ctx.Err() != nil && timeout(ctx) == nil {
		return
	}
	defer w.Spells.Save()
	if err != nil && !w.Once && ctx.Err() == nil && (w.trouble == nil || fault.ClassOf(err) != fault.ClassOf(w.trouble)) {
		w.Account.Progress.Warn("the watch goes on, but: " + err.Error())
	}
	open := openOutages(slices.Concat(w.inherited, w.History(itself)))
	if w.trouble = err; err == nil {
		w.Spells.End(itself)
		for _, turn := range open {
			_ = w.tell(account.Status{}, Event{Event: account.Event{Turn: turn}}, Unblocked) // or at the next look
		}
		return
	}
	since := w.Spells.Since(itself, Blocked)
	if len(open) == 0 && (!fault.Later.Has(err) || time.Since(since) >= w.Account.Home.Network.Timers.Heartbeat) {
		_ = w.tell(account.Status{}, Event{Event: account.Event{Turn: strconv.FormatInt(since.UnixMicro(), 10)}, Err: err}, Blocked) // likewise
	}
}

// openOutages returns the turns of the outages whose end h has not reported.
func openOutages(h account.History) []string {
	ended := h.Turns(Unblocked)
	return slices.DeleteFunc(h.Turns(Blocked), func(turn string) bool { return slices.Contains(ended, turn) })
}

// outagesElsewhere returns what the same hooks have been told of outages while they watched other folders.
// Earlier releases numbered each folder's outages from 1, so an outage with a turn that this folder has used is left out.
func (w *watch) outagesElsewhere() (h account.History) {
	own := w.History(itself).Turns(Blocked)
	for _, histories := range w.Elsewhere() {
		h = append(h, histories[itself.String()]...)
	}
	return slices.DeleteFunc(h, func(id string) bool {
		return slices.ContainsFunc(own, func(turn string) bool { return strings.HasSuffix(id, "."+turn) })
	})
}
