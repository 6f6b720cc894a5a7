package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/passphrase"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/home"
	"baton/internal/system/progress"
)

// peekHome opens the home without unlocking it, for the commands that manage its groups, lists and key.
func peekHome(cmd *cobra.Command) (*home.Home, error) {
	dir, err := home.Locate(cmd.Context())
	if err != nil {
		return nil, err
	}
	return home.Peek(dir)
}

// unlockHome opens the home with its key, and returns the passphrase if it has one.
func unlockHome(cmd *cobra.Command) (h *home.Home, secret string, err error) {
	if h, err = peekHome(cmd); err == nil && h.Key == nil {
		secret, err = unlock(cmd, h.Unlock)
	}
	return h, secret, err
}

func unlock(cmd *cobra.Command, with func(secret string) error) (secret string, err error) {
	if secret, err = passphrase.Ask(cmd.Context(), "your key"); err != nil {
		return "", err
	}
	return secret, with(secret)
}

// openClient opens the user's home with its key. If link is not empty, a guest's home is enough.
func openClient(cmd *cobra.Command, link string, timeout time.Duration) (client *baton.Client, err error) {
	if link != "" {
		client, err = program.Track(cmd, timeout, func(ctx context.Context, _ *progress.Tracker) (*baton.Client, error) {
			return baton.VisitContext(ctx, home.DirFrom(ctx), link)
		})
		if err == nil {
			noteLinksNetwork(cmd, client)
		}
	} else {
		client, err = baton.Open(homeFor(cmd))
	}
	if err == nil && client.Locked() {
		_, err = unlock(cmd, client.Unlock)
	}
	return client, err
}

// asUser runs work as the user, as [program.Track] does.
func asUser[T any](cmd *cobra.Command, timeout time.Duration, work func(context.Context, *baton.Client) (T, error)) (T, error) {
	return asUserOrGuest(cmd, "", timeout, work)
}

// asUserOrGuest is like [asUser], for a user who may have only a link.
func asUserOrGuest[T any](cmd *cobra.Command, link string, timeout time.Duration, work func(context.Context, *baton.Client) (T, error)) (none T, _ error) {
	client, err := openClient(cmd, link, timeout)
	if err != nil {
		return none, err
	}
	defer client.Close()
	threads := receiveThreads
	if cmd.Name() == "send" {
		threads = sendThreads
	}
	fitRuntime(cmd, 1, threads)
	return program.Track(cmd, timeout, func(ctx context.Context, _ *progress.Tracker) (T, error) { return work(ctx, client) })
}

// A limitFlag fills in the two fields that make up a call's limit.
type limitFlag struct {
	units.Limit
	rate   *int64
	hourly *[]baton.HourlyLimit
}

// Set implements pflag.Value.
func (f *limitFlag) Set(text string) error {
	err := f.Limit.Set(text)
	*f.rate, *f.hourly = f.Rate, nil
	for _, h := range f.Hourly {
		*f.hourly = append(*f.hourly, baton.HourlyLimit{Hours: h.Hours, Limit: h.Rate})
	}
	return err
}

func addLimitFlag(cmd *cobra.Command, bytesPerSecond *int64, hourly *[]baton.HourlyLimit) {
	cmd.Flags().Var(&limitFlag{rate: bytesPerSecond, hourly: hourly}, "limit", "use at most this much bandwidth, such as 200Mbit or 25MB, or by the hour, as in 9-18=20Mbit,200Mbit")
}

// must is for errors that only a mistake in the command tree can cause.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
