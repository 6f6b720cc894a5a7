package web

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"baton"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

// houses are recipients as the page names them.
type houses struct {
	People []string `json:"people,omitempty"`
	Teams  []team   `json:"teams,omitempty"`
	Links  []string `json:"links,omitempty"`
}

type team struct {
	Name    string   `json:"name"`
	Members []string `json:"members"`
}

// linkTerms restrict the use of the links that a form issues.
type linkTerms struct {
	Expires    seconds `json:"expires,omitempty"`
	Passphrase bool    `json:"passphrase,omitempty"`
	Browser    bool    `json:"browser,omitempty"`
	Page       string  `json:"page,omitempty"` // for a browser, if not the network's
}

func linkTermsOf(who baton.Who) linkTerms {
	return linkTerms{seconds(who.LinkExpires.Seconds()), who.LinkPassphrase, who.Browser, who.BrowserPage}
}

// on converts h to a [baton.Who], and applies the terms if h has links.
func (t linkTerms) on(h houses) baton.Who {
	who := h.who()
	if len(who.Links) > 0 {
		who.LinkExpires, who.LinkPassphrase, who.Browser, who.BrowserPage = t.Expires.duration(), t.Passphrase, t.Browser, t.Page
	}
	return who
}

func (h houses) who() baton.Who {
	who := baton.Who{People: h.People, Links: h.Links}
	for _, t := range h.Teams {
		who.Teams = append(who.Teams, baton.Team{Name: t.Name, Members: t.Members})
	}
	return who
}

// fix stores h in s with each person resolved to an id, so that a later change of the contacts does not change the
// send.
func (h houses) fix(s *sendJob, client *baton.Client) error {
	recipients, err := client.Recipients(h.who())
	s.address(recipients)
	return err
}

func (s *sendJob) address(recipients []baton.Recipient) {
	for _, r := range recipients {
		switch {
		case r.Link:
			s.ToLinks = append(s.ToLinks, r.Name)
		case r.Team == nil:
			s.To = append(s.To, r.ID)
		default:
			t := team{Name: r.Name}
			for _, member := range r.Team {
				t.Members = append(t.Members, member.ID.String())
			}
			s.Teams = append(s.Teams, t)
		}
	}
}

// noteContacts saves the contact names under which the page has shown s's recipients.
func (s *sendJob) noteContacts(contacts map[string]baton.ID) {
	people := map[string]bool{}
	for _, id := range s.houses().people() {
		people[*id] = true
	}
	s.Called = map[string]baton.ID{}
	for name, id := range contacts {
		if people[id.String()] {
			s.Called[name] = id
		}
	}
}

// recallContacts is noteContacts for a job that an earlier version of baton stored. It takes the names that the job's
// row shows.
func (s *sendJob) recallContacts(shown []string) {
	s.Called = map[string]baton.ID{}
	known := min(len(shown), len(s.To))
	for i, id := range s.To[:known] {
		s.Called[shown[i]] = id
	}
	others := s.houses()
	others.People = others.People[known:]
	for _, id := range others.people() {
		s.Unnamed = append(s.Unnamed, *id)
	}
}

// rekeyed returns the contact names in s that now stand for a different id. The map's keys are the old ids.
func (s *sendJob) rekeyed(contacts map[string]baton.ID) map[string]string {
	names := map[string]string{}
	for name, then := range s.Called {
		if now, has := contacts[name]; has && now != then {
			names[then.String()] = name
		}
	}
	return names
}

// checkContacts keeps a send from going to an old key under a contact name that now stands for another key.
func (s *sendJob) checkContacts(client *baton.Client) error {
	contacts, err := client.Contacts()
	if names := slices.Sorted(maps.Values(s.rekeyed(contacts))); len(names) > 0 {
		return fault.WithHint(fault.Usage.Errorf("your contact %s stands for another id than when this send began", printable.Text(strings.Join(names, ", "))),
			"Choose Edit, and send it to the new id. The old one is then revoked.")
	}
	ids := textOf(slices.Collect(maps.Values(contacts)))
	if i := slices.IndexFunc(s.Unnamed, func(id string) bool { return !slices.Contains(ids, id) }); i >= 0 && err == nil {
		return fault.WithHint(fault.Usage.Errorf("this send names %s, which is none of your contacts now, and may be the old id of one", s.Unnamed[i]),
			"Choose Edit, check the recipients, and send it.")
	}
	return err
}

// current returns a copy of h in which each of s's contacts has its present id.
func (s *sendJob) current(h houses, contacts map[string]baton.ID) houses {
	h, names := housesOf(h.namings()), s.rekeyed(contacts)
	for _, id := range h.people() {
		if name, has := names[*id]; has {
			*id = contacts[name].String()
		}
	}
	return h
}

// houses returns a copy of s's recipients.
func (s *sendJob) houses() houses {
	h := houses{People: textOf(s.To), Links: s.ToLinks}
	for _, t := range s.Teams {
		h.Teams = append(h.Teams, team{t.Name, slices.Clone(t.Members)})
	}
	return h
}

// people returns a pointer to the id of each person in h, whether named alone or in a team.
func (h houses) people() (all []*string) {
	for _, t := range append([]team{{Members: h.People}}, h.Teams...) {
		for i := range t.Members {
			all = append(all, &t.Members[i])
		}
	}
	return all
}

func textOf(ids []baton.ID) (texts []string) {
	for _, id := range ids {
		texts = append(texts, id.String())
	}
	return texts
}

// names returns what the user calls each of s's recipients.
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
