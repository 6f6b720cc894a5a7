package notify

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/printable"
	"baton/internal/home/eventlog"
	"baton/internal/system/disk"
)

// streamPrefix sets the outboxes' streams apart from others in the log.
const streamPrefix = "hooks/"

// An entry is a message as the log has it.
type entry struct {
	Number int64    // counts the stream's entries, from 1
	For    []string `json:",omitempty"` // the kinds of hook that are to get it
	// Absent are more kinds that are to get it. The run that posted it had no such hook, but an earlier run had.
	Absent []string `json:",omitempty"`
	Message
	// Origin is set in an entry that was taken over from another outbox. It is the offset in the log at which the
	// original entry ends.
	Origin int64 `json:",omitempty"`
	// Taken says that the hook has had the message, which is kept only to be sent again after the repeat of a message
	// that it has overtaken.
	Taken bool `json:",omitempty"`

	age int64 // orders the entries that were read from the log, also those of several streams
}

// A cursor says how far one hook has come in a stream. The hook is done with every entry up to Through, except those
// in Open. Open entries that are also in Taken only wait to follow the repeat of another.
type cursor struct {
	Through     int64
	Open, Taken []int64 `json:",omitempty"`
	Target      string  `json:",omitempty"` // whose cursor it is; see [targetOf]
	Owner       []byte  `json:",omitempty"` // of the outbox, when this cursor was put aside
}

// A stream is one outbox's part of the log. Its folder has its lock and its hooks' cursors.
type stream struct {
	log eventlog.Log
	dir string
}

// name returns the stream's name, which stays the same when the home is moved.
func (s stream) name() string {
	return streamPrefix + filepath.Base(filepath.Dir(s.dir)) + "/" + filepath.Base(s.dir)
}

// read returns the entries in the order of their numbers. It skips the duplicates that a retried append may have
// left.
func (s stream) read() (entries []entry, _ error) {
	own := s.name()
	err := eventlog.Read(s.log, func(name string) bool { return name == own }, func(line eventlog.Line[entry]) {
		e := line.Entry
		if e.age = line.End; e.Origin > 0 {
			e.age = e.Origin
		}
		if e.Number > lastNumber(entries) {
			entries = append(entries, e)
		}
	})
	return entries, err
}

func (s stream) append(entries []entry) error { return eventlog.Append(s.log, s.name(), entries...) }

func lastNumber(entries []entry) int64 {
	if len(entries) == 0 {
		return 0
	}
	return entries[len(entries)-1].Number
}

const cursorSuffix = ".cursor.1"

func (s stream) cursorPath(kind string) string { return filepath.Join(s.dir, kind+cursorSuffix) }

// cursor reads a hook's cursor. If the file is damaged, it starts from the beginning: a hook may get an event twice,
// but must not miss one.
func (s stream) cursor(kind string, warn func(string)) (c cursor, _ error) {
	data, err := disk.ReadFile(s.cursorPath(kind))
	if errors.Is(err, fs.ErrNotExist) {
		return c, nil
	} else if err == nil && json.Unmarshal(data, &c) != nil {
		warn(fmt.Sprintf("%s is damaged, so the %s gets its earlier events again", printable.Text(s.cursorPath(kind)), kind))
		return cursor{}, nil
	}
	return c, err
}

func (s stream) setCursor(kind string, c cursor) error {
	data, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return disk.WriteFile(s.cursorPath(kind), data, 0o600)
}

// waiting returns the letters that a hook at c has yet to take.
func (c cursor) waiting(kind string, entries []entry) (letters []*letter) {
	for _, e := range entries {
		if (slices.Contains(e.For, kind) || slices.Contains(e.Absent, kind)) && c.awaits(e.Number) {
			e.Taken = e.Taken || slices.Contains(c.Taken, e.Number)
			letters = append(letters, &letter{entry: e})
		}
	}
	return letters
}

func (c cursor) awaits(number int64) bool {
	return number > c.Through || slices.Contains(c.Open, number)
}

// missing counts the entries that the hook at c has never taken, and that the log has lost.
func (c cursor) missing(entries []entry) int64 {
	missing := int64(len(c.Open)-len(c.Taken)) + max(lastNumber(entries)-c.Through, 0)
	for _, e := range entries {
		if c.awaits(e.Number) && !slices.Contains(c.Taken, e.Number) {
			missing--
		}
	}
	return missing
}

// histories has the ids of the messages that an outbox has posted itself, by subject, oldest first.
type histories map[string][]string

func historiesOf(entries []entry) histories {
	h := histories{}
	for _, e := range entries {
		if e.Origin == 0 && !h.has(e.ID) {
			h.add(e.ID)
		}
	}
	return h
}

func (h histories) has(id string) bool { return slices.Contains(h[subjectOf(id)], id) }

func (h histories) add(id string) { h[subjectOf(id)] = append(h[subjectOf(id)], id) }

func subjectOf(id string) string {
	subject, _, _ := strings.Cut(id, ".")
	return subject
}

// Each calls see with the messages of all outboxes, oldest first, and with each id once.
func Each(log eventlog.Log, see func(Message)) error {
	seen := map[string]bool{}
	return eventlog.Read(log, func(name string) bool { return strings.HasPrefix(name, streamPrefix) }, func(line eventlog.Line[entry]) {
		if m := line.Entry.Message; m.Body != nil && !seen[m.ID] {
			seen[m.ID] = true
			see(m)
		}
	})
}
