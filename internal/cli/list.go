package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/printable"
)

// listed is a delivery in a list, with what the home knows of its label.
type listed struct {
	baton.Status
	Title    string    `json:"title"`
	Name     string    `json:"name"` // of the file or folder
	Deadline time.Time `json:"deadline,omitzero"`
}

func (l listed) heading() string {
	return printable.Text(baton.Label{Name: l.Name, Title: l.Title}.Heading())
}

func (l listed) state() string {
	if l.LaterCancelled {
		return fmt.Sprintf("%s, next version cancelled", l.Standing)
	} else if l.Replaced() {
		return fmt.Sprintf("%s, replaced by %s", l.Standing, l.ReplacedBy.Short())
	}
	return string(l.Standing)
}

func inboxCommand() *cobra.Command {
	return &cobra.Command{
		Use: "inbox", Short: "List the deliveries that name you", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return list(cmd, "There are no deliveries.", (*baton.Client).Inbox, []string{"FROM", "YOU", "TITLE", "DEADLINE"}, func(l listed) []string {
				from, mine := who(l.FromName, l.From.String()), string(l.MyStanding)
				if l.FromName == "" && l.FromMember != "" {
					from += " " + printable.Text(l.FromMember)
				}
				if l.Partial && l.MyStanding == baton.Waiting && l.Recipients[0].Standing == baton.Complete {
					mine = "your team has signed"
				}
				return []string{from, mine, l.heading(), when(l.Deadline)}
			})
		},
	}
}

func sentCommand() *cobra.Command {
	var unsigned bool
	cmd := &cobra.Command{
		Use: "sent", Short: "List the deliveries that you sent", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if unsigned {
				return list(cmd, "Nobody has yet to sign.", (*baton.Client).Unsigned, []string{"NOT SIGNED", "TITLE", "DEADLINE"}, func(l listed) []string {
					return []string{namesOf(l.Recipients), l.heading(), when(l.Deadline)}
				})
			}
			return list(cmd, "There are no deliveries.", (*baton.Client).Sent, []string{"SIGNED", "TITLE"}, func(l listed) []string {
				complete, named := l.Signed()
				return []string{fmt.Sprintf("%d of %d", complete, named), l.heading()}
			})
		},
	}
	cmd.Flags().BoolVar(&unsigned, "unsigned", false, "list only who has not signed, and for what")
	return cmd
}

func namesOf(recipients []baton.Recipient) string {
	var names []string
	for _, r := range recipients {
		names = append(names, who(r.Name, who(r.Member, r.ID.String())))
	}
	return strings.Join(names, ", ")
}

// list prints the deliveries that read returns, with further columns.
func list(cmd *cobra.Command, none string, read func(*baton.Client, context.Context) ([]baton.Status, error), header []string, cells func(listed) []string) error {
	all, err := asUser(cmd, program.Query, func(ctx context.Context, client *baton.Client) (all []listed, _ error) {
		statuses, err := read(client, ctx)
		statuses = client.Judge(ctx, statuses...)
		client.FetchLabels(ctx, statuses...)
		for _, s := range statuses {
			label := client.Label(s.Delivery)
			all = append(all, listed{s, label.Title, label.Name, s.Deadline()})
		}
		return all, err
	})
	if err != nil {
		return err
	}
	printer := output.For(cmd)
	if len(all) == 0 && !printer.JSON {
		printer.Notef("%s", none)
	}
	return output.List(printer, "delivery", all, slices.Concat([]string{"DELIVERY", "SENT", "SIZE", "STATE"}, header, []string{"CUSTODY"}), func(l listed) []string {
		return slices.Concat([]string{l.Delivery.Short(), when(l.Sent()), units.Size(l.Bytes).String(), l.state()}, cells(l), []string{string(l.Custody)})
	})
}
