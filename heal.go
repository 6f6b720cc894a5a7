package baton

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/files/objectstore"
	"baton/internal/files/tree"
	"baton/internal/role/account"
	"baton/internal/role/heal"
	"baton/internal/system/awake"
)

// HealOptions describe one healing. Only Paths is needed.
type HealOptions struct {
	// Paths is the delivery's file or folder, wherever it is and whatever it is called now. For a package that was sent
	// as several paths, it may be those. It may also be one address like s3://BUCKET/PREFIX.
	Paths  []string
	Limit  int64 // bytes a second; 0 means no limit
	Hourly []HourlyLimit
}

// A Healing describes a delivery of which the relays hold every part again, or which no longer needs them.
type Healing struct {
	Delivery  DeliveryID `json:"delivery"`
	Lots      int        `json:"lots"`       // the parts that this call has made and uploaded
	SentBytes int64      `json:"sent_bytes"` // uploaded by this call
	// Verdict is the last that the call has found. The relays make the copies that are still missing.
	Verdict   Verdict `json:"verdict"`
	Delivered bool    `json:"delivered"` // every recipient has signed
}

// Heal makes the parts of a delivery that no relay has again from its files, and uploads only those. The delivery keeps
// its id, links and receipts. Heal is for the sender in any home with her key, a deputy, or a recipient who has all the files.
//
// It first uploads what the delivery needs to be readable. It reads only the sections of the files that miss a part,
// and checks each against the sender's signed hashes before it uploads any of it. Other files are [ErrIntegrity].
func (c *Client) Heal(ctx context.Context, delivery string, o HealOptions) (Healing, error) {
	defer awake.Hold()()
	return call(ctx, c.transfer(ctx, limitOf(o.Limit, o.Hourly)), func(user *account.Account) (Healing, error) {
		return tree.Abandonable(ctx, user.Progress, strings.Join(o.Paths, ", "), func() (Healing, error) {
			ctx, done := context.WithCancel(ctx)
			defer done()
			options, at, err := o.open(ctx, user)
			if err != nil {
				return Healing{}, err
			}
			user.AskRoster(ctx)
			return find(ctx, user, delivery, func(user *account.Account, id deliveryID) (Healing, error) {
				options.Options = at.receiving(user, id)
				healed, err := heal.Run(ctx, options)
				if err == nil && healed.Verdict == "" {
					healed.Verdict = account.Released
				}
				return Healing{DeliveryID(id), healed.Lots, user.Client.Line().Sent(), Verdict(healed.Verdict), healed.Delivered}, err
			})
		})
	})
}

// open finds the paths of o. A bucket is read until ctx ends.
func (o HealOptions) open(ctx context.Context, user *account.Account) (options heal.Options, at place, err error) {
	if !slices.ContainsFunc(o.Paths, objectstore.IsAddress) {
		options.Paths, err = o.fullPaths()
		return options, at, err
	} else if len(o.Paths) > 1 {
		return options, at, fault.Usage.Errorf("healing from a bucket takes one address")
	}
	at, err = openPlace(ctx, user.Home, o.Paths[0])
	if err == nil {
		options.Paths, options.From = []string{at.path}, scanner(ctx, at.bucket.Client, o.Paths[0])
	}
	return options, at, err
}

// fullPaths returns the paths, which must exist, with the names that they have on disk.
func (o HealOptions) fullPaths() (paths []string, err error) {
	for _, path := range o.Paths {
		if path == "" {
			return nil, fault.Usage.Errorf("a path to heal from is empty")
		} else if err := resolve(&path); err != nil {
			return nil, err
		} else if _, err := os.Stat(path); err != nil {
			return nil, tree.Failure("read", path, err)
		} else if path, err = filepath.Abs(path); err != nil {
			return nil, fault.Local.Wrap(err)
		}
		paths = append(paths, path)
	}
	if len(paths) == 0 {
		return nil, fault.Usage.Errorf("no file or folder is named to heal from")
	}
	return paths, nil
}
