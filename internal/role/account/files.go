package account

import (
	"context"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/home/label"
	"baton/internal/home/memo"
	"baton/internal/role/recipient"
)

// Files returns a delivery's title, note and files, and keeps its label. A recipient's come from
// the relays. The sender's are in its home, also during the upload and after the data is gone.
func (a *Account) Files(ctx context.Context, id delivery.ID) (list *listing.Listing, err error) {
	options := a.Receiving(id)
	if options.Record == nil {
		if options.Record, err = a.Read(ctx, id, ""); err != nil {
			return nil, err
		}
	}
	if _, named := options.Record.Recipient(a.Home.ID()); named || options.Record.Sender != a.Home.ID() {
		list, err = recipient.Preview(ctx, options)
	} else if list = memo.Files(a.Home, id); list == nil {
		err = fault.WithHint(fault.Local.Errorf("this home has no list of the files of delivery %s", id.Short()),
			"use the home that sent it, or restore a backup that was made since")
	}
	if err == nil {
		a.KeepLabel(id, label.New(list.Name, list.Title, list.Note))
	}
	return list, err
}
