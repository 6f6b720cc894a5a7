package cli

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

func logCommand() *cobra.Command {
	var since time.Duration
	var csv bool
	cmd := &cobra.Command{
		Use:   "log [DELIVERY]",
		Short: "List what has happened to your deliveries: who did what, and when",
		Long: `List every send, edit, key collection and receipt, oldest first. Lines whose source
is "record" are signed. Those that are "local" are what a watch in this home noticed.`,
		Example:           `  baton log --since 30d --csv > history.csv`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeDelivery,
		RunE: func(cmd *cobra.Command, args []string) error {
			printer, options := output.For(cmd), baton.LogOptions{Delivery: strings.Join(args, "")}
			if csv && printer.JSON {
				return fault.Usage.Errorf("give --csv or --json, not both")
			} else if len(args) > 0 && options.Delivery == "" {
				return fault.Usage.Errorf("the delivery's id is empty")
			}
			if cmd.Flags().Changed("since") {
				options.MaxAge = &since
			}
			var me baton.ID
			log, err := asUser(cmd, program.Query, func(ctx context.Context, client *baton.Client) (baton.Log, error) {
				me = client.Identity().ID
				return client.Log(ctx, options)
			})
			if err != nil {
				return err
			} else if !csv {
				return printLog(printer, log, me)
			}
			table, err := log.CSV()
			if err == nil {
				_, err = printer.Out.Write(table)
			}
			return err
		},
	}
	cmd.Flags().Var((*units.Duration)(&since), "since", "list only what is at most this old, such as 30d")
	cmd.Flags().BoolVar(&csv, "csv", false, "write a table for spreadsheets")
	return cmd
}

func printLog(printer output.Printer, log baton.Log, me baton.ID) error {
	if len(log) == 0 && !printer.JSON {
		printer.Notef("There is nothing to list.")
	}
	return output.List(printer, "log", log, []string{"TIME", "TITLE", "EVENT", "BY", "DETAIL", "SOURCE", "DELIVERY"}, func(e baton.LogEntry) []string {
		at, by, source := when(e.Time), person(e.ByName, e.ByMember, e.By), string(e.Source)
		if e.Source == baton.SourceLocal {
			by = ""
		} else if e.By == me {
			by = "you"
		}
		if e.Clock == baton.ClockUnknown {
			at += " or later"
		} else if e.Clock == baton.ClockLocal && e.Source == baton.SourceRecord {
			source += ", local time"
		}
		return []string{at, titleCell(cmp.Or(e.Title, e.Name)), string(e.Kind), by, logDetail(e, me), source, e.Delivery.Short()}
	})
}

func logDetail(e baton.LogEntry, me baton.ID) string {
	var parts []string
	period := func(seconds float64) string { return units.Duration(seconds * float64(time.Second)).String() }
	if e.Recipient == me {
		parts = append(parts, "you")
	} else if e.Recipient != (baton.ID{}) {
		parts = append(parts, person(e.RecipientName, e.RecipientMember, e.Recipient))
	}
	if e.ExpiresSeconds != nil && *e.ExpiresSeconds == 0 {
		parts = append(parts, "expires never")
	} else if e.ExpiresSeconds != nil {
		parts = append(parts, "expires "+period(*e.ExpiresSeconds))
	}
	if e.KeepSeconds != nil {
		parts = append(parts, "keep "+period(*e.KeepSeconds))
	}
	if !e.Holders.IsZero() {
		parts = append(parts, printable.Text(e.Holders.String()))
	}
	if e.Kind == baton.EventNewVersion {
		parts = append(parts, "replaces "+e.Other.Short())
	}
	if e.Kind == baton.EventReplaced {
		parts = append(parts, "by "+e.Other.Short())
	}
	if e.ReasonText != "" {
		parts = append(parts, e.ReasonText)
	}
	if e.Error != "" {
		parts = append(parts, shortened(printable.Text(e.Error)))
	}
	return strings.Join(parts, ", ")
}
