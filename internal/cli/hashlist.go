package cli

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/mech/mhl"
	"baton/internal/role/account"
	"baton/internal/role/recipient"
)

func addHashListFlag(cmd *cobra.Command, file *string) {
	cmd.Flags().StringVar(file, "mhl", "", "also write an ASC MHL hash list to `FILE`, outside the delivered folder")
}

// previewHashList returns the list of a delivery's files that match only.
func previewHashList(ctx context.Context, user *account.Account, id delivery.ID, only []string) (list mhl.List, err error) {
	list.Version, list.Comment = version().Version, "baton delivery "+id.String()
	if list.Listing, err = recipient.Preview(ctx, user.Receiving(id)); err == nil {
		list.Only, err = list.Listing.Select(only)
	}
	return list, err
}

// checkHashList reports whether list can go to file, for a package that is or
// will be at top. It may replace only a list of the same delivery.
func checkHashList(list mhl.List, file, top string) error {
	realFile, fileErr := realPath(file)
	realTop, topErr := realPath(top)
	if err := errors.Join(fileErr, topErr); err != nil {
		return fault.Local.Wrap(err)
	}
	if inner, err := filepath.Rel(realTop, realFile); err == nil && filepath.IsLocal(inner) {
		return fault.WithHint(fault.Usage.Errorf("the hash list would be part of %s, which stays as it was sent", printable.Text(top)), "put it beside that")
	}
	if folder := filepath.Dir(realFile); folder != filepath.Dir(realTop) { // which a receive makes
		if _, err := os.Stat(folder); err != nil {
			return fault.Local.Wrap(err)
		}
	}
	if err := checkPlace(file, "hash list of this delivery", false, func() bool { return mhl.Wrote(file, list.Comment) }); err != nil {
		return fault.WithHint(err, "choose another name for the hash list")
	}
	return list.Check()
}

// withHashList runs work, which leaves the package at top(name), and then writes
// its hash list if file is not "". What would stop that is found before work.
func withHashList(ctx context.Context, user *account.Account, id delivery.ID, file string, only []string, top func(name string) string, work func() error) error {
	if file == "" {
		return work()
	}
	list, err := previewHashList(ctx, user, id, only)
	if err != nil {
		return err
	}
	path := top(list.Listing.Name)
	if err := checkHashList(list, file, path); err != nil {
		return err
	}
	if err := work(); err != nil {
		return err
	}
	return list.Save(ctx, file, path, user.Progress)
}

// realPath returns path from the root and through no link, as far as it exists.
func realPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != path {
		resolved, err = realPath(filepath.Dir(path))
		resolved = filepath.Join(resolved, filepath.Base(path))
	}
	return resolved, err
}
