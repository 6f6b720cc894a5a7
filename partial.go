package baton

import (
	"errors"
	"path/filepath"

	"baton/internal/files/dest"
	"baton/internal/role/recipient"
)

// HasPartial reports whether an unfinished [Client.Receive] of a delivery has left data in the folder out.
func (c *Client) HasPartial(id DeliveryID, out string) bool { return len(c.partial(id, out)) > 0 }

// DiscardPartial deletes the data that [Client.HasPartial] reports, unless a receive is using it. Files that
// already have their final names stay.
func (c *Client) DiscardPartial(id DeliveryID, out string) (err error) {
	for _, folder := range c.partial(id, out) {
		err = errors.Join(err, dest.DiscardAt(folder))
	}
	return public(err)
}

func (c *Client) partial(id DeliveryID, out string) (folders []string) {
	_ = resolve(&out) // a folder that can't be reached has no partial data
	out, _ = filepath.Abs(out)
	for _, folder := range recipient.PartialPaths(c.home, deliveryID(id)) {
		if filepath.Dir(folder) == out {
			folders = append(folders, folder)
		}
	}
	return folders
}
