package dest

import (
	"cmp"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"baton/internal/core/listing"
	"baton/internal/files/tree"
)

// setMetadataOfEqual gives the package's permissions and times to the files that may be replaced, and were
// left in place for having the right bytes.
func (d *Dest) setMetadataOfEqual(ctx context.Context) error {
	if !d.consent.ReplacesAny() || d.present[0] != alike {
		return nil
	}
	defer d.final.tree.Release()
	allowed, err := d.area.allowedModes()
	if err != nil { // a full disk must not keep a finished package from its receipt
		d.warn.once("the files that were here keep their permissions and times: "+tree.Cause(err).Error(), d.final.tree.Path(0))
		return nil
	}
	changed := false
	for i := range d.listing.Entries {
		e := &d.listing.Entries[i]
		if e.Kind != listing.File || d.present[i] != alike || !d.consent.replaces(i) {
			continue
		}
		info, err := d.final.tree.Lstat(i)
		if err := cmp.Or(context.Cause(ctx), tree.Failure("examine", d.final.tree.Path(i), err)); err != nil {
			return err
		}
		mode, modTime := (fs.FileMode(e.Mode)|0o400)&allowed, time.Unix(0, e.ModTime)
		if info.Mode().Perm() == mode && info.ModTime().Equal(modTime) {
			continue
		} else if isShared(info) {
			d.warn.once("this file, and maybe more, has other hard links, and so keeps its permissions and time", d.final.tree.Path(i))
			continue
		}
		changed = true
		name := filepath.FromSlash(d.listing.Path(i))
		if cmp.Or(d.volume.chtimes(d.area.dir, name, modTime), d.volume.chmod(d.area.dir, name, mode)) != nil {
			d.warn.once("this file, and maybe more, can't be given the permissions and time that were sent", d.final.tree.Path(i))
		}
	}
	if !changed {
		return nil
	}
	return d.sync(ctx, d.final.tree, false)
}

// allowedModes returns the permissions that the umask leaves a new file.
func (a *area) allowedModes() (fs.FileMode, error) {
	const probe = "mode"
	if err := a.clear(probe); err != nil {
		return 0, err
	}
	f, err := a.own.OpenFile(probe, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fs.ModePerm)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Mode().Perm(), nil
}
