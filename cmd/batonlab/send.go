package main

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/connect/transport"
	"baton/internal/home"
	"baton/internal/lab/rig/history"
	"baton/internal/lab/rig/load"
	"baton/internal/role/account"
	"baton/internal/role/sender"
	"baton/internal/system/progress"
)

func init() {
	options := sender.Options{Plan: load.SmallStripes}
	var to string
	var verbose bool
	var limit units.Rate
	cmd := &cobra.Command{
		Use: "send PATH --to WHO", Short: "Send as baton does, but in several small stripes", Args: cobra.ExactArgs(1), Hidden: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			dir, err := home.DefaultDir()
			if err != nil {
				return err
			}
			h, err := home.Open(dir)
			if err != nil {
				return err
			}
			if options.Path = args[0]; verbose {
				slog.SetLogLoggerLevel(slog.LevelDebug)
			}
			if options.To, err = h.People([]string{to}); err != nil {
				return err
			}
			sent, err := program.Track(cmd, program.NoTimeout, func(ctx context.Context, tracker *progress.Tracker) (sender.Result, error) {
				user := account.New(h, transport.NewLine(int64(limit), int64(limit)), tracker)
				defer user.Close()
				return user.Send(ctx, options)
			})
			if err != nil {
				return err
			}
			result := history.Result{
				Delivery: sent.Delivery.String(), Root: sent.Root.String(), Bytes: sent.Bytes, Copies: sent.Copies, Safe: &sent.Safe, Delivered: sent.Delivered,
			}
			return output.For(cmd).Result("handoff", result, result.Delivery)
		},
	}
	program.AddTimeoutFlag(cmd)
	flags := cmd.Flags()
	flags.StringVar(&to, "to", "", "the recipients")
	flags.StringVar(&options.Title, "title", "", "of the package")
	flags.BoolVar(&verbose, "verbose", false, "say which relays fall out, and why")
	flags.IntVar(&options.Copies, "copies", 3, "of each lot")
	flags.Var(&limit, "limit", "on the rate")
	flags.Var((*units.Duration)(&options.Keep), "keep", "after the last recipient signs")
	flags.Var((*units.Duration)(&options.Expires), "expires", "after the handoff")
	root.AddCommand(cmd)
}
