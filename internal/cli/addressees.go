package cli

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/passphrase"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
)

// addressees are what the flags that start with --to name.
type addressees struct {
	who, files, teams, links []string
	linkExpires              time.Duration
	linkPassphrase           string // as read from its file
}

func (a *addressees) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringArrayVar(&a.who, "to", nil, "`WHO`: contacts, ids or @groups, with commas between them")
	flags.StringArrayVar(&a.files, "to-file", nil, "a text or CSV `FILE` that lists recipients")
	flags.StringArrayVar(&a.teams, "to-any", nil, "a team, as `NAME=WHO`, of whom any one signs for it; may be repeated")
	flags.StringArrayVar(&a.links, "to-link", nil, "the `NAME` of a recipient who has not joined, and gets a link; may be repeated")
	must(cmd.RegisterFlagCompletionFunc("to", completeContacts))
}

// addLinkFlags is for the commands that issue links.
func (a *addressees) addLinkFlags(cmd *cobra.Command) {
	cmd.Flags().Var((*units.Duration)(&a.linkExpires), "link-expires", "let the links lapse unless they are used within this time, such as 3d")
	cmd.Flags().String(linkPassphraseFlag, "", "a `FILE` with a passphrase that the links then need too; baton passphrase makes one")
}

// readPassphrase is for a command with [addressees.addLinkFlags], before [addressees.parse].
func (a *addressees) readPassphrase(cmd *cobra.Command) (err error) {
	flag := cmd.Flag(linkPassphraseFlag)
	if !flag.Changed {
		return nil
	}
	if a.linkPassphrase, err = passphrase.Read(flag.Value.String()); err == nil && strings.TrimSpace(a.linkPassphrase) == "" {
		return fault.Usage.Errorf("%s holds no passphrase", flag.Value)
	}
	return err
}

func (a *addressees) require(*cobra.Command, []string) error {
	if len(a.who)+len(a.files)+len(a.teams)+len(a.links) == 0 {
		return fault.Usage.Errorf("name the recipients with --to, --to-file, --to-any or --to-link")
	}
	return nil
}

func (a *addressees) parse() baton.Who {
	who := baton.Who{People: a.who, Lists: a.files, Links: a.links, LinkExpires: a.linkExpires, LinkPassphrase: a.linkPassphrase}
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
