package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"baton/internal/cli/program"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/mech/home"
	"baton/internal/role/account"
)

// maxLinkBytes is far more than a link takes after many changes of the record nodes.
const maxLinkBytes = 4 << 20

// onPackageOrLink is [onPackage] where text may also be a link, or - for one on standard input.
func onPackageOrLink[T any](cmd *cobra.Command, text string, work func(context.Context, *account.Account, delivery.ID) (T, error)) (none T, _ error) {
	if text == "-" {
		given, err := io.ReadAll(io.LimitReader(cmd.InOrStdin(), maxLinkBytes))
		if err != nil {
			return none, fault.Local.Wrap(err)
		}
		text = string(given)
	} else if !network.IsDeliveryLink(text) {
		return asUser(cmd, program.Patient, func(ctx context.Context, user *account.Account) (result T, _ error) {
			user.AskRoster(ctx)
			err := user.FindEarly(ctx, text, func(ctx context.Context, id delivery.ID) (err error) {
				result, err = work(ctx, user, id)
				return err
			})
			return result, err
		})
	}
	link, err := network.ParseDeliveryLink(text)
	if err != nil {
		return none, err
	}
	dir, err := home.DefaultDir()
	if err != nil {
		return none, err
	}
	h, err := home.PeekOrVisit(dir, link)
	if err == nil {
		_, err = unlock(cmd, h)
	}
	if err != nil {
		return none, err
	}
	return asUserOf(cmd, h, program.Patient, func(ctx context.Context, user *account.Account) (T, error) {
		id, err := user.UseLink(ctx, link)
		if err != nil {
			return none, err
		}
		user.AskRoster(ctx)
		return findFor(ctx, user, id.String(), work)
	})
}
