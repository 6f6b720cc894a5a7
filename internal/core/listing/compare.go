package listing

import (
	"slices"
	"strings"
)

// A Difference has the files and symlinks that only one of two versions has, by their paths below the top.
type Difference struct {
	Removed, Added Subset
	Emptied        Subset // the earlier version's entries whose files have lost all their bytes
	skipped        Subset // its entries that a send no longer takes
}

// A Subset is some entries of a listing, in its order.
type Subset struct {
	Entries []int
	Bytes   int64
}

// Compare returns what now has removed from then, and added to it. What a send skips is missing from now even if the
// sender still has it, and an update leaves it in place. So it does not count as removed.
func Compare(then, now *Listing) (d Difference) {
	a, b := cursor{Listing: then, at: -1}, cursor{Listing: now, at: -1}
	a.next()
	b.next()
	for !a.done() || !b.done() {
		switch order := slices.Compare(a.path, b.path); {
		case b.done() || !a.done() && order < 0:
			if a.isSkipped() {
				a.moveTo(&d.skipped)
			} else {
				a.moveTo(&d.Removed)
			}
		case a.done() || order > 0:
			b.moveTo(&d.Added)
		case then.Entries[a.at].Size > 0 && now.Entries[b.at].Size == 0:
			a.moveTo(&d.Emptied)
			b.next()
		default:
			a.next()
			b.next()
		}
	}
	return d
}

// RemovesMost reports whether over half of then's files or bytes are gone. What is added counts against that, so
// renaming files removes nothing.
func (d Difference) RemovesMost(then *Listing) bool {
	files, bytes := then.Files()-len(d.skipped.Entries), then.ContentBytes()-d.skipped.Bytes
	return 2*(len(d.Removed.Entries)-len(d.Added.Entries)) > max(files, 0) || 2*(d.Removed.Bytes+d.Emptied.Bytes-d.Added.Bytes) > bytes
}

// A cursor visits the entries that are no folders. Their paths ascend, element by element.
type cursor struct {
	*Listing
	at   int
	path []string
}

func (c *cursor) done() bool { return c.at == len(c.Entries) }

func (c *cursor) next() {
	for c.at++; !c.done() && c.Entries[c.at].Kind == Folder; {
		c.at++
	}
	c.path = c.path[:0]
	for i := c.at; !c.done() && i != 0; i = int(c.Entries[i].Parent) {
		c.path = append(c.path, c.Entries[i].Name)
	}
	slices.Reverse(c.path)
}

// isSkipped reports whether a name on the entry's path is one that a send skips. A ._NAME may be a resource fork,
// which is sent, unless it has the size that macOS gives to one without a fork, or is no larger than a blank fork.
func (c *cursor) isSkipped() bool {
	const macNoteBytes, blankForkBytes = 4096, 286
	for depth, name := range c.path {
		isJunk := IsJunk(name)
		if strings.HasPrefix(name, "._") {
			size := c.Entries[c.at].Size
			isJunk = depth == len(c.path)-1 && (size == macNoteBytes || size <= blankForkBytes)
		}
		if isJunk || IsPartial(name) || IsHomeTrash("/"+strings.Join(c.path[:depth+1], "/")) {
			return true
		}
	}
	return false
}

func (c *cursor) moveTo(s *Subset) {
	s.Entries, s.Bytes = append(s.Entries, c.at), s.Bytes+c.Entries[c.at].Size
	c.next()
}

// MayBeIn reports whether a folder of this name, which holds what has reports, looks like the package's own folder.
// That is no place for the package: a copy there would leave the files around it old or incomplete.
func (l *Listing) MayBeIn(folder string, has func(name string) bool) bool {
	return folder == l.Name && !has(l.Name) && slices.ContainsFunc(l.Entries[1:], func(e Entry) bool { return e.Parent == 0 && has(e.Name) })
}
