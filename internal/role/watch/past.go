package watch

import (
	"encoding/json"
	"errors"
	"io/fs"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/role/account"
	"baton/internal/system/disk"
)

// The past of a watch is the deliveries that had been received, or had ended, when it first
// looked. It owes nothing for those, and files or an event for every other.
type past map[delivery.ID]bool

// maxPastBytes has room for a million deliveries.
const maxPastBytes = 80 << 20

// readPast returns nil before the first look.
func readPast(file string) (p past, _ error) {
	data, err := disk.ReadAtMost(file, maxPastBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(data, &p)
	}
	return p, fault.Local.Wrap(err)
}

// notePast takes all of the user's deliveries, at the first look.
func (w *watch) notePast(statuses []account.Status, ended func(account.Status) bool) error {
	p := past{}
	for _, s := range statuses {
		if ended(s) && !w.told(s, Arrived) {
			p[s.Delivery] = true
		}
	}
	data, err := json.Marshal(p)
	if err == nil {
		err = disk.WriteFile(w.PastFile, data, 0o600)
	}
	if err == nil {
		w.past = p
	}
	return fault.Local.Wrap(err)
}

// closed reports whether s waits for nothing from the user.
func closed(s account.Status) bool {
	return over(s) || s.MyStanding == record.Complete || s.MyStanding == record.Revoked
}

func over(s account.Status) bool {
	return s.Released || s.Cancelled || s.State == record.Expired
}
