package e2e

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"baton/internal/core/crypt"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/lies/front"
)

func TestNodesNeverSeeSecrets(t *testing.T) {
	ct.Quick(t)
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4})
	alice, bob := c.User("alice"), c.User("bob")
	traffic := tapEveryNode(t, c)

	hidden := secrets{
		"folder name": []byte("project-nightjar"), "file name": []byte("the-butler-did-it.mxf"),
		"title": []byte("Nightjar, the unreleased cut"), "note": []byte("under embargo until the premiere"),
		"text": []byte("INT. LIGHTHOUSE - NIGHT. She opens the letter."),
	}
	source := filepath.Join(t.TempDir(), string(hidden["folder name"]))
	ct.Check(t, sample.File(filepath.Join(source, "picture"), 3_000_000, 5))
	ct.Check(t, os.WriteFile(filepath.Join(source, string(hidden["file name"])), bytes.Repeat(hidden["text"], 50_000), 0o644))
	hidden["picture"] = ct.Must(os.ReadFile(filepath.Join(source, "picture")))(t)[1_500_000:][:32]

	sent := ct.Must(alice.Send(t.Context(), source, "bob", "--keep", "1h", "--title", string(hidden["title"]), "--note", string(hidden["note"])))(t)
	ct.Check(t, bob.Run(t.Context(), "show", sent.Delivery, "--timeout", "2m").Err())
	ct.Receive(t, bob, sent.Delivery, ct.Must(sample.Describe(source))(t))

	offer := recordOf(t, c, alice, sent.Delivery).Admitted.Offer
	sender := ct.Must(home.Open(alice.Home))(t).Key
	key := crypt.PackageKey(sender, offer.Salt)
	listingKey := key.Listing()
	if key.Commitment() != offer.PackageKey || listingKey.Commitment() != offer.ListingKey {
		t.Fatal("the test does not have the delivery's real keys")
	}
	hidden["package key"], hidden["listing key"] = key[:], listingKey[:]
	hidden.addIdentity(t, "alice's", sender)
	hidden.addIdentity(t, "bob's", ct.Must(home.Open(bob.Home))(t).Key)

	// The nodes are frozen, so that their files hold still.
	for _, node := range c.Nodes() {
		ct.HoldStill(t, node)
	}
	disks, wire := diskContents(t, c), traffic.contents()
	if len(disks) < 3*int(sent.Bytes) || len(wire) < 4*int(sent.Bytes) {
		t.Fatalf("only %d bytes of disk and %d of traffic were searched, for a package of %d", len(disks), len(wire), sent.Bytes)
	}
	if found := hidden.in(disks); found != nil {
		t.Errorf("the nodes' disks and logs hold %q", found)
	}
	if found := hidden.in(wire); found != nil {
		t.Errorf("the nodes' decrypted traffic holds %q", found)
	}
	for _, node := range c.Nodes() {
		ct.Check(t, node.Resume())
	}

	// The same searches find each secret where it belongs, and wherever it is put.
	if found := hidden.in(contentsOf(t, source, alice.Home)); !slices.Contains(found, "alice's key file") || !slices.Contains(found, "picture") {
		t.Errorf("the search finds only %q in the sender's own files", found)
	}
	relay := c.Relays()[0]
	leak(t, relay, alice, hidden)
	for place, contents := range map[string][]byte{"disk": contentsOf(t, filepath.Join(relay.Dir, "leak")), "traffic": traffic.contents()} {
		if found := hidden.in(contents); len(found) != len(hidden) {
			t.Errorf("of %d secrets leaked into a relay's %s, the search finds only %q", len(hidden), place, found)
		}
	}
}

// secrets are byte strings by name.
type secrets map[string][]byte

func (s secrets) addIdentity(t *testing.T, whose string, key *identity.Key) {
	seed := key.Seed()
	s[whose+" seed"], s[whose+" key file"], s[whose+" signing key"] = seed[:], []byte(key.Secret()), key.Signer().Seed()
	s[whose+" unwrapping key"] = ct.Must(key.Unwrapper().Bytes())(t)
}

// in names the secrets that data holds: raw, in hex, or in base64 at any offset.
func (s secrets) in(data []byte) (found []string) {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		secret := s[name]
		forms := []string{string(secret), hex.EncodeToString(secret)}
		for skip := range 3 {
			whole := secret[skip:][:(len(secret)-skip)/3*3]
			forms = append(forms, base64.StdEncoding.EncodeToString(whole), base64.URLEncoding.EncodeToString(whole))
		}
		if slices.ContainsFunc(forms, func(form string) bool { return bytes.Contains(data, []byte(form)) }) {
			found = append(found, name)
		}
	}
	return found
}

// leak does what baton must not: it puts every secret on a relay's disk, raw,
// and sends it to the relay over TLS, in base64 at an odd offset.
func leak(t *testing.T, relay *cluster.Node, as *cluster.User, hidden secrets) {
	actor := ct.Must(front.AsUser(as.Home))(t)
	defer actor.Close()
	peer := network.Peer{ID: ct.Must(identity.ParseID(relay.ID))(t), Addr: relay.Addr}
	all := bytes.Join(slices.Collect(maps.Values(hidden)), []byte("x"))
	ct.Check(t, os.WriteFile(filepath.Join(relay.Dir, "leak"), all, 0o600))
	_ = actor.SendRaw(t.Context(), peer, front.Nowhere, []byte(base64.StdEncoding.EncodeToString(all))) // it is heard, and refused
}

func diskContents(t *testing.T, c *cluster.Cluster) []byte {
	var roots []string
	for _, node := range c.Nodes() {
		roots = append(roots, node.Dir)
	}
	return contentsOf(t, roots...)
}

// contentsOf returns the names and bytes of all files under roots.
func contentsOf(t *testing.T, roots ...string) (all []byte) {
	for _, root := range roots {
		ct.Check(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			all = append(all, path...)
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			data, err := os.ReadFile(path)
			all = append(all, data...)
			return err
		}))
	}
	return all
}
