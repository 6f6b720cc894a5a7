package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

// addressees are what the flags that start with --to name.
type addressees struct{ who, files, teams, links []string }

func (a *addressees) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringArrayVar(&a.who, "to", nil, "`WHO`: contacts, ids or @groups, with commas between them")
	flags.StringArrayVar(&a.files, "to-file", nil, "a text or CSV `FILE` that lists recipients")
	flags.StringArrayVar(&a.teams, "to-any", nil, "a team, as `NAME=WHO`, of whom any one signs for it; may be repeated")
	flags.StringArrayVar(&a.links, "to-link", nil, "the `NAME` of a recipient who has not joined, and gets a link; may be repeated")
	must(cmd.RegisterFlagCompletionFunc("to", completeContacts))
}

func (a *addressees) require(*cobra.Command, []string) error {
	if len(a.who)+len(a.files)+len(a.teams)+len(a.links) == 0 {
		return fault.Usage.Errorf("name the recipients with --to, --to-file, --to-any or --to-link")
	}
	return nil
}

func (a *addressees) parse() baton.Who {
	who := baton.Who{People: a.who, Lists: a.files, Links: a.links}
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

// longestArgument fits the command line of every system. Windows's cmd has the shortest.
const longestArgument = 7500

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
	if len(links) == 0 {
		return text.String()
	}
	how := "runs `baton receive LINK --out FOLDER`"
	if len(links[0].Secret) > longestArgument { // a link carries every change of the network
		how = "saves it in a FILE, runs `baton receive - --out FOLDER < FILE`"
	}
	fmt.Fprintf(&text, "\n\nPass each link on privately: whoever uses it first gets the delivery.\nThe recipient %s, and needs nothing else.", how)
	for _, link := range links {
		fmt.Fprintf(&text, "\n\n%s\n%s", printable.Text(link.Name), link.Secret)
	}
	return text.String()
}
