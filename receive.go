package baton

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"

	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/files/dest"
	"baton/internal/files/mhl"
	"baton/internal/files/tree"
	"baton/internal/remote/quorum"
	"baton/internal/role/account"
	"baton/internal/role/recipient"
	"baton/internal/system/disk"
)

// ReceiveOptions describe one receive. Only Out is needed.
type ReceiveOptions struct {
	Out       string // the folder that gets the package, under the sender's name for it
	Overwrite bool   // replace whatever files are in the way, and turn an earlier version in Out into this one
	// Update is Overwrite only if Out has an earlier version that this home received there.
	Update bool
	// Replace is Overwrite for only the Entries of an [InTheWay], which the user has been shown.
	Replace []int
	// AddBeside lets the package join a folder that holds other files, and replaces nothing. Overwrite and Replace imply it.
	AddBeside bool
	// Only and Entries choose a part of the package, by patterns and by indexes in its [Listing].
	Only     []string
	Entries  []int
	HashList string // a file, outside the package, that gets an ASC MHL hash list
	Limit    int64  // bytes a second; 0 is none
	// SharedLimit has all of the client's receives with the same Limit, and with this set, keep to it together.
	SharedLimit bool
	// Observer gets this call's progress and warnings, and has its timeout.
	Observer Observer
}

func (o ReceiveOptions) check() error {
	if o.Out == "" {
		return fault.Usage.Errorf("no folder is named to receive into")
	}
	return nil
}

// on returns options with o's destination and choice.
func (o ReceiveOptions) on(options recipient.Options) recipient.Options {
	options.Out, options.Only, options.Entries, options.Update = o.Out, o.Only, o.Entries, o.Update
	options.Consent = dest.Consent{Overwrite: o.Overwrite, Replace: o.Replace, AddBeside: o.AddBeside}
	return options
}

// InTheWay is the cause of an [ErrLocal] for what is already under the package's name.
type InTheWay struct {
	error
	Entries []int // that the text names or counts as in the way, and that can be replaced
	Extra   int   // files and folders that are not in the package, and would stay; 0 if they were not counted
	Blocked bool  // a folder with things in it is where a file belongs, which no consent cures
	Earlier bool  // it is an earlier version of the package, which [ReceiveOptions.Overwrite] updates
}

func (e *InTheWay) Unwrap() error { return e.error }

// A Receipt describes what [Client.Receive] left on disk.
type Receipt struct {
	Delivery      DeliveryID `json:"delivery"`
	Root          Root       `json:"root"`
	Bytes         int64      `json:"bytes"`          // of the chosen files
	ReceivedBytes int64      `json:"received_bytes"` // by this call
	Complete      bool       `json:"complete"`       // the receipt is on record; false for a part of the package
	Path          string     `json:"path"`
	Extra         []string   `json:"extra,omitempty"`   // what is in Path, and not in the package
	Missing       Missing    `json:"missing,omitzero"`  // after a part: what Path must get too, for a receipt
	Changes       *Changes   `json:"changes,omitempty"` // if this machine had an earlier version
}

// Changes name the files that a version has added, changed and removed since an earlier one.
// The paths are below the package's name.
type Changes struct {
	Since   DeliveryID `json:"since"`
	Added   []string   `json:"added"`
	Changed []string   `json:"changed"`
	Removed []string   `json:"removed"`
}

// Missing counts the files and links of a package that a folder lacks, and names the first.
type Missing struct {
	Files int    `json:"files"`
	Bytes int64  `json:"bytes"`
	First string `json:"first"` // its path, printable
}

// Receive downloads a delivery, which may be given as a link, and signs for it. It returns once every
// byte is verified and synced under its final name and, for a whole package, the receipt is on record.
func (c *Client) Receive(ctx context.Context, delivery string, o ReceiveOptions) (Receipt, error) {
	if err := o.check(); err != nil {
		return Receipt{}, public(err)
	}
	ctx, stop := o.Observer.follow(ctx)
	defer stop()
	there, err := c.locate(ctx, delivery)
	if err != nil {
		return Receipt{}, public(err)
	}
	return call(ctx, there.transfer(o.Limit, o.SharedLimit), func(user *account.Account) (got Receipt, err error) {
		got, err = tree.Abandonable(ctx, user.Progress, o.Out, func() (Receipt, error) { return findAndReceive(ctx, user, delivery, o) })
		if errors.Is(err, quorum.ErrWithdrawn) { // no delivery is this key's any more
			err = fault.NotFound.Wrap(err)
		}
		return got, err
	})
}

func findAndReceive(ctx context.Context, user *account.Account, delivery string, o ReceiveOptions) (got Receipt, err error) {
	if err := resolve(&o.Out, &o.HashList); err != nil {
		return got, err
	}
	if link, unlinked := network.ParseDeliveryLink(delivery); unlinked == nil {
		if err := rehearseAndUse(ctx, user, link, o); err != nil {
			return got, err
		}
	}
	user.AskRoster(ctx)
	err = user.FindEarly(ctx, delivery, func(ctx context.Context, id DeliveryID) (err error) {
		got, err = receive(ctx, user, id, o)
		return err
	})
	return got, err
}

func receive(ctx context.Context, user *account.Account, id DeliveryID, o ReceiveOptions) (Receipt, error) {
	options := o.on(user.Receiving(id))
	var got recipient.Result
	top := func(name string) string { return filepath.Join(o.Out, name) }
	err := withHashList(ctx, user, id, o, top, func() (err error) {
		got, err = user.Receive(ctx, options)
		return err
	})
	return Receipt{got.Delivery, got.Root, got.Bytes, user.Client.Link().Received(), got.Complete, got.Path, got.Extra, Missing(got.Missing), optional(got.Changes, changesOf)}, err
}

// Files returns a delivery's title, note and files to a recipient, or in the home that sent it. That does not count as collecting the key.
func (c *Client) Files(ctx context.Context, delivery string) (id DeliveryID, _ *Listing, _ error) {
	if IsLink(delivery) {
		seen, err := c.Look(ctx, delivery)
		return seen.Delivery, seen.Listing, err
	}
	list, err := onPackage(ctx, c, delivery, func(user *account.Account, found DeliveryID) (*Listing, error) {
		id = found
		files, err := user.Files(ctx, id)
		return listingOf(files), err
	})
	return id, list, err
}

// Check reports whether the file or folder at path still has the bytes of a delivery that the user has
// received, and then writes a hash list if that is named. It needs no relay. A difference, or a file that was not sent, is [ErrIntegrity].
func (c *Client) Check(ctx context.Context, delivery, path, hashList string) (DeliveryID, error) {
	return onPackage(ctx, c, delivery, func(user *account.Account, id DeliveryID) (DeliveryID, error) {
		return tree.Abandonable(ctx, user.Progress, path, func() (DeliveryID, error) {
			if err := resolve(&path, &hashList); err != nil {
				return id, err
			}
			return id, withHashList(ctx, user, id, ReceiveOptions{HashList: hashList}, func(string) string { return path }, func() error {
				return recipient.Check(ctx, user.Receiving(id), path)
			})
		})
	})
}

// withHashList runs work, which leaves the package at top(name), and then writes
// the hash list if o asks for one. What would stop that is found before work.
func withHashList(ctx context.Context, user *account.Account, id DeliveryID, o ReceiveOptions, top func(name string) string, work func() error) error {
	if o.HashList == "" {
		return work()
	}
	list, err := previewHashList(ctx, user, id, o)
	if err != nil {
		return err
	}
	path := top(list.Listing.Name)
	if err := list.CheckPlace(o.HashList, path); err != nil {
		return err
	}
	if err := work(); err != nil {
		return err
	}
	return list.Save(ctx, o.HashList, path, user.Progress)
}

// previewHashList returns the list of the files that o chooses.
func previewHashList(ctx context.Context, user *account.Account, id DeliveryID, o ReceiveOptions) (list mhl.List, err error) {
	list.Version, list.Comment = Version(), "baton delivery "+id.String()
	if list.Listing, err = recipient.Preview(ctx, user.Receiving(id)); err == nil {
		list.Only, err = list.Listing.Select(o.Only, o.Entries...)
	}
	return list, err
}

// resolve makes paths safe for package filepath, as [disk.LocalPath] does.
func resolve(paths ...*string) (err error) {
	for _, path := range paths {
		var failed error
		*path, failed = disk.LocalPath(*path)
		err = cmp.Or(err, failed)
	}
	return err
}
