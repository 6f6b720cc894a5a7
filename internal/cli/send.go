package cli

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/statement"
	"baton/internal/mech/source"
	"baton/internal/role/account"
	"baton/internal/role/sender"
)

const defaultCopies = 3

type handoff struct {
	Delivery  delivery.ID `json:"delivery"`
	Root      digest.Hash `json:"root"`
	Bytes     int64       `json:"bytes"`
	SentBytes int64       `json:"sent_bytes"`
	Copies    int         `json:"copies"`
	Repeated  bool        `json:"repeated"` // an earlier run handed it off
	Links     issuedLinks `json:"links,omitempty"`
	Expires   time.Time   `json:"-"`
}

// text gives the expiry as a date, which shows at once that 6m is no six months.
func (h handoff) text() string {
	done := fmt.Sprintf("Handed off %s, with %d copies on relays.", units.Size(h.Bytes), h.Copies)
	if h.Repeated {
		done = fmt.Sprintf("The same %s are already in custody for the same people; --again makes a new delivery.", units.Size(h.Bytes))
	}
	text := fmt.Sprintf("%s It is safe to go offline.\ndelivery  %s\nroot      %s", done, h.Delivery, h.Root)
	if !h.Expires.IsZero() {
		text += "\nexpires   " + when(h.Expires)
	}
	return text + h.Links.text()
}

func sendCommand() *cobra.Command {
	options := sender.Options{Keep: sender.DefaultKeep}
	var who addressees
	var verbose, followLinks, keepLinks, dry bool
	var name string
	cmd := &cobra.Command{
		Use:   "send PATH... --to WHO[,WHO]",
		Short: "Upload a file or folder once, then go offline",
		Long: `Encrypt a file or folder and upload it once. The command exits with 0 only when
enough relays have signed for every part of it: you may then go offline.`,
		Example: `  baton send "Reel 1" --to bob,carol --title "Final grade" --limit 200Mbit --expires 14d
  baton send master.mov mix/ notes.pdf --name "Reel 1" --to-link "North Post" --to-any "South Sound=dana,eli"`,
		Args:    cobra.MinimumNArgs(1),
		PreRunE: func(*cobra.Command, []string) error { return checkSendOptions(options) },
		RunE: func(cmd *cobra.Command, args []string) error {
			options.Path, options.KeepByDefault = args[0], !cmd.Flags().Changed(keepFlag)
			if cmd.Flags().Changed("name") {
				options.Path, options.Parts = name, args
			} else if len(args) > 1 {
				return fault.WithHint(fault.Usage.Errorf("a delivery is one file or folder, and %d are named", len(args)),
					"add --name NAME to send them as one folder; put quotes around a name with spaces")
			}
			if followLinks {
				options.Links = source.FollowLinks
			} else if keepLinks {
				options.Links = source.KeepLinks
			}
			if dry {
				return dryRun(cmd, options, who)
			}
			if verbose {
				options.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelDebug}))
			}
			done, err := asUser(cmd, program.Patient, func(ctx context.Context, user *account.Account) (handoff, error) {
				return send(ctx, user, options, who, !output.For(cmd).JSON)
			})
			if err != nil {
				return err
			}
			return output.For(cmd).Result("handoff", done, done.text())
		},
	}
	who.addFlags(cmd)
	addLimitFlag(cmd)
	addTermsFlags(cmd, "after the handoff", &options.Expires, &options.Keep)
	flags := cmd.Flags()
	flags.IntVar(&options.Copies, "copies", defaultCopies, "how many different volunteers hold each part")
	flags.StringVar(&name, "name", "", "send the paths as one folder with this `NAME`")
	flags.BoolVar(&dry, "dry-run", false, "list what would go, and send nothing")
	flags.StringVar(&options.Title, "title", "", "a `TEXT` that recipients see before they download")
	flags.StringVar(&options.Note, "note", "", "a longer `TEXT` for the recipients")
	flags.BoolVar(&verbose, "verbose", false, "say which relays fall out, and why")
	flags.StringArrayVar(&options.Exclude, "exclude", nil, "leave out what matches `PATTERN`, such as '*.tmp'; may be repeated")
	flags.BoolVar(&followLinks, "follow-links", false, "send what links out of the package lead to")
	flags.BoolVar(&keepLinks, "keep-links", false, "send links out of the package as links")
	flags.BoolVar(&options.Again, "again", false, "make a new delivery, though the same files are still in custody for the same people")
	cmd.MarkFlagsMutuallyExclusive("follow-links", "keep-links")
	return cmd
}

func checkSendOptions(options sender.Options) error {
	if options.Copies < 1 || options.Copies > statement.MaxCopies {
		return fault.Usage.Errorf("--copies is %d, and must be 1 to %d", options.Copies, statement.MaxCopies)
	}
	return listing.CheckLabels(options.Title, options.Note)
}

func send(ctx context.Context, user *account.Account, options sender.Options, who addressees, dated bool) (handoff, error) {
	named, err := who.parse()
	if err != nil {
		return handoff{}, err
	}
	to, err := user.Address(ctx, named)
	if err != nil {
		return handoff{}, err
	}
	options.To, options.Teams, options.ToLinks = to.To, to.Teams, to.Links
	sent, err := user.SendChecked(ctx, options)
	done := handoff{Delivery: sent.Delivery, Root: sent.Root, Bytes: sent.Bytes, SentBytes: user.Client.Link().Sent(), Copies: sent.Copies, Repeated: sent.Repeated, Links: issued(sent.Links)}
	if err == nil && dated && (sent.Repeated || options.Expires > 0) {
		// The date is the record's. The handoff stands also if that can't be read just now.
		if known, err := user.Records.Read(ctx, sent.Delivery); err == nil {
			done.Expires = known.ExpiresAt
		}
	}
	return done, err
}
