package authority

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/remote/chain"
	"baton/internal/remote/follow"
	"baton/internal/storage/nodedir"
	"baton/internal/system/disk"
)

const (
	// DraftFile is the network's file with the last draft that was signed in the folder.
	DraftFile = "next.json"
	// refreshTimeout is the longest that a machine which is offline waits for the network.
	refreshTimeout = 3 * time.Second
)

// ReadDraft reads a network's public file, and the draft in it, which may be nil.
func ReadDraft(file string) (*network.Network, *signed.Message, error) {
	var data []byte
	err := nodedir.AsCaller(func() (err error) { data, err = disk.ReadFile(file); return err })
	if err != nil {
		return nil, nil, fault.Local.Errorf("read the network's file: %w", err)
	}
	n, draft, err := network.ParseWithDraft(data)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", file, err)
	}
	return n, draft, nil
}

// Adopt makes n adopt the epochs and the format in a file of the same network, and returns the file's.
func Adopt(n *network.Network, file string) (*network.Network, *signed.Message, error) {
	given, draft, err := ReadDraft(file)
	if err != nil {
		return nil, nil, err
	}
	if !given.Is(n) {
		return nil, nil, fault.Usage.Errorf("%s is of another network than %s", file, n.ID.Short())
	}
	return given, draft, cmp.Or(n.Learn(given), n.Recall(given.First().Offers()))
}

// Pending returns the draft that was signed for the next epoch, or nil.
func (a *Authority) Pending() *signed.Message {
	after, draft, err := ReadDraft(filepath.Join(a.Dir, DraftFile))
	if err != nil || after.Hash() != a.Network.Newest().Hash() {
		return nil
	}
	return draft
}

// Draft returns the body of [Authority.Pending], or zero.
func (a *Authority) Draft() (draft network.Epoch) {
	if pending := a.Pending(); pending != nil {
		draft, _ = signed.Decode[network.Epoch](*pending) // it was checked with its file
	}
	return draft
}

func (a *Authority) hold() {
	a.Network.Hold(chain.Holder{
		Save: func(newest *network.Network) error {
			if err := a.noteUnseenGateways(newest); err != nil {
				return err
			}
			return fault.Local.Wrap(disk.WriteFile(filepath.Join(a.Dir, NetworkFile), newest.Marshal(), 0o644))
		},
		Relays: func() []network.Peer { // those who may have taken over
			return a.Draft().Records
		},
	})
}

// Refresh asks the network for later epochs, if it can be reached, and takes up the
// newest that is known. No other call may be under way.
func (a *Authority) Refresh(ctx context.Context) error {
	client := transport.NewUserClient(a.Key, new(transport.Line), a.Network)
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	var asking sync.WaitGroup
	asking.Go(func() {
		if now, err := follow.AskTime(ctx, a.Network, client); err == nil {
			a.ahead, a.heard = time.Since(now), true
		}
	})
	chain.Seek(ctx, client, a.Network)
	asking.Wait()
	return a.choose()
}

// Now returns the time by the record nodes' clocks, which judge every invite, if they answered [Authority.Refresh].
// Otherwise it is this machine's.
func (a *Authority) Now() time.Time { return time.Now().Add(-a.ahead) }

// choose takes the newest epoch, and the best of the folder's keys that it names.
func (a *Authority) choose() error {
	if a.Network = a.Network.Newest(); a.Delegate {
		return nil
	}
	for _, id := range []identity.ID{a.Network.Root(), a.Network.Spare(), a.Draft().Spare} {
		if key := a.keys[id]; key != nil {
			a.Key = key
			return nil
		}
	}
	return fault.Local.Errorf("%s holds neither the network's root key nor its spare, as of epoch %d", a.Dir, a.Network.Epoch)
}

// NewKey makes and stores a key, for a draft to name as the root.
func (a *Authority) NewKey() (identity.ID, error) {
	key := identity.NewKey()
	a.keys[key.ID()] = key
	return key.ID(), writeKey(filepath.Join(a.Dir, "network-"+key.ID().Short()+keySuffix), key)
}

func writeKey(path string, key *identity.Key) error {
	return fault.Local.Wrap(disk.WriteFile(path, []byte(key.Secret()+"\n"), 0o600))
}

// Sign signs draft, and stores it in [DraftFile]. It is a rival if another is pending. With
// a spareDir it names a new spare, whose folder that becomes.
func (a *Authority) Sign(draft network.Epoch, spareDir string) (signed.Message, error) {
	spare := identity.NewKey()
	if draft.Rival = a.Pending() != nil; spareDir != "" {
		draft.Spare = spare.ID()
	}
	if err := cmp.Or(a.Network.CheckKnown(), a.Network.CheckDraft(draft)); err != nil {
		return signed.Message{}, err
	}
	m := signed.Sign(a.Key, a.Network.ID, draft)
	if _, err := a.Network.OpenDraft(m); err != nil {
		return m, err
	}
	folders := []string{a.Dir}
	if spareDir != "" {
		if err := create(spareDir, keyFile, spare, a.Network); err != nil {
			return m, err
		}
		folders = []string{spareDir, a.Dir}
	}
	for _, dir := range folders {
		if err := disk.WriteFile(filepath.Join(dir, DraftFile), a.Network.MarshalWithDraft(&m), 0o644); err != nil {
			return m, fault.Local.Wrap(err)
		}
	}
	return m, nil
}
