package web

import (
	"baton"
	"baton/internal/core/printable"
)

// changes are [baton.Changes] as a transfer's row shows them.
type changes struct {
	Added   someFiles `json:"added"`
	Changed someFiles `json:"changed"`
	Removed someFiles `json:"removed"`
}

type someFiles struct {
	Count int      `json:"count"`
	First []string `json:"first,omitempty"`
}

func changesOf(c *baton.Changes) *changes {
	if c == nil {
		return nil
	}
	some := func(paths []string) (files someFiles) {
		for _, path := range paths[:min(len(paths), shownNames)] {
			files.First = append(files.First, printable.Text(path))
		}
		files.Count = len(paths)
		return files
	}
	return &changes{some(c.Added), some(c.Changed), some(c.Removed)}
}
