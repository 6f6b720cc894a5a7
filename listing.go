package baton

import (
	"baton/internal/home/label"
)

// A Label is a package's name, title and note.
type Label struct {
	Name  string `json:"name"` // of the file or folder, printable
	Title string `json:"title"`
	Note  string `json:"note"`
}

// Heading returns the title, or else the name.
func (l Label) Heading() string { return label.Label(l).Heading() }

// An Entry is a file, a folder or a symbolic link.
type Entry struct {
	Name    string // the last element of its path; "" for entry 0
	Target  string // symlinks only
	Size    int64  // files only
	ModTime int64  // files only: nanoseconds since 1970
	Parent  int32  // the index of its folder; 0 for entry 0
	Mode    uint16 // files and folders: the nine permission bits
	Kind    EntryKind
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
func (l *Listing) Path(i int) string { return l.internal().Path(i) }

// Inner returns entry i's path below the package's folder, or "." for entry 0.
func (l *Listing) Inner(i int) string { return l.internal().Inner(i) }

// Base returns the last element of entry i's path.
func (l *Listing) Base(i int) string { return l.internal().Base(i) }

// Depth returns how many folders lie between the top and entry i.
func (l *Listing) Depth(i int) int { return l.internal().Depth(i) }

// ContentBytes adds up the sizes of all files.
func (l *Listing) ContentBytes() int64 { return l.internal().ContentBytes() }

// Files counts the regular files.
func (l *Listing) Files() int { return l.internal().Files() }

// Warnings returns a printable line for each name that some common file system refuses, each pair of names that
// such a file system treats as the same, and each symlink that leads out of the package. After 100 lines, a last
// line counts the rest.
func (l *Listing) Warnings() []string { return l.internal().Warnings() }
