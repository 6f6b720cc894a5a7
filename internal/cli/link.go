package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/cli/passphrase"
	"baton/internal/cli/program"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/system/progress"
	"baton/internal/system/textfile"
)

const (
	// maxLinkBytes is far more than a mail with a link takes, even with a picture in its signature.
	maxLinkBytes = 16 << 20

	linkPassphraseFlag = "link-passphrase-file"
	aboutLinks         = `A LINK needs no invite. Give the link, any text that holds it, a file with such a
text, or - for standard input, where other users of the computer can't see it.`
)

func addLinkPassphraseFlag(cmd *cobra.Command) {
	cmd.Flags().String(linkPassphraseFlag, "", "a `FILE` with the link's passphrase, which is otherwise asked for")
}

// readLink returns the link that arg holds or names, in a form that needs no passphrase. For a delivery's id it returns "".
func readLink(cmd *cobra.Command, arg string) (string, error) {
	text, err := linkText(cmd, arg)
	if err != nil || text == "" {
		return "", err
	}
	link, err := baton.OpenLink(text, "")
	if !errors.Is(err, baton.ErrLinkLocked) {
		return link, err
	}
	secret, err := passphrase.AskOr(cmd.Context(), "the link", cmd.Flag(linkPassphraseFlag).Value.String(), "--"+linkPassphraseFlag)
	if err != nil {
		return "", err
	}
	return baton.OpenLink(text, secret)
}

func linkText(cmd *cobra.Command, arg string) (text string, err error) {
	source := printable.Text(arg)
	switch info, missing := os.Stat(arg); {
	case arg == "-":
		source = "standard input"
		text, err = textfile.ReadFrom(cmd.InOrStdin(), source, maxLinkBytes)
	case missing == nil && !info.IsDir() && strings.Trim(arg, "0123456789abcdefABCDEF") != "": // an id is never a file
		text, err = textfile.Read(arg, maxLinkBytes)
	case baton.IsLink(arg):
		return arg, nil
	default:
		return "", nil
	}
	if err == nil && !baton.IsLink(text) {
		return "", fault.WithHint(fault.Usage.Errorf("there is no link in %s", source), "save the message as plain text, or paste the link itself")
	}
	return text, err
}

// visit opens the user's home, or makes a guest's on the network of link.
func visit(cmd *cobra.Command, link string, patience time.Duration) (*baton.Client, error) {
	return program.Track(cmd, patience, func(ctx context.Context, _ *progress.Tracker) (*baton.Client, error) {
		return baton.VisitContext(ctx, "", link)
	})
}

func linksText(links []baton.Link) string {
	if len(links) == 0 {
		return ""
	}
	var text strings.Builder
	text.WriteString("\n\nForward each text privately: whoever uses its link first gets the delivery.")
	if links[0].Locked {
		text.WriteString("\nPass the passphrase on by another way, such as the telephone.")
	}
	for _, link := range links {
		fmt.Fprintf(&text, "\n\n--- For %s ---\n%s", printable.Text(link.Name), link.Text)
	}
	return text.String()
}

func passphraseCommand() *cobra.Command {
	return &cobra.Command{
		Use: "passphrase", Short: "Print a new random passphrase for links", Args: cobra.NoArgs,
		Example: `  baton passphrase > reel-1.pass
  baton send "Reel 1" --to-link "North Post" --link-passphrase-file reel-1.pass`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			made := struct {
				Passphrase string `json:"passphrase"`
			}{baton.NewPassphrase()}
			return output.For(cmd).Result("passphrase", made, made.Passphrase)
		},
	}
}
