// Package listing describes the files of a package.
//
// A package is its encoded listing followed by its contents: the bytes of all regular files, end to end, in the
// listing's order. Names, symlink targets, the title and the note are raw bytes chosen by the sender; pass them
// through printable.Text before showing them.
package listing

import (
	"slices"
	"strings"
)

// The limits of a listing. [Listing.Validate] enforces all but the first.
const (
	MaxEncodedBytes = 336 << 20 // what the other limits allow, rounded up
	MaxEntries      = 1 << 21   // a million files, each in its own folder
	MaxContentBytes = 1 << 50
	MaxNameBytes    = 765 // 255 UTF-16 units, the most on NTFS and APFS, as UTF-8
	MaxPathBytes    = 4095
	MaxDepth        = 255
	MaxTextBytes    = 256 << 20 // all names and symlink targets together
	MaxTitleBytes   = 1 << 10
	MaxNoteBytes    = 64 << 10
)

// A Kind is the type of an entry.
type Kind uint8

// The kinds. Their values are part of the format.
const (
	File Kind = iota + 1
	Folder
	Symlink
)

func (k Kind) String() string {
	switch k {
	case File:
		return "file"
	case Folder:
		return "folder"
	case Symlink:
		return "link"
	}
	return "special file"
}

// An Entry is a file, a folder or a symbolic link.
type Entry struct {
	Name    string // the last element of its path; "" for entry 0
	Target  string // symlinks only
	Size    int64  // files only
	ModTime int64  // files only: nanoseconds since 1970
	Parent  int32  // the index of its folder; 0 for entry 0
	Mode    uint16 // files and folders: the nine permission bits
	Kind    Kind
}

// A Listing is everything about a package but its files' bytes.
type Listing struct {
	Name        string // the last element of the path that was sent
	Title, Note string

	// Entries[0] is the file or folder that was sent. Each folder is followed
	// by what it holds, depth first, in the order of the names' bytes.
	Entries []Entry
}

// Path returns entry i's path with slashes, starting with the package's name.
func (l *Listing) Path(i int) string {
	if i == 0 {
		return l.Name
	}
	return l.Name + "/" + l.Inner(i)
}

// Inner returns entry i's path below the package's folder, or "." for entry 0.
func (l *Listing) Inner(i int) string {
	if i == 0 {
		return "."
	}
	names := make([]string, 0, 8)
	for ; i != 0; i = int(l.Entries[i].Parent) {
		names = append(names, l.Entries[i].Name)
	}
	slices.Reverse(names)
	return strings.Join(names, "/")
}

// Base returns the last element of entry i's path.
func (l *Listing) Base(i int) string {
	if i == 0 {
		return l.Name
	}
	return l.Entries[i].Name
}

// ContentBytes adds up the sizes of all files.
func (l *Listing) ContentBytes() int64 {
	var total int64
	for i := range l.Entries {
		total += l.Entries[i].Size
	}
	return total
}

// Files counts the regular files.
func (l *Listing) Files() int {
	count := 0
	for i := range l.Entries {
		if l.Entries[i].Kind == File {
			count++
		}
	}
	return count
}

// SameFiles reports whether two listings differ in no more than times and modes.
func (l *Listing) SameFiles(other *Listing) bool {
	return l.Name == other.Name && l.Title == other.Title && l.Note == other.Note && slices.EqualFunc(l.Entries, other.Entries, func(a, b Entry) bool {
		a.ModTime, a.Mode = b.ModTime, b.Mode
		return a == b
	})
}
