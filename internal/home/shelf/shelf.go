// Package shelf keeps in a home the large records that it has checked, so that the next command need download and
// verify only what is new. It is a cache: losing it costs only time.
package shelf

import (
	"os"
	"strings"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/record"
	"baton/internal/home"
	"baton/internal/home/note"
	"baton/internal/remote/quorum"
)

const (
	kind = "finished"
	// A file's name has the number of its format, and then the delivery's id.
	namePrefix = "record.1-"
)

// Records returns the client of the record nodes for h's user.
func Records(h *home.Home, client *transport.Client) *quorum.Client {
	return quorum.New(h.Network, h.Key, client).Using(shelf{h})
}

type shelf struct{ home *home.Home }

func (s shelf) key() string { return s.home.ID().String() }

func (s shelf) IDs() (ids []delivery.ID) {
	files, _ := os.ReadDir(s.home.WorkPath(kind, s.key()))
	for _, file := range files {
		if text, is := strings.CutPrefix(file.Name(), namePrefix); is {
			if id, err := delivery.ParseID(text); err == nil {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

func (s shelf) Get(id delivery.ID) *record.Set {
	entries, kept := note.Read[[]record.Entry](s.home, kind, s.key(), namePrefix+id.String())
	if !kept {
		return nil
	}
	set, _ := record.Restore(s.home.Network.Newest(), id, entries) // a later release may have written what this one can't read
	return set
}

func (s shelf) Put(set *record.Set) {
	_ = note.Write(s.home, kind, s.key(), namePrefix+set.ID().String(), set.Entries())
}
