package rig

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"

	"baton/internal/lab/rig/spindle"
	"baton/internal/system/disk"
)

// Spinning names the kind of [spindle] disk on which some files lie, if any. It needs a single machine.
type Spinning struct {
	Relays             string // each has its own
	Sources, Downloads string
}

// spinning returns the kind of disk of each folder that has one.
func (r *run) spinning() map[string]string {
	kinds := map[string]string{filepath.Join(r.Dir, "sources"): r.Spinning.Sources, filepath.Join(r.Dir, "downloads"): r.Spinning.Downloads}
	for _, relay := range r.relays {
		kinds[filepath.Join(r.Dir, relay.Name)] = r.Spinning.Relays
	}
	maps.DeleteFunc(kinds, func(_, kind string) bool { return kind == "" })
	return kinds
}

// spinUp mounts the disks until the result is called, which is due also after an error.
func (r *run) spinUp(ctx context.Context) (stop func(), _ error) {
	var mounted []func() error
	stop = func() {
		for _, unmount := range mounted {
			r.check(unmount())
		}
	}
	for dir, kind := range r.spinning() {
		unmount, err := spindle.Mount(ctx, kind, dir)
		if err != nil {
			return stop, err
		}
		mounted = append(mounted, unmount)
	}
	return stop, nil
}

// coolDisks has the next reads come from the spinning disks, as they would hours later.
func (r *run) coolDisks() {
	for dir := range r.spinning() {
		r.check(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				err = disk.UncachePath(path)
			}
			if errors.Is(err, fs.ErrNotExist) { // a running node's files come and go
				return nil
			}
			return err
		}))
	}
}
