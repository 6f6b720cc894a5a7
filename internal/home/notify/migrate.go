package notify

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"baton/internal/system/disk"
)

// Up to commit b613c1b an outbox had a folder for each hook, with a numbered file for each message that
// waited, and a ledger with a file for each id that was ever posted. This file moves those into the log.
const oldFolder, oldLedger = "1", "posted"

type oldFile struct {
	name string
	data []byte
	made time.Time
}

// migrate moves an old outbox into the log. The caller holds the stream's lock. If it is cut short, the next call
// adds only what is missing.
func (s stream) migrate(warn func(string)) error {
	old := filepath.Join(s.dir, oldFolder)
	folders, err := os.ReadDir(old)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var kinds []string
	for _, folder := range folders {
		if folder.IsDir() && folder.Name() != oldLedger {
			kinds = append(kinds, folder.Name())
		}
	}
	entries, err := oldEntries(old, kinds, warn)
	if err != nil {
		return err
	}
	logged, err := s.read()
	if err != nil {
		return err
	}
	moved := map[string]bool{}
	for _, e := range logged {
		moved[fmt.Sprint(e.ID, e.For)] = true
	}
	entries = slices.DeleteFunc(entries, func(e entry) bool { return moved[fmt.Sprint(e.ID, e.For)] })
	for i := range entries {
		entries[i].Number = lastNumber(logged) + int64(i) + 1
	}
	if err := s.append(entries); err != nil {
		return err
	}
	spent := disk.TempName(old) // renamed first, since a half-deleted ledger would be misread
	if err := disk.SyncAfter(s.dir, func() error { return disk.Rename(old, spent) }); err != nil {
		return err
	}
	return os.RemoveAll(spent)
}

// oldEntries returns the ledger's ids, which have no message any more, and then each hook's messages.
func oldEntries(old string, kinds []string, warn func(string)) (entries []entry, _ error) {
	marks, err := oldFiles(filepath.Join(old, oldLedger))
	if err != nil {
		return nil, err
	}
	// A ledger's file holds its message's position among those of the same subject. The first releases left the file
	// empty.
	slices.SortStableFunc(marks, func(a, b oldFile) int {
		return cmp.Or(cmp.Compare(oldNumber(string(a.data)), oldNumber(string(b.data))), a.made.Compare(b.made))
	})
	for _, mark := range marks {
		entries = append(entries, entry{Message: Message{ID: mark.name}})
	}
	posted := historiesOf(entries)
	var halfPosted []entry // baton was killed before every hook had a file
	for _, kind := range kinds {
		files, err := oldFiles(filepath.Join(old, kind))
		if err != nil {
			return nil, err
		}
		slices.SortFunc(files, func(a, b oldFile) int { return cmp.Compare(oldNumber(a.name), oldNumber(b.name)) })
		for _, file := range files {
			var letter struct {
				entry
				Place int // 0 in a message that came from another outbox
			}
			if err := json.Unmarshal(file.data, &letter); err != nil {
				warn(fmt.Sprintf("an event for the %s is lost: %s", kind, err))
				continue
			}
			if letter.For = []string{kind}; posted.has(letter.ID) {
				entries = append(entries, letter.entry)
			} else if letter.Place == 0 {
				letter.Origin = -1
				entries = append(entries, letter.entry)
			} else if !historiesOf(halfPosted).has(letter.ID) {
				letter.For = slices.DeleteFunc(slices.Clone(kinds), func(kind string) bool { return kind == letter.About })
				halfPosted = append(halfPosted, letter.entry)
			}
		}
	}
	return append(entries, halfPosted...), nil
}

func oldNumber(text string) int64 {
	number, _ := strconv.ParseInt(text, 10, 64)
	return number
}

func oldFiles(dir string) (files []oldFile, _ error) {
	found, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range found {
		if strings.HasPrefix(file.Name(), ".") {
			continue
		}
		info, err := file.Info()
		if err != nil {
			return nil, err
		}
		data, err := disk.ReadFile(filepath.Join(dir, file.Name()))
		if err != nil {
			return nil, err
		}
		files = append(files, oldFile{file.Name(), data, info.ModTime()})
	}
	return files, err
}

// oldSince returns when the oldest message was stored that waits to be migrated, or the zero time.
func (s stream) oldSince() (since time.Time) {
	old := os.DirFS(filepath.Join(s.dir, oldFolder))
	names, _ := fs.Glob(old, "*/*") // migrate reports what can't be read
	for _, name := range names {
		if strings.HasPrefix(name, oldLedger+"/") {
			continue
		}
		if info, err := fs.Stat(old, name); err == nil && (since.IsZero() || info.ModTime().Before(since)) {
			since = info.ModTime()
		}
	}
	return since
}
