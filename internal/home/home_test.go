package home

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/system/progress"
)

func TestContactsAddedAtOnceAreAllKept(t *testing.T) {
	dir := t.TempDir()
	const commands = 20
	var running sync.WaitGroup
	for i := range commands {
		running.Go(func() {
			if err := (&Home{Dir: dir}).EditContacts(func(c Contacts) error { return c.Add(fmt.Sprint("house ", i), identity.ID{byte(i)}) }); err != nil {
				t.Error(err)
			}
		})
	}
	running.Wait()
	contacts, err := (&Home{Dir: dir}).Contacts()
	if err != nil || len(contacts) != commands || contacts["house 7"] != (identity.ID{7}) {
		t.Errorf("got %v, %v", contacts, err)
	}
}

func TestContactsOfAnotherFormatAreLeftAlone(t *testing.T) {
	for content, want := range map[string]string{`{"version":2,"data":[]}`: "newer baton", `{}`: "no format", `{"version":1,`: "contacts.json"} {
		h := &Home{Dir: t.TempDir()}
		if err := os.WriteFile(h.path(contactsFile), []byte(content), privateFile); err != nil {
			t.Fatal(err)
		}
		err := h.EditContacts(func(c Contacts) error { return c.Add("bob", identity.ID{}) })
		if kept, _ := os.ReadFile(h.path(contactsFile)); err == nil || !strings.Contains(err.Error(), want) || string(kept) != content {
			t.Errorf("%s gives %v and becomes %s", content, err, kept)
		}
	}
}

func TestNamesAndIDsCannotBeConfused(t *testing.T) {
	key := identity.FromSeed(identity.Seed{1})
	id := key.ID().String()
	contacts := Contacts{"ida": key.ID()}
	for _, name := range []string{"", id, strings.ToUpper(id), id[:50], key.Secret(), "a,b", " a", "@group", "\xff", "ida"} {
		if err := contacts.Add(name, identity.ID{}); !fault.Usage.Has(err) || strings.Contains(err.Error(), key.Secret()) {
			t.Errorf("adding %q gives %v", name, err)
		}
	}
	for _, who := range []string{"ida", " ida", id, strings.ToUpper(id)} {
		if got, err := contacts.Resolve(who); err != nil || got != key.ID() {
			t.Errorf("%q is %s, %v", who, got, err)
		}
	}
	for who, want := range map[string]string{"idb": "neither", id[:50]: "checksum", key.Secret(): "secret key"} {
		if _, err := contacts.Resolve(who); !fault.Usage.Has(err) || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), key.Secret()) {
			t.Errorf("%q gives %v", who, err)
		}
	}
}

func TestJoinThatIsCutShortKeepsItsKeyPrivate(t *testing.T) {
	silent, err := transport.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	authority := identity.NewKey()
	net := &network.Network{ID: authority.ID(), Records: []network.Peer{{Addr: silent.Addr().String()}}}
	token := network.NewToken(net, authority, network.Invite{Role: network.User}, identity.NewKey())
	dir := filepath.Join(t.TempDir(), "home")

	var keys []string
	for range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		_, err := Join(ctx, dir, token, progress.New(nil))
		cancel()
		if _, openErr := Open(dir); err == nil || !errors.Is(openErr, ErrNotJoined) {
			t.Fatalf("with no record node, joining gives %v and opening %v", err, openErr)
		}
		key, err := readKey(filepath.Join(dir, keyFile))
		if err != nil {
			t.Fatal(err)
		}
		keys = append(keys, key.Secret())
	}
	if keys[0] != keys[1] {
		t.Error("the second attempt made a new key, which a spent invite would refuse")
	}
	for _, path := range []string{dir, filepath.Join(dir, keyFile)} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s is not private: %v, %v", path, info, err)
		}
	}
}
