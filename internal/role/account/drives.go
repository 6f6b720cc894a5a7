package account

import (
	"context"

	"baton/internal/home"
	"baton/internal/role/recipient"
	"baton/internal/system/disk"
)

// drives are the mount points of all that the user has sent and received.
func (a *Account) drives() home.Places { return a.Home.Places("drives", "used") }

// Receive is [recipient.Receive], unless the folder lies where an earlier
// transfer found a drive and none is mounted.
func (a *Account) Receive(ctx context.Context, options recipient.Options) (recipient.Result, error) {
	if err := a.drives().CheckMounted(options.Out); err != nil {
		return recipient.Result{}, err
	}
	if _, mount, err := disk.Locate(options.Out); err == nil {
		_ = a.drives().Note(mount) // a full home must not keep a package from its receipt
	}
	return recipient.Receive(ctx, options)
}
