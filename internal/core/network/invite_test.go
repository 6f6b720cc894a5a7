package network_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/network"
)

func TestInviteOfFormat2(t *testing.T) {
	terms := network.Invite{Role: network.User, Serial: network.Serial{7}, Bearer: key(9).ID(), Issuer: key(0).ID(), Expires: 1000}
	terms.NameHash = network.NewName("Studio Ä", key(9)).Hash()
	named := network.NewToken(sample(), key(0), terms, key(9))
	named.Name = "Studio Ä"
	text := named.String()
	token, err := network.ParseToken(text)
	if err != nil || !strings.HasPrefix(text, "baton-invite-2.") {
		t.Fatalf("%.20s: %v", text, err)
	}
	issued, err := token.Claim(key(20).ID()).Check(sample(), key(20).ID(), network.User)
	invite := confirmed(issued)
	if err != nil || invite != terms {
		t.Errorf("the claim gives %+v, %v", invite, err)
	}
	if invite.Expired(time.Unix(999, 0)) || !invite.Expired(time.Unix(1000, 0)) || sampleToken().Terms().Expired(time.Now()) {
		t.Error("it expires at another time, or one of format 1 expires")
	}
	member := token.Claim(key(20).ID())
	if member.Name.Text != "Studio Ä" || bytes.Contains(codec.Encode(member.Unnamed()), []byte("Studio")) {
		t.Errorf("the member is %q, or an offer would show that", member.Name.Text)
	}
	member.Name.Text, named.Name = "Another", "Another"
	if _, err := member.Check(sample(), key(20).ID(), network.User); err == nil {
		t.Error("a member can choose its name")
	}
	if _, err := network.ParseToken(named.String()); err == nil {
		t.Error("an invite can be passed on under another name")
	}
	terms.Issuer, terms.NameHash = key(3).ID(), digest.Hash{}
	for _, signer := range []byte{0, 3} {
		if _, err := network.ParseToken(network.NewToken(sample(), key(signer), terms, key(9)).String()); err == nil {
			t.Errorf("key %d can invite in the name of another issuer than the network", signer)
		}
	}
}

func confirmed(issued network.Issued) network.Invite {
	good, _ := issued.Confirm(func(network.Issued) error { return nil })
	return good.Invite
}
