package authority

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/epoch"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/remote/quorum"
)

// DefaultValidity is how long an invite may stay unused, unless its terms say otherwise.
const DefaultValidity = 30 * 24 * time.Hour

// InitInviter makes, in dir, a key that an epoch of n can allow to invite.
func InitInviter(dir string, n *network.Network) (identity.ID, error) {
	key := identity.NewKey()
	return key.ID(), create(dir, inviterFile, key, n)
}

// Invite signs terms for the user or volunteer with name, and notes that. It gives them a new serial.
// Where [Authority.Numbers] is true, use [Authority.InviteNumbered].
func (a *Authority) Invite(terms network.Invite, name string) (network.Token, Issued, error) {
	token, note, err := a.sign(terms, name)
	if err != nil {
		return network.Token{}, Issued{}, err
	}
	return token, note, a.Note(note)
}

// sign returns an invite and its note. An inviter's limits are the defaults.
func (a *Authority) sign(terms network.Invite, name string) (network.Token, Issued, error) {
	terms.Issuer = a.Key.ID()
	rand.Read(terms.Serial[:])
	terms.Serial = terms.Serial.FromCopy() // an older copy may take this folder's place, and can't tell
	err := a.CheckRoot()
	inviter, named := a.Network.Inviter(terms.Issuer)
	if named {
		name, err = delegate(inviter, &terms, name, a.Now())
	} else if terms.First+terms.Seats > network.MaxSeats {
		err = fault.Usage.Errorf("a group has at most %d volunteers; give another name", network.MaxSeats)
	}
	terms.Expires = cmp.Or(terms.Expires, a.Now().Add(DefaultValidity).Unix())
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
		Format: inviteFormat, Serial: hex.EncodeToString(terms.Serial[:]), Role: terms.Role, Issuer: terms.Issuer,
		Name: name, Region: terms.Region, Quota: terms.Quota, Time: a.Now().UTC(), Expires: time.Unix(terms.Expires, 0).UTC(),
	}
	if terms.Seats > 0 {
		note.Seats = Seats{Family: note.Serial, First: terms.First, Count: terms.Seats}
		note.Serial = note.listed()
	}
	return token, note, nil
}

// CheckAllowable refuses an invite key that is withdrawn, which no epoch brings back. Offline it goes by the notes.
func (a *Authority) CheckAllowable(ctx context.Context, inviter network.Inviter) error {
	client := transport.NewUserClient(a.Key, new(transport.Line), a.Network)
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	serials := []network.Serial{inviter.Serial} // one that was removed has a new one
	for number := epoch.First; number <= a.Network.Epoch; number++ {
		n, _ := a.Network.At(number)
		for _, i := range n.Draft().Inviters {
			if i.Key == inviter.Key && !slices.Contains(serials, i.Serial) {
				serials = append(serials, i.Serial)
			}
		}
	}
	onRecord, _ := quorum.New(a.Network, a.Key, client).JoinedBy(ctx, serials)
	notes, err := a.Invites()
	noted := func(n Issued) bool {
		return slices.Contains(serials, parseSerial(n.Serial)) && (n.Withdrawn || n.Closed)
	}
	if len(onRecord) > 0 || slices.ContainsFunc(notes, noted) {
		return fault.WithHint(fault.Usage.Errorf("the invite key %q is withdrawn, and that is final", inviter.Name),
			"have its holder make a new one with `baton network inviter`, and give that with --add-inviter beside --remove-inviter for this one")
	}
	return err
}

// delegate puts terms within an inviter's limits, or says which limit they exceed. It returns name as the inviter gives it.
func delegate(inviter network.Inviter, terms *network.Invite, name string, now time.Time) (string, error) {
	terms.Serial, terms.Seats, terms.Inviter = inviter.Serial, max(terms.Seats, 1), inviter.Name
	if name = inviter.Scope(name); terms.Role == network.Relay {
		terms.Volunteer = name
	}
	if inviter.Expires != 0 {
		terms.Expires = min(cmp.Or(terms.Expires, now.Add(DefaultValidity).Unix()), inviter.Expires)
	}
	var why string
	switch {
	case !slices.Contains(inviter.Roles, terms.Role):
		why = fmt.Sprintf("may invite no %s", terms.Role)
	case !inviter.MayGive(terms.Region):
		why = fmt.Sprintf("may not put a relay in the region %.80q; the network's operator allows that with `baton network change --add-inviter` and --regions", terms.Region)
	case terms.Expired(now):
		why = "has expired"
	case terms.First+terms.Seats > inviter.Count:
		why = fmt.Sprintf("may bring in %d members, and has %d places left", inviter.Count, max(0, inviter.Count-terms.First))
	case inviter.Quota != 0 && terms.Quota > inviter.Quota:
		why = fmt.Sprintf("may give a user a quota of at most %d bytes", inviter.Quota)
	default:
		return name, nil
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
func (s Seats) Shared() network.Serial { return parseSerial(s.Family) }

func parseSerial(text string) (serial network.Serial) {
	decoded, _ := hex.DecodeString(text) // as this program wrote it
	copy(serial[:], decoded)
	return serial
}

// Seat returns the serial of one, counted from the first.
func (s Seats) Seat(i int) string { return fmt.Sprintf("%x", s.Shared().Seat(s.First+i)) }

// IsWhole reports whether n is all of a shared invite, and has the serial that stands for that.
func (n Issued) IsWhole() bool { return n.Count > 1 && n.Serial == n.listed() }

// listed returns the serial of an invite for all the seats. No member has that of a shared one.
func (s Seats) listed() string {
	if s.Count == 1 {
		return s.Seat(0)
	}
	return fmt.Sprintf("%x", s.Shared().Seat(network.Whole(s.First)))
}
