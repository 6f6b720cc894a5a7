package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

const requestFlag = "request"

func requestCommand() *cobra.Command {
	options := baton.RequestOptions{Expires: baton.DefaultRequestExpires, Hold: baton.DefaultRequestHold}
	var where holderFlags
	var revoke bool
	cmd := &cobra.Command{
		Use:   "request NAME --max SIZE",
		Short: "Make an upload link, with which someone who has not joined sends to you",
		Long: `Make an upload link for the house that you call NAME. It is good for one delivery to
you, from the first computer that uses it, and counts against your quota.`,
		Example: `  baton request "North Post" --max 2TB
  baton request --revoke "North Post"`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if options.Name = args[0]; revoke {
				return revokeRequest(cmd, options.Name)
			} else if options.MaxBytes <= 0 {
				return fault.Usage.Errorf("say how much may be sent, such as with --max 2TB")
			} else if options.Expires <= 0 || options.Hold <= 0 || options.Copies <= 0 {
				return fault.Usage.Errorf("--link-expires, --hold and --copies must be above zero")
			} else if options.Holders, err = where.read(cmd); err != nil {
				return err
			}
			made, err := asUser(cmd, program.Query, func(ctx context.Context, client *baton.Client) (baton.Request, error) {
				return client.Request(ctx, options)
			})
			if err != nil {
				return err
			}
			return output.For(cmd).Result("link", made, madeText(made))
		},
	}
	where.addFlags(cmd, "keep every copy on")
	flags := cmd.Flags()
	flags.Var((*units.Size)(&options.MaxBytes), "max", "the most that may be sent, such as 2TB")
	flags.Var((*units.Duration)(&options.Expires), "link-expires", "let the link lapse unless an upload begins within this time")
	flags.Var((*units.Duration)(&options.Expires), "expires", "the released name of --link-expires")
	must(flags.MarkHidden("expires"))
	flags.Var((*units.Duration)(&options.Hold), "hold", "have the relays delete the delivery this long after its handoff, even if you have not received it")
	flags.IntVar(&options.Copies, "copies", baton.DefaultCopies, "how many different volunteers hold each part")
	flags.StringArrayVar(&options.Team, "team", nil, "colleagues, `WHO`, who get the delivery too; any one of you signs for it")
	flags.BoolVar(&revoke, "revoke", false, "end the link of that name, and any upload by it")
	cmd.MarkFlagsMutuallyExclusive("revoke", "max")
	must(cmd.RegisterFlagCompletionFunc("team", completeContacts))
	return cmd
}

func madeText(r baton.Request) string {
	if r.Secret == "" {
		return requestText(r)
	}
	return fmt.Sprintf("Forward this message to %s privately. `baton watch --requests` receives what they send.\n\n%s", printable.Text(r.Name), r.Message)
}

func revokeRequest(cmd *cobra.Command, name string) error {
	ended, err := asUser(cmd, program.Query, func(ctx context.Context, client *baton.Client) (baton.Request, error) {
		return client.RevokeRequest(ctx, name)
	})
	if err != nil {
		return err
	}
	return output.For(cmd).Result("request", ended, "The upload link for "+printable.Text(ended.Name)+" is revoked.")
}

func requestsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "requests", Short: "List your upload links and their states", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			all, err := asUser(cmd, program.Query, func(ctx context.Context, client *baton.Client) ([]baton.Request, error) { return client.Requests(ctx) })
			if err != nil {
				return err
			} else if printer := output.For(cmd); len(all) == 0 && !printer.JSON {
				printer.Notef("There are no upload links.")
				return nil
			}
			return output.List(output.For(cmd), "request", all, []string{"NAME", "STATE", "AT MOST", "LAPSES", "DELIVERY"}, func(r baton.Request) []string {
				delivery := "-"
				if r.State == baton.RequestSpent {
					delivery = r.Delivery.Short()
				}
				return []string{printable.Text(r.Name), string(r.State), units.Size(r.MaxBytes).String(), when(r.Lapses), delivery}
			})
		},
	}
}

func showRequest(cmd *cobra.Command, link string) error {
	seen, err := asUserOrGuest(cmd, link, program.Query, func(ctx context.Context, client *baton.Client) (baton.Request, error) {
		return client.LookAtRequest(ctx, link)
	})
	if err != nil {
		return err
	}
	return output.For(cmd).Result("request", seen, requestText(seen))
}

func requestText(r baton.Request) string {
	var text strings.Builder
	fmt.Fprintf(&text, "An upload link for %s.\n\nto      %s\n", printable.Text(r.Name), strings.TrimSpace(r.To.String()+" "+printable.Text(r.ToMember)))
	for _, id := range r.Team {
		fmt.Fprintf(&text, "and to  %s\n", id)
	}
	fmt.Fprintf(&text, "at most %s\nlapses  %s\nstate   %s", units.Size(r.MaxBytes), when(r.Lapses), r.State)
	if r.Owner != (baton.ID{}) {
		fmt.Fprintf(&text, "\nowner   %s", r.Owner)
	} else if r.State == baton.RequestOpen {
		text.WriteString("\n\nThe link is still unused. `baton send PATH --request LINK` sends by it.")
	}
	return text.String()
}

// readRequest returns the text with the link that send's --request gives, or "" without that flag.
func readRequest(cmd *cobra.Command) (string, error) {
	flag := cmd.Flag(requestFlag)
	if !flag.Changed {
		return "", nil
	}
	text, err := findLink(cmd, flag.Value.String())
	if text == "" && (err == nil || fault.NotFound.Has(err)) {
		err = fault.Usage.Errorf("--request needs a link, which starts with baton-link-, or a file that holds one")
	}
	return text, err
}

func originText(o baton.Origin) string {
	if o == (baton.Origin{}) {
		return ""
	}
	return fmt.Sprintf("the upload link for %s, made by %s", printable.Text(o.Name), o.By)
}
