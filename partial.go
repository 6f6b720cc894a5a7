package baton

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"baton/internal/files/bucket"
	"baton/internal/files/dest"
	"baton/internal/files/objectstore"
	"baton/internal/role/recipient"
)

// HasPartial reports whether an unfinished [Client.Receive] of a delivery has left data in the folder out. In a
// bucket, that is the parts of unfinished uploads.
func (c *Client) HasPartial(id DeliveryID, out string) bool {
	if objectstore.IsAddress(out) {
		return slices.ContainsFunc(usesOf(c.home, deliveryID(id), out), func(use bucket.Use) bool { return use.Partial })
	}
	return len(c.partial(id, out)) > 0
}

// DiscardPartial deletes the data that [Client.HasPartial] reports, unless a receive is using it. Files that
// already have their final names stay.
func (c *Client) DiscardPartial(id DeliveryID, out string) (err error) {
	if objectstore.IsAddress(out) && c.HasPartial(id, out) {
		at, err := openPlace(context.Background(), c.home, out)
		if err == nil {
			err = at.discardUploads(context.Background(), c.home, deliveryID(id))
		}
		return public(err)
	}
	for _, folder := range c.partial(id, out) {
		err = errors.Join(err, dest.DiscardAt(folder))
	}
	return public(err)
}

func (c *Client) partial(id DeliveryID, out string) (folders []string) {
	if resolve(&out) != nil { // a folder that can't be reached has no partial data
		return nil
	}
	out, _ = filepath.Abs(out)
	for _, folder := range recipient.PartialPaths(c.home, deliveryID(id)) {
		if filepath.Dir(folder) == out {
			folders = append(folders, folder)
		}
	}
	return folders
}
