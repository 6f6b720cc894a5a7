package account

import (
	"encoding/json"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/system/disk"
)

// Spells remember since when each trouble has lasted that is reported only after a while, so that a restart does
// not begin that wait anew. A file that can't be read or written only delays such a report. The zero value keeps
// them in memory.
type Spells struct {
	file    string
	of      map[delivery.ID]spell // the zero id stands for the watch itself
	unsaved bool
}

type spell struct {
	Kind  EventKind
	Since time.Time
	Seen  time.Time // when it was last found to go on
}

// OpenSpells returns the spells that are kept in file.
func OpenSpells(file string) *Spells {
	s := &Spells{file: file}
	if data, err := disk.ReadFile(file); err != nil || json.Unmarshal(data, &s.of) != nil {
		s.of = nil
	}
	return s
}

// Since returns when a delivery's trouble of that kind began. If it is new, that is now.
func (s *Spells) Since(id delivery.ID, kind EventKind) time.Time {
	if s.of == nil {
		s.of = map[delivery.ID]spell{}
	}
	known, now := s.of[id], time.Now()
	if known.Kind != kind || known.Since.After(now) { // the clock may have been set back
		known.Since = now
	}
	s.of[id], s.unsaved = spell{kind, known.Since, now}, true
	return known.Since
}

// SkipPause leaves the time since the last run out of each spell, because the trouble may have ended meanwhile. It
// is for a run that stays, and so can see for itself whether the trouble lasts.
func (s *Spells) SkipPause() {
	now := time.Now()
	for id, known := range s.of {
		s.of[id] = spell{known.Kind, now.Add(-max(known.Seen.Sub(known.Since), 0)), now}
	}
}

// End forgets a delivery's trouble.
func (s *Spells) End(id delivery.ID) {
	if _, known := s.of[id]; known {
		delete(s.of, id)
		s.unsaved = true
	}
}

// Save stores what has changed. If that fails, the next call tries again.
func (s *Spells) Save() {
	if s.unsaved && s.file != "" {
		data, err := json.Marshal(s.of)
		s.unsaved = err != nil || disk.WriteFile(s.file, data, 0o600) != nil
	}
}
