package account

import (
	"cmp"
	"context"
	"os"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/mech/disk"
	"baton/internal/role/sender"
)

// SendFromDrive is [Account.Send], unless the source lies where a drive belongs
// and none is mounted. It knows those places from the user's earlier sends, to
// whomever, and from the system's table.
func (a *Account) SendFromDrive(ctx context.Context, options sender.Options) (sender.Result, error) {
	drives := a.Home.Places("sent", "drives")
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
