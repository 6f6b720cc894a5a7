package browser

import (
	"time"

	"baton/internal/browser/save"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/core/record"
)

// maxObstacles is how many a cover names.
const maxObstacles = 100

// A Cover is what the page shows of a delivery. page/files/types.js repeats it.
type Cover struct {
	From     string    `json:"from"`        // the sender's id
	FromName string    `json:"from_member"` // under which the network admitted the sender, or ""
	Name     string    `json:"name"`
	Title    string    `json:"title"`
	Note     string    `json:"note"`
	Bytes    int64     `json:"bytes"`
	Files    int       `json:"files"`
	Lapses   time.Time `json:"lapses,omitzero"` // when the link stops working, unless it is used

	OneFile  bool `json:"one_file"` // so it can be a download
	Borrows  bool `json:"borrows"`  // from an earlier version, which only the program can follow
	Replaces bool `json:"replaces"` // an earlier version, with whose files it must not be mixed
	Replaced bool `json:"replaced"` // by a later version
	Used     bool `json:"used"`     // this browser owns the link
	Signed   bool `json:"signed"`

	// Obstacles are the first of the entries that can't be saved into a folder.
	Obstacles     []Obstacle `json:"obstacles"`
	ObstacleCount int        `json:"obstacle_count"`
}

// An Obstacle is an entry that a browser can't save.
type Obstacle struct {
	Path string `json:"path"`
	Why  string `json:"why"`
}

func coverOf(l *listing.Listing, sender identity.ID, senderName string, lineage record.Lineage) Cover {
	c := Cover{
		From: sender.String(), FromName: senderName, Name: printable.Text(l.Name), Title: l.Title, Note: l.Note, Bytes: l.ContentBytes(), Files: l.Files(),
		OneFile: l.Entries[0].Kind == listing.File, Obstacles: []Obstacle{},
		Borrows: lineage.Patch() != nil, Replaces: lineage.Number() > 1, Replaced: lineage.Replaced(),
	}
	named := map[int]bool{}
	save.Obstacles(l, func(i int, why string) {
		if !named[i] && len(c.Obstacles) < maxObstacles {
			c.Obstacles = append(c.Obstacles, Obstacle{printable.Text(l.Path(i)), why})
		}
		named[i] = true
	})
	c.ObstacleCount = len(named)
	return c
}
