package dest

import (
	"context"
	"path/filepath"
	"slices"

	"baton/internal/files/tree"
)

// A step is what an update does to one path.
type step struct {
	Path []byte // in the destination, with slashes
	Old  *state
}

// removeCut deletes what [Dest.proveCut] allows. What it can't delete stays, and [Dest.Extra] names it.
func (d *Dest) removeCut(ctx context.Context) error {
	steps, err := d.proveCut(ctx)
	if err != nil {
		return err
	}
	emptied := map[string]bool{}
	for _, s := range slices.Backward(steps) {
		name := filepath.FromSlash(string(s.Path))
		if now, err := d.area.match(ctx, name, d.clock, byBytes, *s.Old); err != nil {
			return err
		} else if now != nil && d.area.dir.Remove(name) == nil {
			delete(emptied, name)
			emptied[filepath.Dir(name)] = true
		}
	}
	for folder := range emptied {
		if err := d.volume.syncFolder(d.area.dir, folder); err != nil {
			return tree.Failure("sync", filepath.Join(d.area.dirPath, folder), err)
		}
	}
	return nil
}
