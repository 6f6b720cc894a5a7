package account

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/mech/disk"
	"baton/internal/role/sender"
)

// SendChecked is [Account.Send] for a path that a person chose. It leaves out the
// user's home, and refuses a source that lies where a drive belongs and none is
// mounted. It knows those places from earlier transfers, and from the system's table.
func (a *Account) SendChecked(ctx context.Context, options sender.Options) (sender.Result, error) {
	drives := a.drives()
	noted, note := drives.AbsentDrive(options.Path)
	path, mount, unknown := disk.Locate(options.Path) // the scan says what is wrong with a path
	if absent := cmp.Or(noted, disk.AwaitsDrive(path)); absent != "" && !options.Again {
		return sender.Result{}, fault.WithHint(fault.Local.Errorf("no drive is mounted at %s, where one belongs", printable.Text(absent)),
			"mount it and run the same command again; to send what is there now, add --again")
	}
	if unknown == nil {
		if err := drives.Note(mount); err != nil {
			return sender.Result{}, err
		}
		options.Exclude = slices.Concat(options.Exclude, a.homeWithin(path))
	}
	sent, err := a.Send(ctx, options)
	if err != nil {
		return sent, err
	}
	if note != "" {
		_ = os.Remove(note) // at worst --again is needed once more
	}
	if sent.Bytes == 0 {
		a.Progress.Warn(printable.Text(options.Path) + " holds no data: only names were sent")
	}
	return sent, nil
}

var globEscapes = strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`)

// homeWithin returns the pattern for the user's home, if that lies below a real path.
func (a *Account) homeWithin(source string) []string {
	dir, _ := disk.RealPath(a.Home.Dir)
	inner, err := filepath.Rel(source, dir)
	if err != nil || inner == "." || !filepath.IsLocal(inner) {
		return nil
	}
	a.Progress.Warn("skipped " + printable.Text(dir) + ": baton keeps your key and its notes there")
	return []string{"./" + globEscapes.Replace(filepath.ToSlash(inner))}
}
