package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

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
	onDisk    starts // of the patterns as paths, and of their ways through links
	links     Links
	namedJunk bool
	home      fs.FileInfo // or nil
	advance   func()
}

// A visitor is told what a walk finds. An error from it ends the walk.
type visitor struct {
	// entry gets only Name, Parent and Kind, and the real path if a link was followed.
	entry   func(e listing.Entry, followed string) error
	problem func(path string, err error) error
	skip    func(path string, why reason)
}

// A spot is a folder that a walk has come to.
type spot struct {
	folder    string   // its real path
	entryPath string   // its path in the package
	depth     int      // below the top, or the last link that was followed
	left      []string // the folders of the links that were followed to it
	routes    routes
}

func (in spot) enter(name, followed string, at routes) spot {
	if followed != "" {
		return spot{followed, in.entryPath + "/" + name, 0, append(slices.Clip(in.left), in.folder), at}
	}
	return spot{filepath.Join(in.folder, name), in.entryPath + "/" + name, in.depth + 1, in.left, at}
}

func (w walker) walk(ctx context.Context, v visitor) error {
	var last int32
	var descend func(in spot) error
	take := func(in spot, e listing.Entry, followed string, at routes) error {
		last++
		w.advance()
		if err := v.entry(e, followed); err != nil || e.Kind != listing.Folder {
			return err
		}
		return descend(in.enter(e.Name, followed, at))
	}
	visit := func(in spot, parent int32, name string, mode fs.FileMode) error {
		path := filepath.Join(in.folder, name)
		at := append(in.routes.through(in.folder, name), w.onDisk[path]...)
		if at.surelyPick() || w.excludes(in.entryPath, name) {
			return nil
		}
		followed, mode, why, err := w.resolve(in, name, mode)
		if followed != "" {
			at = append(at, w.onDisk.along(followed).doubted()...)
		}
		if why == "" && at.pick() {
			why = isExcluded
		}
		if why != "" {
			v.skip(path, why)
			return nil
		}
		kind := tree.KindOf(mode)
		if err == nil && kind == 0 {
			err = special(mode)
		}
		if err != nil {
			return v.problem(path, err)
		}
		return take(in, listing.Entry{Name: name, Parent: parent, Kind: kind}, followed, at)
	}
	descend = func(in spot) error {
		children, err := w.readFolder(ctx, in.folder)
		if ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			return v.problem(in.folder, err)
		}
		parent := last
		for _, child := range children {
			if err := visit(in, parent, child.Name(), child.Type()); err != nil {
				return err
			}
		}
		return nil
	}
	if !w.gathered() {
		return descend(spot{folder: w.top, entryPath: w.name, routes: w.parts[0].routes})
	}
	return w.eachPart(func(p part) error {
		if why := w.skipsPart(p); why != "" {
			v.skip(p.path, why)
			return nil
		} else if p.routes.pick() {
			v.skip(p.given, isExcluded)
			return nil
		}
		return take(spot{entryPath: w.name}, listing.Entry{Name: p.name, Kind: tree.KindOf(p.mode)}, p.path, p.routes)
	})
}

// resolve is [spot.follow] for any entry, and also returns why that is never sent.
func (w walker) resolve(in spot, name string, mode fs.FileMode) (followed string, _ fs.FileMode, why reason, err error) {
	if why = w.skips(filepath.Join(in.folder, name), mode); why == "" && mode == fs.ModeSymlink && w.links == FollowLinks {
		if followed, mode, err = in.follow(name); followed != "" {
			why = w.skipsTarget(followed, mode)
		}
	}
	return followed, mode, why, err
}

// readFolder is [os.ReadDir] in steps, since a share can take minutes to list a folder of frames.
func (w walker) readFolder(ctx context.Context, path string) (children []fs.DirEntry, err error) {
	folder, err := openFolder(path)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	for ctx.Err() == nil {
		const namesAtOnce = 256
		some, err := folder.ReadDir(namesAtOnce)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		children = append(children, some...)
		w.advance()
	}
	slices.SortFunc(children, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	return children, nil
}

// openFolder also takes a path that is too long for the system, as one within the package's limit may be below its top.
func openFolder(path string) (*os.File, error) {
	const slash = string(filepath.Separator)
	folder, err := os.Open(path + slash) // which is no FIFO
	for above := filepath.Dir(path); errors.Is(err, syscall.ENAMETOOLONG) && above != filepath.Dir(above); above = filepath.Dir(above) {
		folder, err = os.OpenInRoot(above, path[len(above)+1:]+slash)
	}
	return folder, err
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
