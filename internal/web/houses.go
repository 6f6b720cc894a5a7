package web

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"baton"
	"baton/internal/core/fault"
)

// houses are recipients as the page names them.
type houses struct {
	People []string `json:"people,omitempty"`
	Teams  []team   `json:"teams,omitempty"`
	Links  []string `json:"links,omitempty"`

	LinkExpires    seconds `json:"link_expires,omitempty"`
	LinkPassphrase string  `json:"link_passphrase,omitempty"`
	LinkLocked     bool    `json:"link_locked,omitempty"` // tells the page of a passphrase that is no longer known
}

type team struct {
	Name    string   `json:"name"`
	Members []string `json:"members"`
}

func (h houses) who() baton.Who {
	who := baton.Who{People: h.People, Links: h.Links, LinkExpires: h.LinkExpires.duration(), LinkPassphrase: h.LinkPassphrase}
	for _, t := range h.Teams {
		who.Teams = append(who.Teams, baton.Team{Name: t.Name, Members: t.Members})
	}
	return who
}

// fix puts h into s with ids for its people, so that a later change of the contacts does not change a send.
func (h houses) fix(s *sendJob, client *baton.Client) (err error) {
	if err := client.CheckRecipients(h.who()); err != nil {
		return err
	}
	if s.To, err = client.People(h.People...); err != nil {
		return err
	}
	for _, t := range h.Teams {
		members, err := client.People(t.Members...)
		if err != nil {
			return err
		}
		s.Teams = append(s.Teams, team{t.Name, textOf(members)})
	}
	s.LinkExpires, s.LinkLocked, s.linkPassphrase = h.LinkExpires, h.LinkPassphrase != "", h.LinkPassphrase
	if s.ToLinks = h.Links; len(s.To)+len(s.Teams)+len(s.ToLinks) == 0 && s.VersionOf == "" {
		return fault.Usage.Errorf("no recipients are named")
	}
	return nil
}

func textOf(ids []baton.ID) (texts []string) {
	for _, id := range ids {
		texts = append(texts, id.String())
	}
	return texts
}

// names returns what the user calls each of s's houses.
func (s *sendJob) names(contacts map[string]baton.ID) []string {
	nameOf := map[baton.ID]string{}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(contacts))) {
		nameOf[contacts[name]] = name
	}
	var names []string
	for _, id := range s.To {
		names = append(names, cmp.Or(nameOf[id], id.Short()+"…"))
	}
	for _, t := range s.Teams {
		names = append(names, t.Name)
	}
	return append(names, s.ToLinks...)
}

// checkRecipients lets a form show a mistake as soon as it is made.
func (s *server) checkRecipients(_ context.Context, h houses) (none struct{}, _ error) {
	return none, s.client().CheckRecipients(h.who())
}
