package baton

import (
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/roster"
)

// Who names recipients: people, lists of people, teams and links.
type Who struct {
	People []string // contacts, ids and @groups; an element may hold several, separated by commas
	Lists  []string // text or CSV files that list people
	Teams  []Team
	Links  []string // a name for each recipient that has not joined

	// LinkExpires makes those links lapse unless they are used within that time of the handoff, or of a later [Client.Add].
	LinkExpires time.Duration
	// LinkPassphrase gives each of those links a generated [Link.Passphrase].
	LinkPassphrase bool
	// Browser makes those links open in a browser too, on the network's page. BrowserPage does so on the page at that
	// address. Whoever serves the page can read the delivery, and sign for these recipients.
	Browser     bool
	BrowserPage string
}

// HasGroups reports whether w has groups or lists, and so may stand for other people at another time.
func (w Who) HasGroups() bool { return w.internal().HasGroups() }

// A Team is a recipient for which any one member signs.
type Team struct {
	Name    string
	Members []string // as the People of [Who]
}

// Holders restrict where a delivery is held: on relays that are in one of Regions, and are run
// by one of Volunteers. An empty list allows any.
type Holders struct {
	Regions    []string `json:"regions,omitempty"`
	Volunteers []string `json:"volunteers,omitempty"`
}

// IsZero reports whether h allows every relay.
func (h Holders) IsZero() bool { return roster.Filter(h).IsZero() }

// Widened returns h with the names of more added to the lists that it has.
func (h Holders) Widened(more Holders) Holders {
	return Holders(roster.Filter(h).Widened(roster.Filter(more)))
}

// Check validates the names, as far as it can without the network.
func (h Holders) Check() error { return public(roster.Filter(h).Check()) }

// String describes the relays that h allows.
func (h Holders) String() string { return roster.Filter(h).String() }

// OtherNames returns the contacts that stand for id, other than name. An id that is about to get a second
// name may have been pasted by mistake.
func (c *Client) OtherNames(name, id string) ([]string, error) {
	parsed, err := identity.ParseID(id)
	if err != nil {
		return nil, public(err)
	}
	contacts, err := c.home.Contacts()
	return contacts.OtherNames(name, parsed), public(err)
}

// Namesakes returns the contacts whose names differ from name only in case, and that stand for another id than id.
func (c *Client) Namesakes(name, id string) ([]string, error) {
	parsed, err := identity.ParseID(id)
	if err != nil {
		return nil, public(err)
	}
	contacts, err := c.home.Contacts()
	return contacts.Namesakes(name, parsed), public(err)
}
