package watch

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/role/account"
	"baton/internal/system/disk"
)

// The past of a watch is the deliveries that had been received, or had ended, when the watch first looked. The
// watch ignores those, and must produce files or an event for every other delivery. A delivery from which the user
// was only revoked maps to false, since the sender may undo that.
type past map[delivery.ID]bool

// excuses reports whether the watch owes nothing for s as it stands now.
func (p past) excuses(s account.Status) bool {
	forGood, has := p[s.Delivery]
	return forGood && closed(s) || has && s.MyStanding == record.Revoked
}

// maxPastBytes has room for a million deliveries.
const maxPastBytes = 80 << 20

// readPast returns nil before the first look.
func readPast[T any](file string) (p map[delivery.ID]T, _ error) {
	data, err := disk.ReadAtMost(file, maxPastBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(data, &p)
	}
	return p, fault.Local.Wrap(err)
}

func writePast[T any](file string, p map[delivery.ID]T) error {
	data, err := json.Marshal(p)
	if err == nil {
		err = disk.WriteFile(file, data, 0o600)
	}
	return fault.Local.Wrap(err)
}

// notePast records the past at the first look, given all of the user's deliveries.
func (w *watch) notePast(statuses []account.Status) error {
	p, elsewhere := past{}, w.Elsewhere()
	for _, s := range statuses {
		if closed(s) && !w.told(s, Arrived) && !w.missed(s) && !leftOpen(s.Delivery, elsewhere) {
			p[s.Delivery] = over(s) || s.Mine == record.Complete
		}
	}
	err := writePast(w.PastFile, p)
	if err == nil {
		w.past = p
	}
	return err
}

// missed reports whether the user could have fetched s at some time after a start that did not get to its first look.
func (w *watch) missed(s account.Status) bool {
	if w.Began.IsZero() || s.Mine == record.Complete {
		return false
	}
	ranOutSince := !s.Cancelled && over(s) && s.MyStanding != record.Revoked && cmp.Or(s.KeptUntil, s.Expires).After(w.Began)
	return ranOutSince || !s.HandedOff.Before(w.Began.Truncate(time.Second))
}

// leftOpen reports whether a watch on another folder has told that a delivery arrived, and none what became of it.
func leftOpen(id delivery.ID, elsewhere []map[string][]string) (open bool) {
	for _, histories := range elsewhere {
		told := account.History(histories[id.String()])
		if told.Has(Received) || told.Has(Ended) {
			return false
		}
		open = open || told.Has(Arrived)
	}
	return open
}

// closed reports whether s waits for nothing from the user.
func closed(s account.Status) bool {
	return over(s) || s.MyStanding == record.Complete || s.MyStanding == record.Revoked
}

func over(s account.Status) bool {
	return s.Released || s.OnlyLent || s.Cancelled || s.State == record.Expired
}

func takenBack(s account.Status) bool {
	return s.MyStanding == record.Revoked || s.Standing == record.Cancelled
}
