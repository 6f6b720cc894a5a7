package recordnode

import (
	"path/filepath"
	"slices"
	"testing"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/recordtest"
)

// An ended is a store, and the statements of a delivery to bob that has expired.
type ended struct {
	*recordtest.Delivery
	store            *store
	bob              *recordtest.Member
	handoff, release []signed.Message
}

func newEnded(t *testing.T) ended {
	w := recordtest.NewWorld(5)
	e := ended{Delivery: w.Offer(w.User("alice", 0), 1, statement.Offer{}), bob: w.User("bob", 0)}
	e.store, _ = runStore(t, w, filepath.Join(t.TempDir(), StoreFile), func([]change) {})
	e.handoff = e.Handoff(w.Relays(3), e.bob)
	for _, key := range w.Nodes[:w.Net.Quorum()] {
		e.release = append(e.release, e.Sign(key, statement.ReleaseVote{Delivery: e.ID, Reason: statement.Expired, Seen: e.Seq}))
	}
	return e
}

func (e ended) learn(t *testing.T, statements ...[]signed.Message) {
	check(t, e.store.update(t.Context(), merging(e.Set(slices.Concat(statements...)...))))
}

func (e ended) versions(t *testing.T, party identity.ID) []digest.Hash {
	return must(e.store.list(party, wire.ListRequest{Versions: true}))(t).Versions
}

func TestANodeThatLearnsTheReleaseBeforeTheCertificateLosesNothing(t *testing.T) {
	t.Parallel()
	e := newEnded(t)
	e.learn(t, e.handoff[:2], e.release)
	e.learn(t, e.handoff, e.release)
	key := wire.AttachmentRequest{Delivery: e.ID, Hash: e.Set(e.handoff...).Record().Recipients[0].PackageKey}
	if !slices.Contains(must(e.store.wanted(wire.AttachmentRequest{}))(t), key) {
		t.Error("it never fetches the recipient's key")
	}
	if len(e.versions(t, e.bob.ID())) != 1 {
		t.Error("it does not list the delivery for the recipient")
	}
}

func TestVersionsOfAnEarlierReleaseAreRenewed(t *testing.T) {
	t.Parallel()
	e := newEnded(t)
	e.learn(t, e.handoff, e.release)
	bob := e.bob.ID()
	want := e.versions(t, bob)
	check(t, e.store.update(t.Context(), func(x *txn) error {
		x.put(versionsBucket, e.ID[:], marked)
		x.putVersions(e.ID, versions{bob: {1}, {}: {2}})
		x.putSummaries(e.Set(e.handoff...))
		return nil
	}))
	stale := e.versions(t, bob)
	check(t, e.store.renewVersions(t.Context()))
	whole := must(query(e.store, func(tx *bolt.Tx) (bool, error) { return get(tx, versionsBucket, e.ID[:]) != nil, nil }))(t)
	if got := e.versions(t, bob); slices.Equal(stale, want) || !slices.Equal(got, want) || whole {
		t.Errorf("the version went from %v to %v, want %v; the row of the whole is left: %t", stale, got, want, whole)
	}
}
