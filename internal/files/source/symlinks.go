package source

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
)

// SymlinkPolicy says what becomes of a symlink that leads out of the package, and so would lead nowhere on a
// recipient's disk. Other symlinks are always sent as symlinks.
type SymlinkPolicy string

// The choices.
const (
	RefuseSymlinks SymlinkPolicy = ""
	FollowSymlinks SymlinkPolicy = "follow" // the symlink's target is sent under the symlink's name
	KeepSymlinks   SymlinkPolicy = "keep"
)

// ErrSymlinksOut is in the error of a scan that refused a symlink out of the package.
var ErrSymlinksOut = errors.New("links lead out of the package")

var errLoop = errors.New("the link leads to a folder that holds it")

// Check refuses a value that is none of the choices.
func (l SymlinkPolicy) Check() error {
	if l != RefuseSymlinks && l != FollowSymlinks && l != KeepSymlinks {
		return fault.Usage.Errorf("links are followed, kept or refused, not %.40q", string(l))
	}
	return nil
}

// follow returns the real path and the type of the target of the symlink called name. It returns no path if the
// symlink is sent as it is.
func (in spot) follow(name string) (resolved string, mode fs.FileMode, err error) {
	symlink := filepath.Join(in.folder, name)
	target, err := os.Readlink(symlink)
	if err != nil || !listing.Climbs(target, in.depth) {
		return "", fs.ModeSymlink, err
	}
	var info fs.FileInfo
	if resolved, err = filepath.EvalSymlinks(symlink); err == nil {
		info, err = os.Stat(resolved)
	}
	switch {
	case err != nil:
		return "", 0, fmt.Errorf("the link to %s can't be followed: %w", printable.Text(target), tree.Cause(err))
	case slices.ContainsFunc(append(in.left, in.folder), func(folder string) bool { return within(resolved, folder) }):
		return "", 0, errLoop
	}
	return resolved, info.Mode().Type(), nil
}

// refuseSymlinks returns an error that names each symlink out of the package, or nil.
func (s *Source) refuseSymlinks() error {
	var symlinks tree.Problems
	for i, e := range s.listing.Entries {
		// The parts of a gathered folder are not neighbours on the sender's disk, so a symlink may not leave its part.
		if s.listing.Leaves(i) || e.Kind == listing.Symlink && s.walker.gathered() && listing.Climbs(e.Target, s.listing.Depth(i)-1) {
			symlinks.Add(s.tree.Path(i), "to "+printable.Text(e.Target))
		}
	}
	if err := symlinks.Err(", and a recipient would find nothing behind them"); err != nil {
		return fault.WithHint(fault.Local.Errorf("%w%w", ErrSymlinksOut, err),
			"--follow-links sends what they lead to, and --keep-links the links alone")
	}
	return nil
}
