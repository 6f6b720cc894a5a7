package network_test

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
)

func key(n byte) *identity.Key { return identity.FromSeed(identity.Seed{n}) }

func sample() *network.Network {
	n := &network.Network{ID: key(0).ID(), Name: "studios", Faulty: 1, TimeScale: 1, Timers: network.DefaultTimers(1)}
	for i := range byte(5) {
		n.Records = append(n.Records, network.Peer{ID: key(1 + i).ID(), Addr: fmt.Sprintf("r%d.example.org:7441", i)})
	}
	return n
}

func sampleToken() network.Token {
	return network.NewToken(sample(), key(0), network.Invite{Role: network.Relay, Serial: network.Serial{7}, Volunteer: "ana", Region: "europe"}, key(9))
}

func golden(t testing.TB, name string, got []byte) []byte {
	t.Helper()
	want, err := os.ReadFile("testdata/" + name)
	if err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%s differs from its golden vector (%v):\n%s", name, err, got)
	}
	return want
}

func TestFileVector(t *testing.T) {
	got, err := network.Parse(golden(t, "network.json", sample().Marshal()))
	if err != nil || !reflect.DeepEqual(got, sample()) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestBadFiles(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`"format": 1`, `"format": 3`, "format 3"},
		{`"faulty": 1`, `"faulty": 2`, "faulty"},
		{`"time_scale": 1`, `"time_scale": 0`, "time scale"},
		{`"grace": 120000000000`, `"grace": 0`, "grace"},
		{"r1.example.org", "r0.example.org", "twice"},
		{key(2).ID().String(), key(1).ID().String(), "twice"},
		{"r1.example.org", "10.0.0.1", "private"},
		{"r1.example.org:7441", "r1.example.org", "not an address"},
		{"studios", `\u001b[2J`, "plain text"},
		{"{", "", "not a network file"},
	} {
		_, err := network.Parse([]byte(strings.Replace(string(sample().Marshal()), c.old, c.new, 1)))
		if !fault.Usage.Has(err) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %q", c.new, err, c.want)
		}
	}
}

func TestAddresses(t *testing.T) {
	public, private := sample(), &network.Network{Private: true}
	for allowed, addrs := range map[[2]bool][]string{
		{true, true}: {"203.0.113.9:1", "[2001:db8::1]:443", "relay.example.org:65535", "203.0.113.9:1,[2001:db8::1]:2"},
		{false, true}: {
			"127.0.0.1:1", "LocalHost:1", "10.1.2.3:1", "192.168.0.1:1", "100.64.0.1:1",
			"[::1]:1", "[fd00::1]:1", "[::ffff:10.0.0.1]:1", "[64:ff9b::a00:1]:1", "203.0.113.9:1,[::1]:1",
		},
		{false, false}: {"0.0.0.0:1", "[::]:1", "169.254.1.1:1", "224.0.0.1:1", "[fe80::1%eth0]:1", "a:0", "a:65536", "a", ":1", "a b:1", "a:1,", "a:1,b:1,c:1", "a\r\n:1"},
	} {
		for _, addr := range addrs {
			if got := [2]bool{public.CheckAddr(addr) == nil, private.CheckAddr(addr) == nil}; got != allowed {
				t.Errorf("%q is allowed in a public and a private network: %v, want %v", addr, got, allowed)
			}
		}
	}
}

func TestTokenVector(t *testing.T) {
	text := string(golden(t, "invite.txt", []byte(sampleToken().String()+"\n")))
	token, err := network.ParseToken("\ufeff " + text[:70] + "\r\n" + text[70:])
	if err != nil {
		t.Fatal(err)
	}
	member := token.Claim(key(20).ID())
	if invite, err := member.Check(sample(), key(20).ID(), network.Relay); err != nil || confirmed(invite) != token.Terms() {
		t.Errorf("the claim gives %+v, %v", invite, err)
	}
	if _, err := member.Check(sample(), key(21).ID(), network.Relay); err == nil {
		t.Error("the claim admits someone else")
	}
}

func TestDamagedTokensFailUnrepeated(t *testing.T) {
	good := sampleToken().String()
	otherSecret, otherSigner := sampleToken(), network.NewToken(sample(), key(3), network.Invite{Role: network.User}, key(9))
	otherSecret.Bearer[0]++
	bad := []string{otherSecret.String(), otherSigner.String(), network.Token{}.String()}
	for i := range len(good) {
		bad = append(bad, good[:i], good[:i]+string(good[i]^1)+good[i+1:])
	}
	for _, text := range bad {
		if _, err := network.ParseToken(text); !fault.Usage.Has(err) || strings.Contains(err.Error(), good[len(good)-30:len(good)-20]) {
			t.Fatalf("%s: %v", text, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sample().Marshal())
	f.Add([]byte(sampleToken().String()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if n, err := network.Parse(data); err == nil {
			if again, err := network.Parse(n.Marshal()); err != nil || !reflect.DeepEqual(n, again) {
				t.Fatalf("%+v came back as %+v, %v", n, again, err)
			}
		}
		if token, err := network.ParseToken(string(data)); err == nil && token.Network.Validate() != nil {
			t.Fatal("a token carries an invalid network")
		}
	})
}
