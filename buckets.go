package baton

// Wherever a call takes the place of a package, that may be an address in a bucket. The roles know only the
// interfaces, and this file puts package bucket behind them.

import (
	"context"
	"errors"
	"slices"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/files/bucket"
	"baton/internal/files/dest"
	"baton/internal/files/endpoint"
	"baton/internal/files/objectstore"
	"baton/internal/files/source"
	"baton/internal/home"
	"baton/internal/role/account"
	"baton/internal/role/recipient"
	"baton/internal/role/sender"
	"baton/internal/system/disk"
)

// discardTimeout bounds the wait for a bucket that only has to delete unfinished uploads.
const discardTimeout = 30 * time.Second

// setSource gives a send its paths. A bucket is read until ctx ends.
func (o SendOptions) setSource(ctx context.Context, options *sender.Options) error {
	if objectstore.IsAddress(o.Paths[0]) {
		return o.setBucket(ctx, options)
	}
	for _, path := range o.Paths {
		path, err := disk.ResolveParents(path)
		if err != nil {
			return err
		}
		options.Parts = append(options.Parts, path)
	}
	if options.Path = o.Name; o.Name == "" {
		options.Path, options.Parts = options.Parts[0], nil
	}
	return nil
}

func (o SendOptions) setBucket(ctx context.Context, options *sender.Options) (err error) {
	if options.Path, err = bucket.Clean(o.Paths[0]); err != nil {
		return err
	}
	client, err := bucket.Connect(ctx)
	options.From = scanner(ctx, client, o.Paths[0])
	return err
}

// scanner returns the scan of an address, whose sources are read until ctx ends.
func scanner(ctx context.Context, client *bucket.Client, address string) func(context.Context, source.Options) (endpoint.Source, error) {
	return func(scanning context.Context, options source.Options) (endpoint.Source, error) {
		return client.Scan(scanning, ctx, address, options)
	}
}

// A place is where a package is received or checked.
type place struct {
	path   string
	bucket *bucket.Store // nil on a disk
}

// openPlace calls no bucket.
func openPlace(ctx context.Context, h *home.Home, path string) (_ place, err error) {
	if !objectstore.IsAddress(path) {
		path, err = disk.ResolveParents(path)
		return place{path: path}, err
	} else if path, err = bucket.Clean(path); err != nil {
		return place{}, err
	}
	client, err := bucket.Connect(ctx)
	return place{path, &bucket.Store{Client: client, Notes: func(id deliveryID) string { return recipient.ObjectNotes(h, id) }}}, err
}

// receiving returns the recipient role's options for a delivery at p.
func (p place) receiving(user *account.Account, id deliveryID) recipient.Options {
	options := user.Receiving(id)
	if options.Out = p.path; p.bucket != nil {
		options.Store = p.bucket
	}
	return options
}

// onDisk returns those of some paths inside p that a hash list could be written to.
func (p place) onDisk(paths ...string) []string {
	if p.bucket != nil {
		return nil
	}
	return paths
}

func (p place) checkWritable(ctx context.Context) error {
	if p.bucket != nil {
		return p.bucket.CheckWritable(ctx, p.path)
	}
	return dest.CheckWritable(p.path)
}

// receive aborts the unfinished uploads of a delivery that has ended, since their parts are billed.
func (p place) receive(ctx context.Context, user *account.Account, options recipient.Options) (recipient.Result, error) {
	got, err := user.Receive(ctx, options)
	if p.bucket == nil || !fault.NotFound.Has(err) {
		return got, err
	}
	for _, use := range usesOf(user.Home, options.Delivery, p.path) {
		if use.Entries > 0 {
			user.Progress.Warn("the objects that had arrived stay in " + printable.Text(use.Out) + ", with no receipt")
		}
	}
	if failed := p.discardUploads(context.WithoutCancel(ctx), user.Home, options.Delivery); failed != nil {
		user.Progress.Warn("unfinished uploads may stay in the bucket, and be billed: " + failed.Error())
	}
	return got, err
}

func (p place) discardUploads(ctx context.Context, h *home.Home, id deliveryID) (err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, discardTimeout, fault.Later.Errorf("%s does not answer", printable.Text(p.path)))
	defer cancel()
	for _, use := range usesOf(h, id, p.path) {
		if use.Partial {
			err = errors.Join(err, p.bucket.Discard(ctx, use))
		}
	}
	return err
}

// usesOf returns what the home has noted of a delivery at an address.
func usesOf(h *home.Home, id deliveryID, out string) []bucket.Use {
	out, _ = bucket.Clean(out) // a wrong address has no notes
	return slices.DeleteFunc(bucket.Uses(recipient.ObjectNotes(h, id)), func(use bucket.Use) bool { return use.Out != out })
}
