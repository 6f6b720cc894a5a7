package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/role/account"
	"baton/internal/role/sender"
)

// addressees are what the flags that start with --to name.
type addressees struct{ who, files, teams, links []string }

func (a *addressees) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringArrayVar(&a.who, "to", nil, "`WHO`: contacts, ids or @groups, with commas between them")
	flags.StringArrayVar(&a.files, "to-file", nil, "a text or CSV `FILE` that lists recipients")
	flags.StringArrayVar(&a.teams, "to-any", nil, "a team, as `NAME=WHO`, of whom any one signs for it; may be repeated")
	flags.StringArrayVar(&a.links, "to-link", nil, "the `NAME` of a house that has not joined, and gets a link; may be repeated")
	must(cmd.RegisterFlagCompletionFunc("to", completeContacts))
}

func (a *addressees) parse() (account.Who, error) {
	who := account.Who{To: a.who, Files: a.files, Links: a.links}
	if len(a.who)+len(a.files)+len(a.teams)+len(a.links) == 0 {
		return who, fault.Usage.Errorf("name the recipients with --to, --to-file, --to-any or --to-link")
	}
	for _, text := range a.teams {
		name, members, has := strings.Cut(text, "=")
		team := account.WhoInTeam{Name: strings.TrimSpace(name)}
		if has {
			team.Members = []string{members}
		}
		who.Teams = append(who.Teams, team)
	}
	return who, nil
}

type issuedLink struct {
	Name string `json:"name"`
	Link string `json:"link"`
}

type issuedLinks []issuedLink

func issued(links []sender.Link) (all issuedLinks) {
	for _, link := range links {
		all = append(all, issuedLink{link.Name, link.Secret()})
	}
	return all
}

func (l issuedLinks) text() string {
	if len(l) == 0 {
		return ""
	}
	var text strings.Builder
	text.WriteString("\n\nPass each link on privately: whoever uses it first gets the delivery.\nThe house runs `baton receive LINK --out FOLDER`, and needs nothing else.")
	for _, link := range l {
		fmt.Fprintf(&text, "\n\n%s\n%s", printable.Text(link.Name), link.Link)
	}
	return text.String()
}
