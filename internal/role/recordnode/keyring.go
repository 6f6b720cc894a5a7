package recordnode

import (
	"context"
	"errors"
	"sync"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
)

// maxUnconfirmed bounds the withdrawals that one peer has reported, and that still wait for confirmation.
const maxUnconfirmed = 1 << 16

var (
	errOtherTerms  = wire.Conflict.Refuse("the member has joined on other terms, and the key that signed these may no longer change them")
	errUnconfirmed = errors.New("it shows too many withdrawals that no other node has shown yet")
)

// A keyring says what the keys of one epoch may do, given the withdrawals in the store.
type keyring struct {
	net   *network.Network
	store *store
}

func (n *node) keyring() keyring { return keyring{n.now(), n.store} }

// has reports whether id is the root key, or an invite key that is still valid.
func (k keyring) has(id identity.ID) bool {
	inviter, named := k.net.Inviter(id)
	return id == k.net.Root() || named && !k.store.isWithdrawn(inviter.Serial) && !inviter.Expired(time.Now())
}

// MayInvite implements [record.Authority].
func (k keyring) MayInvite(invite network.Invite) bool {
	return k.net.MayInvite(invite) && k.net.MayPlace(invite) && !k.store.isWithdrawn(invite.Serial)
}

// MayWithdraw implements [record.Authority]. A valid invite key may withdraw every seat that it has ever had, even
// from before it was removed and allowed again.
func (k keyring) MayWithdraw(m signed.Message, serial network.Serial) bool {
	author := m.Author.ID()
	return k.has(author) && k.net.Ever(func(n *network.Network) bool {
		return (author == n.Root()) == (author == k.net.Root()) && record.MayWithdraw(n, m, serial)
	})
}

// nobody is the authority while a node is catching up, and can't tell which keys are still valid.
type nobody struct{}

func (nobody) MayInvite(network.Invite) bool                   { return false }
func (nobody) MayWithdraw(signed.Message, network.Serial) bool { return false }

// witnessed is the authority for a withdrawal that an honest node has shown. That node accepted it while the
// signing key was valid.
type witnessed struct{ nobody }

func (witnessed) MayWithdraw(signed.Message, network.Serial) bool { return true }

// checkTerms refuses an invite that a former key has signed for a seat that is spent on another.
func (n *node) checkTerms(membership network.Membership) error {
	if n.keyring().MayInvite(membership.Signed()) {
		return nil
	}
	inviteState, err := n.store.inviteState(membership.Terms().Serial)
	if err == nil && inviteState.Member != nil && inviteState.Member.Membership.Invite.Hash() != membership.Invite.Hash() {
		return errOtherTerms
	}
	return err
}

func (s *store) inviteState(serial network.Serial) (record.InviteState, error) {
	return query(s, func(tx *bolt.Tx) (record.InviteState, error) { return inviteStateIn(tx, serial) })
}

// unconfirmed holds the withdrawals that peers have shown, and whose signatures alone were not enough for the
// node. The zero value is ready to use.
type unconfirmed struct {
	mu     sync.Mutex
	byPeer map[identity.ID]map[network.Serial]record.Report
}

// show notes that peer has shown a withdrawal. It reports whether more than f nodes of net, or of the epoch
// before, have now shown the invite as withdrawn.
func (u *unconfirmed) show(net *network.Network, peer identity.ID, serial network.Serial, withdrawal record.Report) (sure bool, _ error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	enough := func(net *network.Network) bool {
		witnesses := 0
		for _, node := range net.Records {
			if _, shown := u.byPeer[node.ID][serial]; shown || node.ID == peer {
				witnesses++
			}
		}
		return witnesses > net.Faulty
	}
	if enough(net) || net.Previous() != nil && enough(net.Previous()) {
		return true, nil
	}
	if u.byPeer == nil {
		u.byPeer = map[identity.ID]map[network.Serial]record.Report{}
	}
	if u.byPeer[peer] == nil {
		u.byPeer[peer] = map[network.Serial]record.Report{}
	}
	if _, again := u.byPeer[peer][serial]; !again && len(u.byPeer[peer]) >= maxUnconfirmed {
		return false, errUnconfirmed
	}
	u.byPeer[peer][serial] = withdrawal
	return false, nil
}

// forget drops the invites that are withdrawn by now.
func (u *unconfirmed) forget(withdrawn map[network.Serial]bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, shown := range u.byPeer {
		for serial := range withdrawn {
			delete(shown, serial)
		}
	}
}

func (u *unconfirmed) all() (reports []record.Report) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, shown := range u.byPeer {
		for _, report := range shown {
			reports = append(reports, report)
		}
	}
	return reports
}

// weigh returns a write that merges the still valid part of an invite state that peer has shown. One peer is not
// enough to confirm a withdrawal by a key that is no longer valid.
func (n *node) weigh(peer identity.ID, report record.Report) (func(*txn) error, error) {
	var keys record.Authority = nobody{}
	if n.isReady() {
		keys = n.keyring()
	}
	news := report.Now(keys)
	if withdrawal, has := report.Withdrawal(); has && news.Withdrawal == nil {
		sure := n.store.isWithdrawn(news.Serial)
		if !sure {
			var err error
			if sure, err = n.store.unconfirmed.show(n.now(), peer, news.Serial, withdrawal); err != nil {
				return nil, err
			}
		}
		if sure {
			news = report.Now(witnessed{})
		}
	}
	if news.Member == nil && news.Withdrawal == nil {
		return nil, nil
	}
	return func(t *txn) error { return t.mergeInviteState(news) }, nil
}

// takeUnconfirmed stores the withdrawals that had to wait for the end of a catch-up, if their keys are valid in
// net. The root key's go first, since they may withdraw an invite key.
func (n *node) takeUnconfirmed(ctx context.Context, net *network.Network) error {
	for _, byRoot := range []bool{true, false} {
		var writes []func(*txn) error
		for _, report := range n.store.unconfirmed.all() {
			news := report.Now(keyring{net, n.store})
			if news.Withdrawal != nil && (news.Withdrawal.Author.ID() == net.Root()) == byRoot {
				writes = append(writes, func(t *txn) error { return t.mergeInviteState(news) })
			}
		}
		if err := n.store.updateAll(ctx, writes); err != nil {
			return err
		}
	}
	return nil
}
