package account

import (
	"context"

	"baton/internal/home"
	"baton/internal/role/recipient"
	"baton/internal/system/disk"
)

// drives are the mount points of all that the user has sent and received.
func (a *Account) drives() home.Places { return a.Home.Drives() }

// Receive is like [recipient.Receive], unless the folder lies where an earlier
// transfer found a drive and none is mounted.
func (a *Account) Receive(ctx context.Context, options recipient.Options) (recipient.Result, error) {
	if options.Store != nil {
		return recipient.Receive(ctx, options)
	} else if err := a.UseDrive(options.Out); err != nil {
		return recipient.Result{}, err
	}
	return recipient.Receive(ctx, options)
}

// UseDrive fails if a drive that an earlier transfer found at folder is not mounted. Otherwise it notes the
// folder's drive for later transfers.
func (a *Account) UseDrive(folder string) error {
	if err := a.drives().CheckMounted(folder); err != nil {
		return err
	}
	if _, mount, err := disk.Locate(folder); err == nil {
		_ = a.drives().Note(mount) // a full home must not keep a package from its receipt
	}
	return nil
}
