package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/passphrase"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/delivery"
	"baton/internal/mech/home"
	"baton/internal/mech/progress"
	"baton/internal/mech/transport"
	"baton/internal/role/account"
)

// peekHome opens the home for work that needs no key, and so no passphrase.
func peekHome() (*home.Home, error) {
	dir, err := home.DefaultDir()
	if err != nil {
		return nil, err
	}
	return home.Peek(dir)
}

// unlockHome opens the home with its key, and returns the passphrase if it has one.
func unlockHome(cmd *cobra.Command) (h *home.Home, secret string, err error) {
	if h, err = peekHome(); err == nil {
		secret, err = unlock(cmd, h)
	}
	return h, secret, err
}

func unlock(cmd *cobra.Command, h *home.Home) (secret string, err error) {
	if h.Key != nil {
		return "", nil
	}
	if secret, err = passphrase.Ask(cmd.Context(), "your key"); err != nil {
		return "", err
	}
	return secret, h.Unlock(secret)
}

func openHome(cmd *cobra.Command) (*home.Home, error) {
	h, _, err := unlockHome(cmd)
	return h, err
}

// asUser runs work on the user's account as [program.Track] does, within the
// command's --limit if it has one.
func asUser[T any](cmd *cobra.Command, patience time.Duration, work func(context.Context, *account.Account) (T, error)) (T, error) {
	h, err := openHome(cmd)
	if err != nil {
		var none T
		return none, err
	}
	return asUserOf(cmd, h, patience, work)
}

// asUserOf is [asUser] for a home that is open.
func asUserOf[T any](cmd *cobra.Command, h *home.Home, patience time.Duration, work func(context.Context, *account.Account) (T, error)) (T, error) {
	threads := receiveThreads
	if cmd.Name() == "send" {
		threads = sendThreads
	}
	fitRuntime(1, threads)
	return program.Track(cmd, patience, func(ctx context.Context, tracker *progress.Tracker) (T, error) {
		limit := rateLimit(cmd)
		user := account.New(h, transport.NewLink(limit, limit), tracker)
		defer user.Close()
		return work(ctx, user)
	})
}

// onDelivery is [asUser] for work on the delivery that text names.
func onDelivery[T any](cmd *cobra.Command, patience time.Duration, text string, work func(context.Context, *account.Account, delivery.ID) (T, error)) (T, error) {
	return asUser(cmd, patience, func(ctx context.Context, user *account.Account) (T, error) { return findFor(ctx, user, text, work) })
}

// onPackage is [onDelivery] for work that calls relays. It fetches the roster meanwhile.
func onPackage[T any](cmd *cobra.Command, patience time.Duration, text string, work func(context.Context, *account.Account, delivery.ID) (T, error)) (T, error) {
	return asUser(cmd, patience, func(ctx context.Context, user *account.Account) (T, error) {
		user.AskRoster(ctx)
		return findFor(ctx, user, text, work)
	})
}

func findFor[T any](ctx context.Context, user *account.Account, text string, work func(context.Context, *account.Account, delivery.ID) (T, error)) (none T, _ error) {
	id, err := user.Find(ctx, text)
	if err != nil {
		return none, err
	}
	return work(ctx, user, id)
}

const limitFlag = "limit"

func addLimitFlag(cmd *cobra.Command) {
	cmd.Flags().Var(new(units.Rate), limitFlag, "use at most this much of the link, such as 200Mbit or 25MB")
}

func rateLimit(cmd *cobra.Command) int64 {
	if flag := cmd.Flag(limitFlag); flag != nil {
		if rate, ok := flag.Value.(*units.Rate); ok {
			return int64(*rate)
		}
	}
	return 0
}

// must is for errors that only a mistake in the command tree can cause.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
