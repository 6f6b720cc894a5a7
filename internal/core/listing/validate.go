package listing

import (
	"errors"
	"fmt"
	"strings"

	"baton/internal/core/printable"
)

// Validate reports the first rule or limit that l breaks. In a valid listing
// every path is unique, stays below the package's name and passes through
// folders only.
func (l *Listing) Validate() error {
	if err := CheckLabels(l.Title, l.Note); err != nil {
		return err
	}
	if n := len(l.Entries); n == 0 || n > MaxEntries {
		return fmt.Errorf("it has %d entries; a package has 1 to %d", n, MaxEntries)
	}
	if top := l.Entries[0]; top.Name != "" || top.Parent != 0 || top.Kind == Symlink {
		return errors.New("it does not start with the file or folder that was sent")
	}
	var (
		open          trail
		content, text int64
	)
	for i, e := range l.Entries {
		name := l.Base(i)
		if err := errors.Join(checkName(name), e.checkFields(), open.enter(i, name, e)); err != nil {
			return fmt.Errorf("entry %d (%.100s): %w", i, printable.Text(name), err)
		}
		if content += e.Size; content > MaxContentBytes {
			return fmt.Errorf("its files hold more than %d bytes", int64(MaxContentBytes))
		}
		if text += int64(len(e.Name) + len(e.Target)); text > MaxTextBytes {
			return errTooMuchText
		}
	}
	return nil
}

var errTooMuchText = fmt.Errorf("its names and link targets take more than %d MiB", MaxTextBytes>>20)

// CheckLabels fails unless a listing can carry this title and note.
func CheckLabels(title, note string) error {
	if len(title) > MaxTitleBytes {
		return fmt.Errorf("the title has %d bytes; the limit is %d", len(title), MaxTitleBytes)
	}
	if len(note) > MaxNoteBytes {
		return fmt.Errorf("the note has %d bytes; the limit is %d", len(note), MaxNoteBytes)
	}
	return nil
}

func checkName(name string) error {
	if name == "" || name == "." || name == ".." || strings.ContainsAny(name, "/\x00") {
		return errors.New("not a file name")
	}
	if len(name) > MaxNameBytes {
		return fmt.Errorf("the name is longer than %d bytes", MaxNameBytes)
	}
	return nil
}

func (e Entry) checkFields() error {
	switch {
	case e.Kind < File || e.Kind > Symlink:
		return fmt.Errorf("unknown kind %d", e.Kind)
	case e.Mode > 0o777:
		return fmt.Errorf("mode %o has special bits", e.Mode)
	case e.Size < 0 || e.Size > MaxContentBytes:
		return fmt.Errorf("impossible size %d", e.Size)
	case e.Kind != File && (e.Size != 0 || e.ModTime != 0),
		e.Kind != Symlink && e.Target != "",
		e.Kind == Symlink && e.Mode != 0:
		return fmt.Errorf("has a field that no %s has", e.Kind)
	case e.Kind == Symlink && (e.Target == "" || len(e.Target) > MaxPathBytes || strings.Contains(e.Target, "\x00")):
		return errors.New("impossible link target")
	}
	return nil
}

// A trail is the chain of folders that the next entry may belong to.
type trail []openFolder

type openFolder struct {
	index, pathBytes int
	lastName         string
}

// enter checks that entry i is in its place in depth-first order.
func (t *trail) enter(i int, name string, e Entry) error {
	pathBytes := len(name)
	if i > 0 {
		for len(*t) > 0 && (*t)[len(*t)-1].index != int(e.Parent) {
			*t = (*t)[:len(*t)-1]
		}
		if len(*t) == 0 {
			return errors.New("does not follow its folder")
		}
		parent := &(*t)[len(*t)-1]
		if name <= parent.lastName {
			return errors.New("repeated or out of order")
		}
		parent.lastName = name
		pathBytes += parent.pathBytes + 1
	}
	if pathBytes > MaxPathBytes || len(*t) > MaxDepth {
		return fmt.Errorf("the path is longer than %d bytes or deeper than %d folders", MaxPathBytes, MaxDepth)
	}
	if e.Kind == Folder {
		*t = append(*t, openFolder{index: i, pathBytes: pathBytes})
	}
	return nil
}
