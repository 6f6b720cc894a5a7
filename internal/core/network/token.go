package network

import (
	"cmp"
	"errors"
	"log/slog"

	"baton/internal/core/codec"
	"baton/internal/core/epoch"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

// A Token is an invite as it is handed to a person: all that is needed to join.
// It is a secret, since whoever has it can spend the invite.
type Token struct {
	Network *Network       `cbor:"1,keyasint"` // nil in a short one, until [Token.On]
	Invite  signed.Message `cbor:"2,keyasint"`
	Bearer  identity.Seed  `cbor:"3,keyasint"`
	Name    string         `cbor:"4,keyasint"` // of which the invite has the hash

	// A short token says where its network is, and in which epoch it was signed.
	Locator Locator      `cbor:"-"`
	Epoch   epoch.Number `cbor:"-"`
}

// shortInvite is the format of an invite to a network that has changed its epoch, since the network's file grows
// with each change. Until then an invite contains the file, so that relays can be set up before any node runs. A
// user's invite is also short if the network has gateways, since a locator names them.
const shortInvite = "3"

type shortInviteBody struct {
	_       struct{} `cbor:",toarray"`
	Locator []byte
	Epoch   epoch.Number
	Invite  signed.Message
	Bearer  identity.Seed
	Name    string
}

// NewToken signs invite, with a key that may invite, for the holder of bearer.
func NewToken(n *Network, key *identity.Key, invite Invite, bearer *identity.Key) Token {
	invite.Bearer = bearer.ID()
	return Token{Network: n, Invite: signed.Sign(key, n.ID, invite), Bearer: bearer.Seed()}
}

// ParseToken reads and checks a token as a person may paste it, with spaces and
// line breaks anywhere. Its errors are of class [fault.Usage] and never repeat text.
// A short one is checked only by [Token.On].
func ParseToken(text string) (Token, error) {
	format, body, err := inviteForm.read(text)
	if err != nil {
		return Token{}, fault.Usage.Wrap(err)
	} else if format == shortInvite {
		return decodeShortInvite(body)
	}
	token, err := codec.Decode[Token](body)
	if err != nil {
		return Token{}, invalidInvite(err)
	}
	return token.On(token.Network)
}

func decodeShortInvite(body []byte) (Token, error) {
	short, err := codec.Decode[shortInviteBody](body)
	token := Token{Invite: short.Invite, Bearer: short.Bearer, Name: short.Name, Epoch: short.Epoch}
	if err == nil {
		token.Locator, err = unpackLocator(short.Locator)
	}
	if err != nil {
		return Token{}, invalidInvite(err)
	}
	return token, nil
}

func invalidInvite(why error) error { return fault.Usage.Errorf("the invite is not valid: %w", why) }

// On returns the token with its network, if it is valid there.
func (t Token) On(n *Network) (Token, error) {
	t.Network = n
	if err := t.check(); err != nil {
		return Token{}, invalidInvite(err)
	}
	t.Network = n.Newest()
	return t, nil
}

func (t Token) check() error {
	if t.Network == nil {
		return errors.New("it names no network")
	}
	invite, err := openInvite(t.Invite, t.Network)
	if err == nil && invite.Bearer != identity.FromSeed(t.Bearer).ID() {
		return errors.New("its secret is not the one that was signed for")
	}
	return cmp.Or(err, invite.CheckName(t.name()))
}

// String returns the token as one word, secret included.
func (t Token) String() string {
	if t.Network != nil {
		t.Locator, t.Epoch = t.Network.Locate(nil), t.Network.Epoch
	}
	if t.Network == nil || t.Epoch != epoch.First || t.Terms().Role == User && len(t.Network.Gateways()) > 0 {
		return inviteForm.write(shortInvite, codec.Encode(shortInviteBody{Locator: t.Locator.pack(), Epoch: t.Epoch, Invite: t.Invite, Bearer: t.Bearer, Name: t.Name}))
	}
	body, format := codec.Encode(t), "2" // so that an older program says why it can't read it
	if t.Terms().isFormat1() {
		format = "1"
	}
	return inviteForm.write(format, body)
}

// LogValue implements [slog.LogValuer].
func (Token) LogValue() slog.Value { return slog.StringValue("an invite") }

// Terms returns what the token admits its holder as.
func (t Token) Terms() Invite {
	invite, _ := signed.Decode[Invite](t.Invite) // checked when the token was made or parsed
	return invite
}

// Claim spends the token on member.
func (t Token) Claim(member identity.ID) Membership { return t.ClaimSeat(member, 0) }

// ClaimSeat spends one of its seats.
func (t Token) ClaimSeat(member identity.ID, seat int) Membership {
	return Membership{Invite: t.Invite, Claim: signed.Sign(identity.FromSeed(t.Bearer), t.Network.ID, Claim{member, seat}), Name: t.name()}
}
