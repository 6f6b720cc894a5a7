package network

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"log/slog"
	"strings"
	"unicode"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

const (
	tokenPrefix        = "baton-invite-"
	tokenChecksumBytes = 4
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

// IsToken reports whether text is meant as a token, and so must not be shown.
func IsToken(text string) bool { return strings.Contains(text, tokenPrefix) }

// ParseToken reads and checks a token as a person may paste it, with spaces and
// line breaks anywhere. Its errors are of class [fault.Usage] and never repeat text.
func ParseToken(text string) (Token, error) {
	body, err := tokenBody(text)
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

func tokenBody(text string) ([]byte, error) {
	text = strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) {
			return -1
		}
		return r
	}, text)
	text, ok := strings.CutPrefix(text, tokenPrefix)
	if !ok {
		return nil, errors.New("that is not an invite: one starts with " + tokenPrefix)
	}
	format, text, _ := strings.Cut(text, ".")
	if format != "1" && format != "2" {
		return nil, errors.New("the invite is of a format that this program can't read")
	}
	raw, err := base64.RawURLEncoding.Strict().DecodeString(text)
	body := raw[:max(len(raw)-tokenChecksumBytes, 0)]
	if err != nil || !bytes.Equal(raw[len(body):], tokenChecksum(body)) {
		return nil, errors.New("the invite is mistyped or cut short, since its checksum fails")
	}
	return body, nil
}

func tokenChecksum(body []byte) []byte {
	sum := digest.Sum("invite checksum", body)
	return sum[:tokenChecksumBytes]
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
	body, format := codec.Encode(t), "2." // so that an older program says why it can't read it
	if t.Terms().isFormat1() {
		format = "1."
	}
	return tokenPrefix + format + base64.RawURLEncoding.EncodeToString(append(body, tokenChecksum(body)...))
}

// LogValue implements [slog.LogValuer].
func (Token) LogValue() slog.Value { return slog.StringValue("an invite") }

// Terms returns what the token admits its holder as.
func (t Token) Terms() Invite {
	invite, _ := signed.Decode[Invite](t.Invite) // checked when the token was made or parsed
	return invite
}

// Claim spends the token on member.
func (t Token) Claim(member identity.ID) Membership {
	return Membership{Invite: t.Invite, Claim: signed.Sign(identity.FromSeed(t.Bearer), t.Network.ID, Claim{Member: member}), Name: t.name()}
}
