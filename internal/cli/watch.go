package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/printable"
	"baton/internal/system/progress"
)

func addHookFlags(cmd *cobra.Command, hooks *baton.Hooks) {
	hooks.Output = cmd.ErrOrStderr()
	cmd.Flags().StringVar(&hooks.Exec, "exec", "", "run `PROGRAM` on each event, which it gets as JSON on standard input")
	cmd.Flags().StringVar(&hooks.Webhook, "webhook", "", "post each event as JSON to `URL`, and retry until it is taken")
}

func watchCommand() *cobra.Command {
	options := baton.WatchOptions{Every: baton.DefaultEvery}
	cmd := &cobra.Command{
		Use:   "watch --from WHO[,WHO] --out DIR",
		Short: "Receive deliveries from trusted senders as they arrive",
		Long: `Receive every delivery from the senders that you name, each into a new folder in
DIR, and sign for it. Nothing is overwritten. A delivery that fails is tried again
later, and stops no other. The command runs until it is stopped, and can be
restarted at any time.`,
		Example: `  baton watch --from @clients --out /mnt/ingest --mhl --exec ./ingest.sh`,
		Args:    cobra.NoArgs,
		PreRunE: refuseEmpty("out", "exec", "webhook"),
		RunE:    func(cmd *cobra.Command, _ []string) error { return watch(cmd, options) },
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&options.From, "from", nil, "the trusted senders, `WHO`: contacts, ids or @groups")
	flags.BoolVar(&options.Requests, "requests", false, "also receive what comes by your upload links, or by those of the trusted senders")
	flags.StringVar(&options.Out, "out", "", "the folder `DIR` to write into; it is made if need be")
	flags.Var((*units.Duration)(&options.Every), "every", "look for deliveries this often")
	flags.BoolVar(&options.Once, "once", false, "receive what is there now and exit, with 0 only if all arrived that was not taken back, and no hook failed")
	flags.BoolVar(&options.HashList, "mhl", false, "write an ASC MHL hash list beside each delivery's folder")
	addHookFlags(cmd, &options.Hooks)
	addLimitFlag(cmd, &options.Limit)
	cmd.MarkFlagsOneRequired("from", "requests")
	must(cmd.MarkFlagRequired("out"))
	must(cmd.MarkFlagDirname("out"))
	must(cmd.RegisterFlagCompletionFunc("from", completeContacts))
	return cmd
}

func watch(cmd *cobra.Command, options baton.WatchOptions) error {
	client, err := openClient(cmd, "", 0)
	if err != nil {
		return err
	}
	defer client.Close()
	fitRuntime(cmd, 1, receiveThreads)
	printer := output.Unattended(cmd)
	events := output.NewBacklog(printer.Out, printer.Warn)
	printer.Out = events
	// To the package 0 means the default, and to these flags it does not.
	options.Every = max(options.Every, 1)
	if options.Timeout = program.Patience(cmd, 0); options.Timeout == 0 && cmd.Flags().Changed("timeout") {
		options.Timeout = -1
	}
	if !options.Once {
		options.Started = func(out string) { printer.Notef("Watching for deliveries, which go into %s. Ctrl-C ends it.", out) }
	}
	options.Seen = func(e baton.Event) { _ = printEvent(printer, e) }
	options.Observe = func(ctx context.Context) (context.Context, func()) {
		tracker, stop := printer.Watch()
		return progress.With(ctx, tracker), stop
	}
	ctx, stop := baton.Observe(cmd.Context(), baton.Observer{Warning: printer.Warn})
	err = client.Watch(ctx, options)
	stop()
	if unwritten := events.Flush(cmd.Context()); err == nil && options.Once {
		return unwritten
	}
	return err
}

func printEvent(printer output.Printer, e baton.Event) error {
	if printer.JSON {
		line, err := e.JSON()
		if err == nil {
			_, err = printer.Out.Write(line)
		}
		return err
	}
	line := when(e.Time) + "  " + e.Text
	if detail := cmp.Or(e.Error, printable.Text(e.Path)); detail != "" {
		line += ": " + detail
	} else if e.Kind == baton.EventUntrusted && e.Request != (baton.Origin{}) {
		line += ": it came by an upload link, which needs --requests, and the link's maker in --from unless that is you"
	}
	return printer.Result("event", nil, line)
}
