package baton

import (
	"context"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/role/account"
	"baton/internal/role/sender"
)

// A Lineage relates a delivery to the other versions of its package: see [SendOptions.Replaces]. It is zero if
// there are no other versions.
type Lineage struct {
	Version    int        `json:"version,omitempty"` // from 1
	Replaces   DeliveryID `json:"replaces,omitzero"`
	ReplacedBy DeliveryID `json:"replaced_by,omitzero"`
	// BorrowsFrom is the earlier version whose data on the relays holds what has not changed.
	BorrowsFrom DeliveryID `json:"borrows_from,omitzero"`
	// ChangesOnly says that the relays hold only what has changed. Each recipient needs its own copy of the version that this replaces.
	ChangesOnly bool `json:"changes_only,omitempty"`
}

// Replaced reports whether the sender has handed off a later version. That may have been cancelled since.
func (l Lineage) Replaced() bool { return l.internal().Replaced() }

// An Edition is one of the versions of a package.
type Edition struct {
	Version  int        `json:"version"`
	Delivery DeliveryID `json:"delivery"`
	Standing State      `json:"standing"`
}

// Changes say how a version differs from the earlier one that the user has received. They name files and symlinks
// by their paths inside the package. Where no earlier file was in place to compare with, sizes and modification
// times decide.
type Changes struct {
	Since   DeliveryID `json:"since"`
	Added   []string   `json:"added"`
	Changed []string   `json:"changed"`
	Removed []string   `json:"removed"`
	// InFolder says that the receive has updated a folder, and that these are the changes there. They differ from the
	// sender's if the folder did not hold just the earlier version.
	InFolder bool `json:"in_folder,omitempty"`
}

// checkReplaces validates the options that refer to an earlier version.
func (o SendOptions) checkReplaces() error {
	switch {
	case o.Replaces == "" && o.ChangesOnly:
		return fault.Usage.Errorf("--changes-only needs --replaces, to name the version that the recipients have")
	case o.Replaces == "":
		return nil
	case o.Request != "":
		return fault.Usage.Errorf("a send by an upload link can't replace a delivery")
	case len(strings.TrimSpace(o.Replaces)) < LeastToEnd:
		return fault.WithHint(fault.Usage.Errorf("--replaces chooses who gets the files, so it needs at least %d characters of the delivery's id", LeastToEnd),
			"`baton sent` lists your deliveries")
	}
	return nil
}

// inherit fills in the options that o leaves unset, from the delivery that it replaces.
func (o SendOptions) inherit(ctx context.Context, user *account.Account, options *sender.Options) (err error) {
	if len(o.To.People)+len(o.To.Lists) > 0 && len(options.To)+len(options.Teams)+len(options.ToLinks) == 0 {
		return fault.WithHint(fault.Usage.Errorf("--to names nobody"), "leave it out to send to the earlier version's recipients")
	}
	if options.Replaces, err = user.Find(ctx, o.Replaces); err != nil {
		return err
	}
	if o.ApproveNewPaths != nil {
		if err := user.Editor().AskAboutNewPaths(ctx, options, o.ApproveNewPaths); err != nil {
			return err
		}
	}
	return user.Editor().Inherit(ctx, options, sender.Unstated{
		Copies: o.Copies == 0, Expires: o.Expires == 0 && !o.NeverExpires,
		Title: o.Title == "" && !o.NoTitle, Note: o.Note == "" && !o.NoNote, Exclude: len(o.Exclude) == 0 && !o.NoExclude, LeftOut: !o.NoExclude && o.ApproveNewPaths == nil,
		LinkExpires: o.To.LinkExpires == 0 && !o.LinksNeverExpire, LinkPassphrase: !o.To.LinkPassphrase && !o.NoLinkPassphrase, Page: !o.NoBrowser,
	})
}
