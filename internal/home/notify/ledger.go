package notify

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"baton/internal/system/disk"
)

const ledgerName = "posted"

// A ledger has the id of each message that was ever posted. Each is the name of a file,
// which holds its place among those of its subject.
type ledger struct {
	dir string
	ids map[string][]string // by subject, oldest first
}

func subjectOf(id string) string {
	subject, _, _ := strings.Cut(id, ".")
	return subject
}

// readLedger puts first the files of earlier versions, which are empty, in the order of their times.
func readLedger(dir string) (*ledger, error) {
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	type mark struct {
		id    string
		place int
		made  time.Time
	}
	var marks []mark
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		data, err := disk.ReadFile(filepath.Join(dir, entry.Name()))
		if err != nil {
			return nil, err
		}
		place, _ := strconv.Atoi(string(data))
		marks = append(marks, mark{entry.Name(), place, info.ModTime()})
	}
	slices.SortStableFunc(marks, func(a, b mark) int { return cmp.Or(a.place-b.place, a.made.Compare(b.made)) })
	l := &ledger{dir, map[string][]string{}}
	for _, m := range marks {
		l.add(m.id)
	}
	return l, nil
}

func (l *ledger) has(id string) bool { return slices.Contains(l.ids[subjectOf(id)], id) }

func (l *ledger) nextPlace(id string) int { return len(l.ids[subjectOf(id)]) + 1 }

func (l *ledger) add(id string) { l.ids[subjectOf(id)] = append(l.ids[subjectOf(id)], id) }

func (l *ledger) store(id string, place int) error {
	return disk.WriteFile(filepath.Join(l.dir, id), []byte(strconv.Itoa(place)), 0o600)
}
