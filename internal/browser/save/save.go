// Package save has the [endpoint.Destination]s of a browser: a folder that the user has chosen, a download, and a file
// that the user shows to the page.
//
// A browser's word that it has taken some bytes proves nothing: on a full disk a download can end well and leave no
// file. So no destination here commits before it has read every byte back from where the user will find it.
//
// The browser is behind the interfaces of this package, so all its rules are tested without one.
package save

import (
	"fmt"
	"strings"

	"baton/internal/core/listing"
)

// horizonBytes bounds the pieces that wait in memory for a download, and the files that a closed tab leaves unfinished.
const horizonBytes = 128 << 20

const (
	// draftSuffix is added to a file's name while Chromium writes it.
	draftSuffix = ".crswap"
	// maxNameBytes leaves room for that suffix and a counter.
	maxNameBytes = 240
)

// Obstacles calls found for each entry that no browser can save into a folder as it is. A page can't tell which file
// system it writes to, so the rules of all apply.
func Obstacles(l *listing.Listing, found func(i int, why string)) {
	l.Unportable(found)
	for i, entry := range l.Entries {
		switch name := l.Base(i); {
		case entry.Kind == listing.Symlink:
			found(i, "a browser can't make a symbolic link")
		case len(name) > maxNameBytes:
			found(i, fmt.Sprintf("a browser allows at most %d bytes in a name", maxNameBytes))
		case strings.HasSuffix(strings.ToLower(name), draftSuffix):
			found(i, "a browser keeps this name for its own files")
		}
	}
}

// everything returns the range of all of l's contents, or none if there are none.
func everything(l *listing.Listing) []listing.Range {
	if bytes := l.ContentBytes(); bytes > 0 {
		return []listing.Range{{Length: bytes}}
	}
	return nil
}
