package web

import (
	"context"
	"net/http"
	"path/filepath"
	"sync"

	"baton"
)

// networkHeader names the network that a request is about, by the [knownNetwork.Key]. Without it, that is the first.
const networkHeader = "Baton-Network"

// A knownNetwork is one of those that the page can show.
type knownNetwork struct {
	Key  string   `json:"key"`
	Name string   `json:"name"`
	ID   baton.ID `json:"id"`
}

func networkOf(user baton.Identity) knownNetwork {
	return knownNetwork{filepath.Base(user.Home), user.NetworkName, user.Network}
}

// networks has a server for each of the user's networks that the page has asked about. Each has its own transfers.
type networks struct {
	first *server
	start func(*transfers) // runs them until the page ends

	mu     sync.Mutex
	others map[string]*server
}

func newNetworks(user *seat, work *transfers, start func(*transfers)) *networks {
	n := &networks{start: start, others: map[string]*server{}}
	n.first = n.serve(user, work)
	return n
}

func (n *networks) serve(user *seat, work *transfers) *server {
	s := &server{seat: user, transfers: work, lists: newListCache()}
	s.api = s.routes()
	n.start(work)
	return s
}

func (n *networks) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s, err := n.find(r.Header.Get(networkHeader))
	if err != nil {
		refuse(w, err)
		return
	}
	s.api.ServeHTTP(w, r)
}

// find returns the first server for a key that it does not know, which a tab may have from another home.
func (n *networks) find(key string) (*server, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	first := n.first.client()
	if s, has := n.others[key]; has {
		return s, nil
	} else if key == "" || first == nil || key == networkOf(first.Identity()).Key {
		return n.first, nil
	}
	all, err := first.Networks()
	for _, user := range all {
		if networkOf(user).Key != key {
			continue
		}
		client, err := first.On(user)
		if err != nil {
			return nil, err
		}
		other := &seat{dir: user.Home, user: client}
		work, err := openTransfers(other)
		if err != nil {
			other.close()
			return nil, err
		}
		n.others[key] = n.serve(other, work)
		return n.others[key], nil
	}
	return n.first, err
}

// close is called once all transfers have stopped. It leaves the first server to its owner.
func (n *networks) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, s := range n.others {
		s.transfers.close()
		s.close()
	}
}

// elsewhere returns the network of a link that is not for s's. If that is new to the home, the user becomes its guest.
func (s *server) elsewhere(ctx context.Context, link string) (*knownNetwork, error) {
	guest, err := baton.VisitContext(ctx, s.dir, link)
	if err != nil {
		return nil, err
	}
	defer guest.Close()
	return new(networkOf(guest.Identity())), nil
}
