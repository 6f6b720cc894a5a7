// Package eventlog keeps a home's one log of events: a file of JSON lines that is only ever
// appended to. Each line belongs to a stream, which names the work that wrote it.
package eventlog

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"baton/internal/home"
	"baton/internal/system/disk"
)

// format names the log's folder.
const format = "1"

// A Log may be used by any number of processes at once.
type Log struct{ Dir string }

// Of returns a home's log.
func Of(h *home.Home) Log { return Log{h.WorkPath("events", format)} }

// Path returns the log's file.
func (l Log) Path() string { return filepath.Join(l.Dir, "log.jsonl") }

// A Line is one entry of a stream. A stream's name has no character that JSON escapes.
type Line[T any] struct {
	Stream string `json:"stream"`
	Entry  T      `json:"entry"`
	End    int64  `json:"-"` // its end in the file, which orders the lines of all streams
}

// lineStart lets a reader pass over other streams without decoding them.
var lineStart = []byte(`{"stream":"`)

// Append adds entries to a stream. Once it returns nil they survive a power cut. After an error, some may be there.
func Append[T any](l Log, stream string, entries ...T) error {
	if len(entries) == 0 {
		return nil
	}
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for _, entry := range entries {
		if err := encoder.Encode(Line[T]{Stream: stream, Entry: entry}); err != nil {
			return err
		}
	}
	if err := disk.MkdirAll(l.Dir, 0o700); err != nil {
		return err
	}
	file, err := disk.System{}.OpenFile(l.Path(), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(l.write(file, lines.Bytes()), file.Sync(), file.Close())
}

// write puts lines at the end of file. It first ends a line that a crash or a full disk has cut short.
func (l Log) write(file disk.File, lines []byte) error {
	unlock, err := disk.AwaitLock(filepath.Join(l.Dir, "lock"))
	if err != nil {
		return err
	}
	defer unlock()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	last := []byte{'\n'}
	if info.Size() == 0 {
		err = disk.SyncDir(l.Dir)
	} else {
		_, err = file.ReadAt(last, info.Size()-1)
	}
	if err != nil {
		return err
	} else if last[0] != '\n' {
		lines = append([]byte{'\n'}, lines...)
	}
	_, err = file.WriteAt(lines, info.Size())
	return err
}

// Read calls see with each line of the streams that are wanted, oldest first. It passes over lines that are cut short or damaged.
func Read[T any](l Log, wanted func(stream string) bool, see func(Line[T])) error {
	file, err := os.Open(l.Path())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for lines, end := bufio.NewReaderSize(file, 64<<10), int64(0); ; {
		text, err := lines.ReadBytes('\n')
		end += int64(len(text))
		rest, begun := bytes.CutPrefix(text, lineStart)
		stream, _, _ := bytes.Cut(rest, []byte{'"'})
		if begun && wanted(string(stream)) {
			if line := (Line[T]{End: end}); json.Unmarshal(text, &line) == nil {
				see(line)
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
