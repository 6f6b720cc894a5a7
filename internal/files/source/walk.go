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
	"baton/internal/files/tree"
)

var errSpecial = errors.New("only files, folders and links can be sent")

// A walker finds the names below a folder, in the listing's order, without
// examining each entry.
type walker struct {
	top, name string // top is "" if the parts are gathered
	parts     []part
	exclude   []listing.Pattern
	links     Links
}

// A visitor is told what a walk finds. An error from it ends the walk.
type visitor struct {
	// entry gets only Name, Parent and Kind, and the real path if a link was followed.
	entry   func(e listing.Entry, followed string) error
	problem func(path string, err error) error
	junk    func(folder, name string)
}

// A spot is a folder that a walk has come to.
type spot struct {
	folder    string   // its real path
	entryPath string   // its path in the package
	depth     int      // below the top, or the last link that was followed
	left      []string // the folders of the links that were followed to it
}

func (in spot) enter(name, followed string) spot {
	if followed != "" {
		return spot{followed, in.entryPath + "/" + name, 0, append(slices.Clip(in.left), in.folder)}
	}
	return spot{filepath.Join(in.folder, name), in.entryPath + "/" + name, in.depth + 1, in.left}
}

func (w walker) walk(ctx context.Context, v visitor) error {
	var last int32
	var descend func(in spot) error
	take := func(in spot, e listing.Entry, followed string) error {
		last++
		if err := v.entry(e, followed); err != nil || e.Kind != listing.Folder {
			return err
		}
		return descend(in.enter(e.Name, followed))
	}
	visit := func(in spot, parent int32, name string, mode fs.FileMode) (err error) {
		var followed string
		if mode == fs.ModeSymlink && w.links == FollowLinks {
			followed, mode, err = in.follow(name)
		}
		kind := tree.KindOf(mode)
		if err == nil && kind == 0 {
			err = special(mode)
		}
		if err != nil {
			return v.problem(filepath.Join(in.folder, name), err)
		}
		return take(in, listing.Entry{Name: name, Parent: parent, Kind: kind}, followed)
	}
	descend = func(in spot) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		children, err := os.ReadDir(in.folder)
		if err != nil {
			return v.problem(in.folder, err)
		}
		parent := last
		for _, child := range children {
			switch name := child.Name(); {
			case w.excludes(in.entryPath, name):
			case listing.IsJunk(name):
				v.junk(in.folder, name)
			default:
				if err := visit(in, parent, name, child.Type()); err != nil {
					return err
				}
			}
		}
		return nil
	}
	if !w.gathered() {
		return descend(spot{folder: w.top, entryPath: w.name})
	}
	return w.eachPart(func(p part) error {
		return take(spot{entryPath: w.name}, listing.Entry{Name: p.name, Kind: tree.KindOf(p.mode)}, p.path)
	})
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
