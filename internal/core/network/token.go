package network

import (
	"cmp"
	"errors"
	"log/slog"

	"baton/internal/core/codec"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

// A Token is an invite as it is handed to a person: all that is needed to join.
// It is a secret, since whoever has it can spend the invite.
type Token struct {
	Network *Network       `cbor:"1,keyasint"`
	Invite  signed.Message `cbor:"2,keyasint"`
	Bearer  identity.Seed  `cbor:"3,keyasint"`
	Name    string         `cbor:"4,keyasint"` // of which the invite has the hash
}

// NewToken signs invite, with a key that may invite, for the holder of bearer.
func NewToken(n *Network, key *identity.Key, invite Invite, bearer *identity.Key) Token {
	invite.Bearer = bearer.ID()
	return Token{Network: n, Invite: signed.Sign(key, n.ID, invite), Bearer: bearer.Seed()}
}

// ParseToken reads and checks a token as a person may paste it, with spaces and
// line breaks anywhere. Its errors are of class [fault.Usage] and never repeat text.
func ParseToken(text string) (Token, error) {
	body, err := inviteForm.read(text)
	if err != nil {
		return Token{}, fault.Usage.Wrap(err)
	}
	token, err := codec.Decode[Token](body)
	if err == nil {
		err = token.check()
	}
	if err != nil {
		return Token{}, fault.Usage.Errorf("the invite is not valid: %w", err)
	}
	token.Network = token.Network.Newest()
	return token, nil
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
