package source

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/core/listing"
	"baton/internal/mech/tree"
)

var errSpecial = errors.New("only files, folders and links can be sent")

// A walker finds the names below a folder, in the listing's order, without
// examining each entry.
type walker struct {
	top, name string
	exclude   []listing.Pattern
}

// A visitor is told what a walk finds. An error from it ends the walk.
type visitor struct {
	entry   func(listing.Entry) error // with only Name, Parent and Kind set
	problem func(path string, err error) error
	junk    func(folder, name string)
}

func (w walker) walk(ctx context.Context, v visitor) error {
	var last int32
	var descend func(folder, entryPath string) error
	descend = func(folder, entryPath string) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		children, err := os.ReadDir(folder)
		if err != nil {
			return v.problem(folder, err)
		}
		parent := last
		for _, child := range children {
			name, kind := child.Name(), tree.KindOf(child.Type())
			switch {
			case w.excludes(entryPath, name):
			case listing.IsJunk(name):
				v.junk(folder, name)
			case kind == 0:
				err = v.problem(filepath.Join(folder, name), special(child.Type()))
			default:
				last++
				err = v.entry(listing.Entry{Name: name, Parent: parent, Kind: kind})
				if err == nil && kind == listing.Folder {
					err = descend(filepath.Join(folder, name), entryPath+"/"+name)
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	return descend(w.top, w.name)
}

func (w walker) excludes(folderPath, name string) bool {
	return slices.ContainsFunc(w.exclude, func(p listing.Pattern) bool { return p.Matches(folderPath + "/" + name) })
}

func special(mode fs.FileMode) error {
	what := "a special file"
	switch {
	case mode&fs.ModeNamedPipe != 0:
		what = "a FIFO"
	case mode&fs.ModeSocket != 0:
		what = "a socket"
	case mode&fs.ModeDevice != 0:
		what = "a device"
	}
	return fmt.Errorf("it is %s, and %w", what, errSpecial)
}
