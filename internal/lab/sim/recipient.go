package sim

import (
	"slices"
	"time"
)

type recipient struct {
	line   int64
	start  time.Duration
	stripe int
	got    int64 // of that stripe
}

// serveRecipients moves one tick's bytes to each recipient that has begun.
func (d *job) serveRecipients() {
	w := d.w
	for i := range d.recipients {
		if r := &d.recipients[i]; r.start <= w.now {
			d.serve(r)
		}
	}
	d.recipients = slices.DeleteFunc(d.recipients, func(r recipient) bool { return r.stripe == len(d.stripes) })
}

func (d *job) serve(r *recipient) {
	w := d.w
	perTick := int64(float64(r.line) * w.Tick.Seconds())
	left := perTick
	for r.stripe < len(d.stripes) && left > 0 {
		s := &d.stripes[r.stripe]
		size := s.lotBytes * int64(d.g.Data)
		got, _ := w.drawRows(d, s, min(left, size-r.got), 0)
		if r.got, left = r.got+got, left-got; r.got < size {
			break
		}
		r.stripe, r.got = r.stripe+1, 0
	}
	w.totals.servedBytes += perTick - left
	if r.stripe == len(d.stripes) {
		wait := w.now - r.start + seconds(perTick-left, r.line)
		w.totals.recipientStretch = append(w.totals.recipientStretch, stretch(wait, d.Bytes, r.line))
	}
}

// leastWait keeps a short transfer from having a huge stretch.
const leastWait = 20 * time.Second

// stretch divides a wait by the time that the bytes need on the user's own line.
func stretch(wait time.Duration, bytes, line int64) float64 {
	return wait.Seconds() / max(seconds(bytes, line), leastWait).Seconds()
}
