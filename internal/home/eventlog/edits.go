package eventlog

import (
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// editStream records when this home made each edit, for the kinds of statement that carry no time.
const editStream = "edits"

type edit struct {
	Statement digest.Hash
	Time      time.Time
}

// NoteEdits notes that statements have just been put on record.
func (l Log) NoteEdits(statements []signed.Message) error {
	var edits []edit
	for _, m := range statements {
		if m.Kind == (statement.Amendment{}).Kind() || m.Kind == (statement.Cancellation{}).Kind() {
			edits = append(edits, edit{m.Hash(), time.Now().UTC().Truncate(time.Millisecond)})
		}
	}
	return Append(l, editStream, edits...)
}

// EditTimes returns when each statement was first noted, by its hash.
func (l Log) EditTimes() (map[digest.Hash]time.Time, error) {
	times := map[digest.Hash]time.Time{}
	return times, Read(l, func(stream string) bool { return stream == editStream }, func(line Line[edit]) {
		if _, noted := times[line.Entry.Statement]; !noted {
			times[line.Entry.Statement] = line.Entry.Time
		}
	})
}
