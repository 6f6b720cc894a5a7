package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/core/statement"
)

type handoff struct{ baton.Handoff }

// text gives the expiry as a date, which shows at once that 6m does not mean six months.
func (h handoff) text() string {
	text := fmt.Sprintf("%s\ndelivery  %s\nroot      %s", h.headline(), h.Delivery, h.Root)
	if !h.Expires.IsZero() {
		text += "\nexpires   " + when(h.Expires)
	}
	return text + inheritedText(h.Handoff) + linksText(h.Links)
}

func (h handoff) headline() string {
	size, copies := units.Size(h.Bytes), fmt.Sprintf("%d copies on relays", h.Copies)
	if h.Copies == 1 {
		copies = oneCopy
	}
	done := fmt.Sprintf("Handed off %s, with %s.", size, copies)
	switch {
	case h.Healed:
		done = fmt.Sprintf("Made up what was missing: the %s are in custody again, with %s.", size, copies)
	case h.Repeated && h.Ref != "":
		done = fmt.Sprintf("This job's %s are already in custody, with %s.", size, copies)
	case h.Repeated:
		done = fmt.Sprintf("The same %s are already in custody, with %s; --again makes a new delivery.", size, copies)
	}
	if !h.Safe {
		return fmt.Sprintf("Handed off %s, and every recipient has signed for it.", size)
	}
	return done + " It is safe to go offline."
}

// packageFlags are the flags that send and autosend share, beside the recipients'.
type packageFlags struct {
	options                               *baton.SendOptions
	who                                   addressees
	where                                 holderFlags
	keep                                  time.Duration
	verbose, followSymlinks, keepSymlinks bool
}

func (p *packageFlags) add(cmd *cobra.Command) {
	options, flags := p.options, cmd.Flags()
	p.keep = baton.DefaultKeep
	p.where.addFlags(cmd, "keep every copy, until it is widened, on")
	addLimitFlag(cmd, &options.Limit, &options.Hourly)
	addTermsFlags(cmd, "after the handoff", &options.Expires, &p.keep)
	flags.IntVar(&options.Copies, "copies", baton.DefaultCopies, "how many different volunteers hold each part")
	flags.StringVar(&options.Title, "title", "", "a `TEXT` that recipients see before they download")
	flags.StringVar(&options.Note, "note", "", "a longer `TEXT` for the recipients")
	flags.BoolVar(&p.verbose, "verbose", false, "say which relays fall out, and why")
	flags.StringArrayVar(&options.Exclude, "exclude", nil, "leave out what matches `PATTERN`, such as '*.tmp'; may be repeated")
	flags.BoolVar(&options.Portable, "portable", false, "refuse symbolic links, and names that Windows or macOS can't hold")
	flags.BoolVar(&p.followSymlinks, "follow-links", false, "send what links out of the package lead to")
	flags.BoolVar(&p.keepSymlinks, "keep-links", false, "send links out of the package as links")
	cmd.MarkFlagsMutuallyExclusive("follow-links", "keep-links")
}

func (p *packageFlags) check() error {
	if copies := p.options.Copies; copies < 1 || copies > statement.MaxCopies {
		return fault.Usage.Errorf("--copies is %d, and must be 1 to %d", copies, statement.MaxCopies)
	}
	if slices.ContainsFunc(p.who.who, func(text string) bool { return strings.Trim(text, ", \t\r\n") == "" }) {
		return fault.Usage.Errorf("--to is empty")
	} else if slices.Contains(p.who.files, "") {
		return fault.Usage.Errorf("--to-file is empty")
	}
	return nil
}

// read completes the options.
func (p *packageFlags) read(cmd *cobra.Command) (err error) {
	options, changed := p.options, cmd.Flags().Changed
	options.To, options.Keep = p.who.parse(), given(cmd, keepFlag, &p.keep)
	options.NeverExpires = changed("expires") && options.Expires == 0
	options.NoTitle, options.NoNote = changed("title") && options.Title == "", changed("note") && options.Note == ""
	if p.followSymlinks {
		options.Symlinks = baton.FollowSymlinks
	} else if p.keepSymlinks {
		options.Symlinks = baton.KeepSymlinks
	}
	if !changed("copies") {
		options.Copies = 0 // use the default, or the upload link's number
	}
	if p.verbose {
		options.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	options.Holders, err = p.where.read(cmd)
	return err
}

func sendCommand() *cobra.Command {
	var options baton.SendOptions
	shared := &packageFlags{options: &options}
	who := &shared.who
	var dry bool
	cmd := &cobra.Command{
		Use:   "send PATH... --to WHO[,WHO]",
		Short: "Upload a file or folder once, then go offline",
		Long: `Encrypt a file or folder and upload it once. The command exits with 0 only when
enough relays have signed for every part of it: you may then go offline. PATH may
be an object or a prefix in a bucket, as s3://BUCKET/PREFIX.`,
		Example: `  baton send "Reel 1" --to bob,carol --title "Final grade" --limit 200Mbit --expires 14d
  baton send master.mov mix/ notes.pdf --name "Reel 1" --to-link "North Post" --to-any "South Sound=dana,eli"
  baton send "Reel 1" --replaces 3fa8c21d`,
		Args: cobra.MinimumNArgs(1),
		PreRunE: func(cmd *cobra.Command, args []string) error {
			return cmp.Or(shared.check(), refuseEmpty(volunteersFlag, "name", "mhl", "replaces", "ref")(cmd, args))
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			options.Paths = args
			options.LinksNeverExpire = cmd.Flags().Changed("link-expires") && who.linkExpires == 0
			options.NoLinkPassphrase = cmd.Flags().Changed("link-passphrase") && !who.linkPassphrase
			options.NoBrowser = cmd.Flags().Changed("browser") && !who.browser
			err := shared.read(cmd)
			if err != nil {
				return err
			} else if options.Request, err = readRequest(cmd); err != nil {
				return err
			}
			if err := options.Check(); err != nil {
				return err
			} else if dry {
				return dryRun(cmd, options)
			} else if err := who.require(cmd, args); err != nil && options.Request == "" && options.Replaces == "" {
				return err
			}
			done, err := asUserOrGuest(cmd, options.Request, program.NoTimeout, func(ctx context.Context, client *baton.Client) (handoff, error) {
				sent, err := client.Send(ctx, options)
				return handoff{sent}, err
			})
			if err != nil {
				return err
			}
			return output.For(cmd).Result("handoff", done, done.text())
		},
	}
	who.addFlags(cmd)
	who.addLinkFlags(cmd, "of the handoff")
	shared.add(cmd)
	addHashListFlag(cmd, &options.HashList)
	flags := cmd.Flags()
	flags.String(requestFlag, "", "send to whoever made this upload `LINK`, with no invite; a file that holds it, or -, will do")
	flags.StringVar(&options.Replaces, "replaces", "", "send the next version of this `DELIVERY`, by default to its recipients and with its terms")
	flags.BoolVar(&options.ChangesOnly, "changes-only", false, "with --replaces: leave what has not changed to the copies that the recipients have signed for")
	flags.StringVar(&options.Name, "name", "", "send the paths as one folder with this `NAME`")
	flags.StringVar(&options.Ref, "ref", "", "a job's own id, `TEXT`, which this home's events carry; no send with it ever makes a second delivery")
	flags.BoolVar(&options.Urgent, "urgent", false, "have the recipients' watches and pages fetch it first, and pause what they are fetching")
	flags.BoolVar(&dry, "dry-run", false, "list what would go and to whom, and send nothing")
	flags.BoolVar(&options.NoExclude, "no-exclude", false, "with --replaces: also send what the earlier version left out")
	flags.BoolVar(&options.OpenFiles, "open-files", false, "send files that a program has open for writing, as they are now")
	flags.BoolVar(&options.Again, "again", false, "make a new delivery, though the same files are still in custody for these people, or you have revoked one of them")
	return program.TakeBuckets(cmd)
}
