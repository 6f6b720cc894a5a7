package web

import (
	"baton"
	"baton/internal/core/printable"
)

// shownChanges is how many files of each kind a transfer's row names.
const shownChanges = 50

// changes are [baton.Changes], short enough to be kept with a row.
type changes struct {
	Added   someFiles `json:"added"`
	Changed someFiles `json:"changed"`
	Removed someFiles `json:"removed"`
}

type someFiles struct {
	Count int      `json:"count"`
	First []string `json:"first"`
}

func changesOf(c *baton.Changes) *changes {
	if c == nil {
		return nil
	}
	some := func(paths []string) someFiles {
		files := someFiles{Count: len(paths)}
		for _, path := range paths[:min(len(paths), shownChanges)] {
			files.First = append(files.First, printable.Text(path))
		}
		return files
	}
	return &changes{some(c.Added), some(c.Changed), some(c.Removed)}
}
