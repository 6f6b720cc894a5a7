package home

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/network"
)

// A home is a member of one network at most, and a guest on any others from which it has had
// links. It has one key and one set of contacts for all. Each other network has a folder
// below networksFolder, with its file, its roster, and an empty file for each delivery by link.
const (
	networksFolder = "networks"
	linkedFolder   = "linked"
)

// Visited returns the home as a guest on each of its other networks.
func (h *Home) Visited() (others []*Home, _ error) {
	folders, err := os.ReadDir(h.path(networksFolder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fault.Local.Wrap(err)
	}
	for _, folder := range folders {
		net, err := parseFile(filepath.Join(h.Dir, networksFolder, folder.Name(), networkFile), network.Parse)
		if folder.Name() == h.Network.ID.String() || !folder.IsDir() || errors.Is(err, fs.ErrNotExist) { // joined since, or never finished
			continue
		} else if err != nil {
			return nil, err
		}
		others = append(others, h.on(net))
	}
	return others, nil
}

func (h *Home) on(net *network.Network) *Home {
	guest := &Home{Dir: h.Dir, Key: h.Key, Network: net, Disk: h.Disk, visited: filepath.Join(networksFolder, net.ID.String())}
	guest.followEpochs()
	return guest
}

func (h *Home) addVisited(net *network.Network) (*Home, error) {
	guest := h.on(net)
	if err := h.Disk.MkdirAll(h.path(guest.visited), privateFolder); err != nil {
		return nil, fault.Local.Wrap(err)
	}
	return guest, fault.Local.Wrap(guest.keepNetwork(net.Newest()))
}

// For returns the home on a link's network: h itself, or h as a guest there. It fetches and keeps the file of one that is new.
func (h *Home) For(ctx context.Context, link network.DeliveryLink) (*Home, error) {
	known, err := h.Visited()
	if err != nil {
		return nil, err
	}
	known = append(known, h)
	if at := slices.IndexFunc(known, func(k *Home) bool { return k.Network.FileHash() == link.File }); at >= 0 {
		return known[at], nil
	}
	net, err := networkOf(ctx, link)
	if err != nil {
		return nil, err
	}
	at := slices.IndexFunc(known, func(k *Home) bool { return k.Network.ID == net.ID })
	switch {
	case at < 0:
		return h.addVisited(net)
	case known[at].Network.First().Hash() != net.First().Hash(): // what the key signs for one would be good in the other
		return nil, fault.WithHint(fmt.Errorf("the link's network claims to be %q, which %s knows with other record nodes", known[at].Network.Name, h.Dir),
			"ask the sender whether the link is theirs; if so, set "+Variable+" to another folder")
	}
	return known[at], nil
}

// CacheKey names the caches that are of one user on one network.
func (h *Home) CacheKey() string {
	if h.visited == "" {
		return h.Key.ID().String()
	}
	return h.Network.ID.String()
}

// NoteLinked remembers on which network a delivery is, so that it is not sought on the others.
func (h *Home) NoteLinked(id delivery.ID) error {
	if h.visited == "" {
		return nil
	}
	dir := filepath.Join(h.Dir, h.visited, linkedFolder)
	if err := h.Disk.MkdirAll(dir, privateFolder); err != nil {
		return fault.Local.Wrap(err)
	}
	return fault.Local.Wrap(h.Disk.WriteFile(filepath.Join(dir, id.String()), nil, privateFile))
}

// Linked returns the ids that [Home.NoteLinked] has noted.
func (h *Home) Linked() (ids []string) {
	files, _ := os.ReadDir(filepath.Join(h.Dir, h.visited, linkedFolder)) // with none, every network is asked
	for _, file := range files {
		ids = append(ids, file.Name())
	}
	return ids
}
