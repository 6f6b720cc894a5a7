package account

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/record"
	"baton/internal/mech/disk"
)

// finished holds the statuses that can change no more, so that a listing reads
// only the other records. It is a cache: losing it costs only time.
type finished map[delivery.ID]Status

// final reports whether nobody is left who could add to the record.
func (s Status) final() bool {
	return s.Released && s.State == record.Delivered && !slices.ContainsFunc(s.Recipients, func(r Recipient) bool {
		return r.State != record.Complete && (r.State != record.Revoked || r.Collected)
	})
}

// finishedFile has the number of its format in its name.
func (a *Account) finishedFile() (string, error) {
	dir, err := a.Home.WorkDir("finished", a.Home.Key.ID().String())
	return filepath.Join(dir, "statuses.1"), err
}

func (a *Account) readFinished() finished {
	var kept finished
	if path, err := a.finishedFile(); err == nil {
		if data, err := os.ReadFile(path); err == nil && json.Unmarshal(data, &kept) == nil && kept != nil {
			return kept
		}
	}
	return finished{}
}

// keepFinished adds the final ones of statuses to kept, and stores it if it grew.
func (a *Account) keepFinished(kept finished, statuses []Status) {
	before := len(kept)
	for _, s := range statuses {
		if s.final() {
			kept[s.Delivery] = s
		}
	}
	if len(kept) == before {
		return
	}
	path, pathErr := a.finishedFile()
	if data, err := json.Marshal(kept); err == nil && pathErr == nil {
		_ = disk.WriteFile(path, data, 0o600)
	}
}

// renamed returns s with the names that v has now.
func (v Viewer) renamed(s Status) Status {
	s.FromName = v.Contacts.NameOf(s.From)
	for i, r := range s.Recipients {
		s.Recipients[i].Name = v.Contacts.NameOf(r.ID)
	}
	return s
}
