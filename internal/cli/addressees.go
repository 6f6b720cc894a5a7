package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/printable"
)

// addressees are the recipients named by --to and the flags that start with it.
type addressees struct {
	who, files, teams, links []string
	linkExpires              time.Duration
	linkPassphrase, browser  bool
	browserPage              string
}

func (a *addressees) addFlags(cmd *cobra.Command) {
	a.addMemberFlags(cmd)
	cmd.Flags().StringArrayVar(&a.links, "to-link", nil, "the `NAME` of a recipient who has not joined, and gets a link; may be repeated")
}

func (a *addressees) addMemberFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringArrayVar(&a.who, "to", nil, "`WHO`: contacts, ids or @groups, with commas between them")
	flags.StringArrayVar(&a.files, "to-file", nil, "a text or CSV `FILE` that lists recipients")
	flags.StringArrayVar(&a.teams, "to-any", nil, "a team, as `NAME=WHO`, of whom any one signs for it; may be repeated")
	must(cmd.RegisterFlagCompletionFunc("to", completeContacts))
}

// addLinkFlags adds the flags of the commands that issue links.
func (a *addressees) addLinkFlags(cmd *cobra.Command, counted string) {
	cmd.Flags().Var((*units.Duration)(&a.linkExpires), "link-expires", "let the links lapse unless they are used within this time "+counted+", such as 3d")
	cmd.Flags().BoolVar(&a.linkPassphrase, "link-passphrase", false, "generate a passphrase for each link, without which it does not work")
	cmd.Flags().BoolVar(&a.browser, "browser", false, "make links that also open in a browser, on the network's page, whose host could read the delivery")
	cmd.Flags().Func("browser-page", "like --browser, on the page at this `URL`", func(address string) (err error) {
		a.browserPage, err = network.ParsePage(address)
		return err
	})
}

func (a *addressees) require(*cobra.Command, []string) error {
	if len(a.who)+len(a.files)+len(a.teams)+len(a.links) == 0 {
		return fault.Usage.Errorf("name the recipients with --to, --to-file, --to-any or --to-link")
	}
	return nil
}

func (a *addressees) parse() baton.Who {
	who := baton.Who{People: a.who, Lists: a.files, Links: a.links, LinkExpires: a.linkExpires, LinkPassphrase: a.linkPassphrase, Browser: a.browser, BrowserPage: a.browserPage}
	for _, text := range a.teams {
		name, members, has := strings.Cut(text, "=")
		team := baton.Team{Name: strings.TrimSpace(name)}
		if has {
			team.Members = []string{members}
		}
		who.Teams = append(who.Teams, team)
	}
	return who
}

// linksText prints each link once, on the line after its name. A message that several links share is printed once,
// indented.
func linksText(all []baton.Link) string {
	var text strings.Builder
	var links []baton.Link
	for _, link := range all {
		if link.Owner == (baton.ID{}) {
			links = append(links, link)
			continue
		}
		fmt.Fprintf(&text, "\n\nThe link for %s is used, by %s, and works for nobody else.\nFor a new one, `baton revoke` that name and then `baton add` it again.", printable.Text(link.Name), link.Owner)
	}
	if len(links) > 0 {
		text.WriteString("\n\nPass each link on privately: whoever uses it first gets the delivery.")
	}
	shown := ""
	for _, link := range links {
		if message := strings.TrimSpace(strings.TrimSuffix(link.Message, link.Secret)); message != shown {
			fmt.Fprintf(&text, "\n\nA message to forward, with a link from below at its end:\n\n    %s", strings.ReplaceAll(message, "\n", "\n    "))
			shown = message
		}
		fmt.Fprintf(&text, "\n\n%s\n%s", printable.Text(link.Name), link.Secret)
		if link.Passphrase != "" {
			fmt.Fprintf(&text, "\npassphrase  %s  (pass this on by another way, such as a call)", link.Passphrase)
		}
	}
	return text.String()
}
