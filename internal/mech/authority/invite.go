package authority

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/mech/disk"
)

// DefaultTerm is how long an invite may stay unused, unless its terms say otherwise.
const DefaultTerm = 30 * 24 * time.Hour

// InitInviter makes, in dir, a key that an epoch of n can allow to invite.
func InitInviter(dir string, n *network.Network) (identity.ID, error) {
	key := identity.NewKey()
	return key.ID(), create(dir, inviterFile, key, n)
}

// Invite signs terms for the user or volunteer with name, and notes that. It gives them a
// new serial, or an inviter's next seats. An inviter's limits are the defaults.
func (a *Authority) Invite(terms network.Invite, name string) (network.Token, Issued, error) {
	terms.Issuer = a.Key.ID()
	rand.Read(terms.Serial[:])
	err := a.CheckRoot()
	if inviter, ok := a.Network.Inviter(terms.Issuer); ok {
		var unlock func()
		if unlock, err = disk.Lock(filepath.Join(a.Dir, invitesDir, "lock"), "`baton network invite`"); err != nil {
			return network.Token{}, Issued{}, err
		}
		defer unlock()
		name, err = a.delegate(inviter, &terms, name)
	}
	terms.Expires = cmp.Or(terms.Expires, time.Now().Add(DefaultTerm).Unix())
	longest := terms.Volunteer
	if terms.Apart {
		longest = network.SeatName(longest, terms.First+terms.Seats-1)
	}
	err = errors.Join(err, network.CheckLabel("name", name), network.CheckLabel("volunteer", longest), network.CheckLabel("region", terms.Region))
	if err != nil {
		return network.Token{}, Issued{}, err
	}
	bearer := identity.NewKey()
	var admitted network.Name
	if terms.Role == network.User && name != "" {
		admitted = network.NewName(name, bearer)
	}
	terms.NameHash = admitted.Hash()
	token := network.NewToken(a.Network, a.Key, terms, bearer)
	token.Name = admitted.Text
	note := Issued{
		Format: inviteFormat, Serial: hex.EncodeToString(terms.Serial[:]), Role: terms.Role,
		Name: name, Region: terms.Region, Quota: terms.Quota, Time: time.Now().UTC(), Expires: time.Unix(terms.Expires, 0).UTC(),
	}
	if terms.Seats > 0 {
		note.Seats = Seats{Family: note.Serial, First: terms.First, Count: terms.Seats}
		if note.Serial = note.Seat(0); terms.Shared() { // no member has that of the whole
			note.Serial = fmt.Sprintf("%x", terms.Serial.Seat(-1-terms.First))
		}
	}
	return token, note, a.Note(note)
}

// delegate puts terms within an inviter's limits, or says which they pass. It returns name as the inviter gives it.
func (a *Authority) delegate(inviter network.Inviter, terms *network.Invite, name string) (string, error) {
	notes, err := a.Invites()
	for _, note := range notes {
		terms.First = max(terms.First, note.First+note.Count)
	}
	terms.Serial, terms.Seats, terms.Inviter = inviter.Serial, max(terms.Seats, 1), inviter.Name
	if name = inviter.Scope(name); terms.Role == network.Relay {
		terms.Volunteer = name
	}
	if inviter.Expires != 0 {
		terms.Expires = min(cmp.Or(terms.Expires, time.Now().Add(DefaultTerm).Unix()), inviter.Expires)
	}
	var why string
	switch {
	case !slices.Contains(inviter.Roles, terms.Role):
		why = fmt.Sprintf("may invite no %s", terms.Role)
	case terms.Expired(time.Now()):
		why = "has expired"
	case terms.First+terms.Seats > inviter.Count:
		why = fmt.Sprintf("may bring in %d members, and has %d places left", inviter.Count, inviter.Count-terms.First)
	case inviter.Quota != 0 && terms.Quota > inviter.Quota:
		why = fmt.Sprintf("may give a user a quota of at most %d bytes", inviter.Quota)
	default:
		return name, err
	}
	return name, fault.Usage.Errorf("the invite key %q %s", inviter.Name, why)
}

// Seats are the places of a shared invite, or of an inviter.
type Seats struct {
	Family string `json:"family,omitempty"`
	First  int    `json:"first,omitempty"`
	Count  int    `json:"count,omitempty"`
}

// Shared returns the serial that the seats share.
func (s Seats) Shared() (serial network.Serial) {
	decoded, _ := hex.DecodeString(s.Family) // as this program wrote it
	copy(serial[:], decoded)
	return serial
}

// Seat returns the serial of one, counted from the first.
func (s Seats) Seat(i int) string { return fmt.Sprintf("%x", s.Shared().Seat(s.First+i)) }
