package network_test

import (
	"strings"
	"testing"
	"time"

	"baton/internal/core/network"
)

func TestInviteOfFormat2(t *testing.T) {
	terms := network.Invite{Role: network.User, Serial: network.Serial{7}, Bearer: key(9).ID(), Issuer: key(0).ID(), Name: "Studio Ä", Expires: 1000}
	text := network.NewToken(sample(), key(0), terms, key(9)).String()
	token, err := network.ParseToken(text)
	if err != nil || !strings.HasPrefix(text, "baton-invite-2.") {
		t.Fatalf("%.20s: %v", text, err)
	}
	invite, err := token.Claim(key(20).ID()).Check(sample().ID, key(20).ID(), network.User)
	if err != nil || invite != terms {
		t.Errorf("the claim gives %+v, %v", invite, err)
	}
	if invite.Expired(time.Unix(999, 0)) || !invite.Expired(time.Unix(1000, 0)) || sampleToken().Terms().Expired(time.Now()) {
		t.Error("it expires at another time, or one of format 1 expires")
	}
	terms.Issuer = key(3).ID()
	for _, signer := range []byte{0, 3} {
		if _, err := network.ParseToken(network.NewToken(sample(), key(signer), terms, key(9)).String()); err == nil {
			t.Errorf("key %d can invite in the name of another issuer than the network", signer)
		}
	}
}
